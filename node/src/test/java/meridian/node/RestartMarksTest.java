package meridian.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.roster.Address;
import meridian.server.http.HttpSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartMarksTest {
    @Test
    void aMarkBindsANodeUnlessItNamesAnotherLedger(@TempDir Path dir) throws IOException {
        Path any = dir.resolve("any");
        var http = new HttpSettings(new Address("127.0.0.1", 10), null);
        var node = new NodeSettings("core-1", any, any, any, any, null, http, null, null);
        var own = new RestartMarks(node, Hash.fromHex("1".repeat(64)));
        var other = new RestartMarks(node, Hash.fromHex("2".repeat(64)));

        own.add(3);
        assertEquals(List.of(3L), own.all());
        assertEquals(List.of(), other.all());

        Files.createFile(dir.resolve("signed-restart-of-epoch-4"));
        assertEquals(List.of(4L), other.all());
    }
}
