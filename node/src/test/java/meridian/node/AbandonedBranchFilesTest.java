package meridian.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.replica.follower.Departure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AbandonedBranchFilesTest {
    @Test
    void onlyARequestMovesTheLedgerAndItMovesNothingElse(@TempDir Path data) throws IOException {
        for (String folder : List.of("blocks", "snapshots", "signing", "epochs", "evidence"))
            Files.writeString(Files.createDirectory(data.resolve(folder)).resolve("file"), folder);
        AbandonedBranch.setAside(data, false);
        assertTrue(Files.exists(data.resolve("blocks/file")));

        Path request = Files.createFile(data.resolve(Departure.PENDING + 2));
        AbandonedBranch.setAside(data, false);
        assertFalse(Files.exists(request));
        for (String moved : List.of("blocks", "snapshots")) {
            assertFalse(Files.exists(data.resolve(moved)));
            assertEquals(moved, Files.readString(data.resolve("abandoned-1/" + moved + "/file")));
        }
        for (String kept : List.of("signing", "epochs", "evidence"))
            assertEquals(kept, Files.readString(data.resolve(kept + "/file")));
    }
}
