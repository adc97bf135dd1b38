package meridian.cli.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GrowingLogTest {
    @Test
    void aCopyHasTheFileThatWasBegunAfterItsListing(@TempDir Path dir) throws IOException {
        Path blocks = Files.createDirectories(dir.resolve("data/blocks"));
        Files.writeString(blocks.resolve("1.log"), "first");
        var copy = new FolderCopy(dir.resolve("data"), dir.resolve("copy"), null);

        copy.updateLog("blocks", () -> {
            List<String> listed = Backup.filesIn(dir.resolve("data"));
            if (listed.size() == 1) Files.writeString(blocks.resolve("2.log"), "second");
            return listed;
        });
        assertEquals(List.of("blocks/1.log", "blocks/2.log"), copy.files());
    }
}
