package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.nio.charset.Charset;
import java.util.function.Supplier;
import meridian.gateway.json.Invalid;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EncodingTest {
    /// An example with no label is read as a file is.
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        Bäcker | ISO-8859-1   | ISO-8859-1   | ''           | ''
        Bäcker | ISO-8859-1   | ISO-8859-1   | iso-8859-1   | ''
        Bäcker | ISO-8859-1   | ISO-8859-1   | windows-1252 | ''
        Bäcker | ISO-8859-1   | ISO-8859-1   | UTF-8        | ''
        Bäcker | ISO-8859-1   | ISO-8859-1   | no/such      | ''
        Bäcker | UTF-8        | UTF-8        | ISO-8859-1   | ''
        Bäcker | UTF-16       | UTF-16       | UTF-8        | ''
        Baker  | ISO-8859-1   | UTF-8        | UTF-8        | ''
        BÃ¤cker | ISO-8859-1  | ISO-8859-1   | ISO-8859-1   | ''
        東京   | Shift_JIS    | Shift_JIS    | ''           | ''
        Bäcker | ISO-8859-1   | UTF-8        | UTF-8        | Content-Type says UTF-8
        Bäcker | ISO-8859-1   | UTF-8        | '"utf-8"'    | Content-Type says UTF-8
        Bäcker | ISO-8859-1   | UTF-8        | ''           | its bytes read as UTF-8
        €𠮷    | windows-1252 | UTF-8        | ''           | its bytes read as UTF-8
        5€     | ISO-8859-15  | windows-1252 | windows-1252 | Content-Type says windows-1252
        Bäcker | UTF-8        | ISO-8859-1   | ISO-8859-1   | UTF-8
        Bäcker | ISO-8859-1   | UTF-16       | UTF-16       | ISO-8859-1
        """)
    void aConvertedCopyHasTheSameContentOrIsRefused(
            String name, String declared, String actual, String label, String refusal) {
        String message = Shorthand.message("", Shorthand.at("Dbtr/Nm", name));
        byte[] bytes =
                ("<?xml version='1.0' encoding='" + declared + "'?>" + message).getBytes(Charset.forName(actual));
        Supplier<Document> read = () -> label.isEmpty()
                ? Pacs008.read(new ByteArrayInputStream(bytes), 1)
                : Pacs008.read(bytes, "text/xml; Charset=" + label, 1);

        if (refusal.isEmpty()) {
            assertEquals(Shorthand.first(Pacs008.read(message.getBytes(UTF_8), null, 1)), Shorthand.first(read.get()));
        } else {
            String said = assertThrows(Invalid.class, read::get).explanation();
            assertTrue(said.contains(refusal), said);
        }
    }
}
