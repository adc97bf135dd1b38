package meridian.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.lang.ref.WeakReference;
import java.util.UUID;
import meridian.gateway.iso.Pacs008;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonParser;

/// A name that a caller made up does not outlive its request.
class CallersNamesTest {
    @Test
    void aJsonFieldIsForgotten() {
        assertCollected(nameInJson());
    }

    @Test
    void anXmlElementAndItsNamespaceAreForgotten() {
        assertCollected(nameInXml());
    }

    private static WeakReference<String> nameInJson() {
        try (JsonParser parser = Bodies.parser(("{\"" + UUID.randomUUID() + "\":1}").getBytes(UTF_8))) {
            parser.nextToken();
            return new WeakReference<>(parser.nextName());
        }
    }

    /// The parser interns what it keeps, so it would keep this very string.
    private static WeakReference<String> nameInXml() {
        String name = ("n" + UUID.randomUUID()).intern();
        var document = new ByteArrayInputStream(("<" + name + " xmlns='" + name + "'/>").getBytes(UTF_8));
        assertThrows(Invalid.class, () -> Pacs008.read(document, 1));
        return new WeakReference<>(name);
    }

    private static void assertCollected(WeakReference<String> name) {
        for (int i = 0; i < 5 && name.get() != null; i++) System.gc();
        assertNull(name.get());
    }
}
