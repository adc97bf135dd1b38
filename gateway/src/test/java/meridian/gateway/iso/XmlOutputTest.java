package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.ctc.wstx.stax.WstxOutputFactory;
import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Random;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import meridian.gateway.json.Invalid;
import org.codehaus.stax2.XMLStreamWriter2;
import org.junit.jupiter.api.Test;

/// Earlier releases wrote letters with Woodstox, and a letter's bytes may not change.
class XmlOutputTest {
    private static final XMLOutputFactory WOODSTOX = new WstxOutputFactory();
    private static final String REFUSED = "refused";
    private static final List<String> PARTS = List.of(
            "a", "bc", " ", ">", ">", ">", "]", "]", "<", "&", "\"", "'", "\r", "\n", "\t", "\u007f", "\u0085", "é",
            "東", "😀", "\ue000", "\ufffd", "\ufffe", "\uffff");

    private final Random random = new Random(1);

    @Test
    void eachCharacterIsWrittenOrRefusedAsByWoodstox() {
        for (int each = 0; each <= Character.MAX_VALUE; each++) {
            char character = (char) each;
            for (String text : List.of(character + ">", "a long text with " + character + ">")) {
                assertAsByWoodstox("", text);
                assertAsByWoodstox(text, "a");
            }
        }
    }

    @Test
    void soAreTextsOfAnyLength() {
        for (int i = 0; i < 100_000; i++) {
            var text = new StringBuilder();
            if (i % 4 == 0) text.repeat(i % 8 == 0 ? "x" : "é", 512 * random.nextInt(1, 10) - random.nextInt(12));
            for (int parts = random.nextInt(20); parts > 0; parts--)
                text.append(PARTS.get(random.nextInt(PARTS.size())));
            assertAsByWoodstox(text.toString(), text.toString());
        }
    }

    @Test
    void aStreamGetsTheSameBytesAndNeedNotWaitForTheEnd() {
        var out = new ByteArrayOutputStream();
        var streamed = new XmlOutput(out, "camt.053.001.08");
        XmlOutput kept = XmlOutput.inMemory(XmlOutput.namespaceOf("camt.053.001.08"));
        for (int i = 0; i < 10_000; i++) {
            streamed.newLine().open("Ntry").text("Nm", "é & " + i).close();
            kept.newLine()
                    .open("Ntry")
                    .text(new XmlOutput.Tags("Nm"), "é & " + i)
                    .close();
        }
        byte[] whole = kept.toBytes();
        assertTrue(whole.length - out.size() < 10_000, out.size() + " bytes were passed on");
        streamed.finish();
        assertArrayEquals(whole, out.toByteArray());
    }

    @Test
    void oneByteBeyondItsLimitIsRefused() {
        int bytes = XmlOutput.inMemory("").text("Nm", "a").toBytes().length;
        assertEquals(bytes, XmlOutput.inMemory("", bytes, "").text("Nm", "a").toBytes().length);
        assertThrows(
                Invalid.class,
                () -> XmlOutput.inMemory("", bytes, "").text("Nm", "ab").toBytes());
    }

    private static void assertAsByWoodstox(String value, String text) {
        assertEquals(byWoodstox(value, text), written(value, text));
    }

    private static String written(String value, String text) {
        try {
            return new String(
                    XmlOutput.inMemory("urn:a").amount(value, text).open("No").toBytes(), ISO_8859_1);
        } catch (UncheckedIOException _) {
            return REFUSED;
        }
    }

    private static String byWoodstox(String value, String text) {
        var out = new ByteArrayOutputStream();
        try {
            var xml = (XMLStreamWriter2) WOODSTOX.createXMLStreamWriter(out, "UTF-8");
            xml.writeStartDocument("UTF-8", "1.0");
            xml.writeStartElement("Document");
            xml.writeDefaultNamespace("urn:a");
            xml.writeStartElement("Amt");
            xml.writeAttribute("Ccy", value);
            xml.writeCharacters(text);
            xml.writeEndElement();
            xml.writeStartElement("No");
            xml.writeEndDocument();
            xml.closeCompletely();
            return out.toString(ISO_8859_1);
        } catch (XMLStreamException _) {
            return REFUSED;
        }
    }
}
