package meridian.testkit.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayInputStream;
import java.util.UUID;
import meridian.gateway.iso.Pacs008;
import meridian.protocol.crypto.Hash;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;

class SchemaVersionsTest {
    @Test
    @KnownBug("another content")
    void anElementThatALaterVersionRenamedIsTheSameContent() {
        String message = pacs008("renamed", transaction(new UUID(1, 2), "B01-1", "B02-1", "1"))
                .replace("<Dbtr/>", "<Dbtr><Id><OrgId><AnyBIC>TESTDEFF</AnyBIC></OrgId></Id></Dbtr>");
        assertEquals(contentOf(message), contentOf(message.replace("AnyBIC", "BICOrBEI")), "another content");
    }

    private static Hash contentOf(String message) {
        return Pacs008.read(new ByteArrayInputStream(message.getBytes(UTF_8)), 1)
                .messages()
                .getFirst()
                .transactions()
                .getFirst()
                .content();
    }
}
