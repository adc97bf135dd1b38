package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.util.UUID;
import meridian.gateway.store.SandboxFile;
import org.junit.jupiter.api.Test;

/// One process with no spare serves both banks. The nodes are on loopback and their folders lie
/// beside its own, but no setting calls that a sandbox.
class LoneDiskApiTest extends FollowUpsOverHttp {
    @Test
    void theBackupFolderOnItsOwnDiskMakesNoMessageFinal() throws Exception {
        ledger.stop(GATEWAY);
        Files.delete(directory.resolveSibling(SandboxFile.NAME));
        ledger.start(GATEWAY);
        UUID id = randomUUID();
        String transfer = pacs009(id, "B03-1");

        assertEquals("PDNG message_not_saved", send("B03", transfer));

        var ack = new String[] {"0"};
        SmallLedger.await("it is taken, and so final", () -> {
            ack[0] = ledger.asBank("B02", "/v1/inbox?timeout_ms=100&ack=" + ack[0], null)
                    .field("ack");
            return send("B03", pacs028(id)).equals("ACSC");
        });
    }
}
