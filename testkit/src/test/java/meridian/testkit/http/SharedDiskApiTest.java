package meridian.testkit.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.UUID.randomUUID;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/// One process serves both banks, and neither has a spare.
class SharedDiskApiTest extends FollowUpsOverHttp {
    /// The only piece of a backup that has no message.
    private static final int MARK_BYTES = 24;

    @Test
    void aFinalMessageOutlivesTheDataFolderAndItsCopyIsSecretAndEndsWithIt() throws Exception {
        UUID transfer = randomUUID();
        assertEquals("ACSC", send("B03", pacs009(transfer, "B03-1")));
        assertEquals("ACSC", send("B02", pacs004("M", part("back-1", transfer, "3"))));
        assertFalse(copiesOf(1).isEmpty());
        for (Path copy : copiesOf(1))
            assertFalse(Files.readString(copy, ISO_8859_1).contains("back-1"));

        wipeTheGateway();
        ledger.awaitServing(SmallLedger.GATEWAY);
        var _ = next("B02", "pacs.009", transfer);
        var _ = next("B03", "pacs.004", "back-1");

        var ack = new String[] {"0", "0"};
        SmallLedger.await("the copy is deleted", () -> {
            ack[0] = ledger.asBank("B03", "/v1/inbox?ack=" + ack[0], null).field("ack");
            // The same backup has the message that its bank has received.
            ack[1] = ledger.asBank("B02", "/v1/inbox?ack=" + ack[1], null).field("ack");
            return copiesOf(1).isEmpty();
        });
    }

    private List<Path> copiesOf(int bank) throws Exception {
        String folder = "gateway-backups/kept/" + ledger.genesis().hash() + "/" + bank + "/pieces";
        try (var files = Files.list(directory.resolveSibling(folder))) {
            return files.filter(piece -> piece.toFile().length() > MARK_BYTES).toList();
        }
    }
}
