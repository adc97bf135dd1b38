package meridian.testkit.load.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.validation.SchemaFactory;
import meridian.testkit.load.message.Script.Range;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.w3c.dom.NodeList;

/// The messages that the benchmark writes. The schemas are not ours to ship, so each is checked only if the folder that
/// `ISO20022_SCHEMAS` names has it, under a name such as `pacs.008.001.08.xsd`. The default is that of the other
/// samples.
class DialectsTest {
    private static final int SINGLES_EACH = 60;

    private final Stage stage = Stage.of(30, new Stage.Rates(20_000, 3000, 0.1), new Habits(10, 0, 0, 0), 0, 1);
    private final Script script = stage.script();

    static Stream<String> schemas() {
        return Stream.concat(
                Dialect.ALL.stream()
                        .map(dialect -> "pacs.008.001." + dialect.version())
                        .distinct(),
                Stream.of("pacs.002.001.10", "head.001.001.02"));
    }

    @ParameterizedTest
    @MethodSource("schemas")
    void everyMessageIsValid(String schema) throws Exception {
        Path file =
                Path.of(System.getenv().getOrDefault("ISO20022_SCHEMAS", "../../shared/iso20022/xsd"), schema + ".xsd");
        assumeTrue(Files.exists(file), "ISO20022_SCHEMAS names no folder with " + schema);
        var validator =
                SchemaFactory.newDefaultInstance().newSchema(file.toFile()).newValidator();
        var parser = DocumentBuilderFactory.newDefaultNSInstance().newDocumentBuilder();
        int checked = 0;
        for (byte[] message : samples()) {
            NodeList roots = parser.parse(new ByteArrayInputStream(message))
                    .getElementsByTagNameNS(
                            "urn:iso:std:iso:20022:tech:xsd:" + schema,
                            schema.startsWith("head") ? "AppHdr" : "Document");
            for (int i = 0; i < roots.getLength(); i++, checked++) validator.validate(new DOMSource(roots.item(i)));
        }
        assertNotEquals(0, checked);
    }

    @Test
    void everyMessageIsWellFormedAndSomeAreNotAscii() throws Exception {
        var parser = DocumentBuilderFactory.newDefaultNSInstance().newDocumentBuilder();
        for (byte[] message : samples()) parser.parse(new ByteArrayInputStream(message));
        assertTrue(samples().stream().anyMatch(message -> new String(message, UTF_8).contains("青空")));
    }

    @Test
    void aSinglePaymentHasAboutTwoKilobytes() {
        long bytes = 0;
        for (int bank = 0; bank < script.banks(); bank++)
            bytes += singlesOf(bank, script.singlesOf(bank).count())
                    .mapToLong(message -> message.length)
                    .sum();
        assertEquals(2050, bytes / 20_000.0, 150);
    }

    private List<byte[]> samples() {
        var all = new ArrayList<byte[]>();
        for (int bank = 0; bank < Dialect.ALL.size(); bank++) {
            singlesOf(bank, SINGLES_EACH).forEach(all::add);
            all.add(write(writerOf(bank), script.messageOf(script.linesOf(bank).first())));
        }
        var verdicts = new Verdicts(script.tagOf(0), Instant.EPOCH);
        verdicts.add("r".repeat(35), "");
        verdicts.add("s".repeat(35), "AC04");
        all.add(verdicts.finish().getBytes(UTF_8));
        return all;
    }

    private Stream<byte[]> singlesOf(int bank, int count) {
        Pacs008Writer writer = writerOf(bank);
        int first = script.singlesOf(bank).first();
        return IntStream.range(first, first + count).mapToObj(payment -> write(writer, script.messageOf(payment)));
    }

    private Pacs008Writer writerOf(int bank) {
        return new Pacs008Writer(script, stage.spellings(), bank, Instant.parse("2027-01-05T09:00:00Z"));
    }

    private static byte[] write(Pacs008Writer writer, Range message) {
        ByteBuf out = Unpooled.buffer();
        writer.write(message, out);
        return ByteBufUtil.getBytes(out);
    }
}
