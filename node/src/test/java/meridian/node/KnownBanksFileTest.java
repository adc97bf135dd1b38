package meridian.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.nio.file.Path;
import meridian.protocol.roster.Address;
import meridian.server.http.HttpSettings;
import org.junit.jupiter.api.Test;

class KnownBanksFileTest {
    @Test
    void nodesWhoseKeysShareAFolderEachHaveTheirOwnFileThere() {
        Path keys = Path.of("keys");
        Path first = KnownBanksFile.fileOf(node("core-1", keys.resolve("first.key")));
        Path second = KnownBanksFile.fileOf(node("core-2", keys.resolve("second.key")));

        assertNotEquals(first, second);
        assertEquals(keys, first.getParent());
    }

    private static NodeSettings node(String name, Path key) {
        return new NodeSettings(
                name, key, key, key, key, null, new HttpSettings(new Address("127.0.0.1", 10), null), null, null);
    }
}
