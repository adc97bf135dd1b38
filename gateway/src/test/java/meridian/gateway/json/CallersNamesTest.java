package meridian.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import meridian.gateway.iso.Pacs008;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JsonParser;

/// A name that a caller made up does not outlive its request.
class CallersNamesTest {
    @Test
    void aJsonFieldIsForgotten() {
        assertCollected(nameInJson());
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'own':1}", "[{'id':{'own':1}}]", "[[{'own':1}]]", "{'id':'a'} {'own':1}", "{'own':"})
    void aThreadKeepsItsNamesOnlyUntilABodyHasOthers(String body) throws IOException {
        String known = knownName();
        readOrders("[{'id':'a'},{'amount':5}]");
        assertSame(known, knownName());

        readOrders(body);
        assertNotSame(known, knownName());
    }

    /// A factory gives the same string for a name as long as it lives.
    private static String knownName() {
        return Bodies.read(
                "{\"id\":1}".getBytes(UTF_8),
                parser -> {
                    parser.nextToken();
                    return parser.nextName();
                },
                _ -> true);
    }

    private static void readOrders(String body) throws IOException {
        var genesis = Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")));
        var form = new OrderForm(OrderForm.TRANSFER.fields(), (_, _) -> new Operation.Cancel(UUID.randomUUID()));
        try {
            var _ = Orders.read(body.replace('\'', '"').getBytes(UTF_8), form, new Vocabulary(genesis.roster(), 0, 2));
        } catch (Invalid refusal) {
            assertEquals("malformed_json", refusal.reason());
        }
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
