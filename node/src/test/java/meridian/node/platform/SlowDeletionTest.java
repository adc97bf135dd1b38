package meridian.node.platform;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SlowDeletionTest {
    private static final int BYTES = 9 << 20;

    @Test
    @Timeout(60)
    void aDiscardedFileIsCutDownUnlessItHasAnotherNameOrABackupIsReadingIt(@TempDir Path dir)
            throws IOException, InterruptedException {
        Assumptions.assumeTrue(dir.toFile().getUsableSpace() > 5L << 30, "a full disk gets its room back at once");
        List<String> names = List.of("linked", "locked", "plain");
        for (String name : names) Files.write(dir.resolve(name), new byte[BYTES]);
        Path link = Files.createLink(dir.resolve("link"), dir.resolve("linked"));
        FileDisk disk = FileDisk.at(dir);
        try (var locked = FileChannel.open(dir.resolve("locked"));
                var _ = locked.lock(0, Long.MAX_VALUE, true);
                var plain = FileChannel.open(dir.resolve("plain"))) {
            names.forEach(disk::discard);
            disk.discard("missing");

            assertEquals(List.of("link"), disk.list());
            while (plain.size() > 0) Thread.sleep(10);
            assertEquals(BYTES, locked.size());
            assertEquals(BYTES, Files.size(link));
        }
    }
}
