package meridian.gateway.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import meridian.client.table.TableFolder;
import meridian.gateway.iso.SaltKeys;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.Loop;
import meridian.transport.process.FolderStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MirrorGatheringTest {
    private static final long GATHERING_NANOS = 30_000_000;

    private final Queue<Runnable> gatherings = new ArrayDeque<>();

    /// It runs what the test's own thread posts, and keeps the timers of gatherings.
    private final class ByHand implements Loop {
        private final Thread own = Thread.currentThread();

        @Override
        public void post(Runnable task) {
            if (Thread.currentThread().equals(own)) task.run();
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            if (delayNanos == GATHERING_NANOS) gatherings.add(task);
        }

        @Override
        public long nanoTime() {
            return 0;
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    }

    @Test
    void theTimerOfRowsThatWereFlushedDoesNotCutTheNextChunkShort(@TempDir Path folder) {
        try (var tables = new TableFolder(folder.resolve("store"))) {
            var vault = new SealedVault(
                    FolderStore.madeOnDemand(folder.resolve("backups")),
                    "bank",
                    new SaltKeys(List.of(Hash.ZERO)),
                    () -> false);
            var mirror = new Mirror(
                    new Mirror.Footing(new ByHand(), tables, tables::mayExist, 5, () -> 1, vault, () -> 0, () -> 7));
            var chunks = new ArrayList<Integer>();
            mirror.follow(
                    Shelf.TEXTS,
                    (rows, _, _) -> rows.forEach(row -> chunks.add(row.place().chunk())));

            mirror.put(Shelf.TEXTS, 0, new byte[1]);
            mirror.putAll(Shelf.TEXTS, 0, List.of()).join();
            mirror.put(Shelf.TEXTS, 0, new byte[2]);
            gatherings.remove().run();
            mirror.put(Shelf.TEXTS, 0, new byte[3]);
            while (!gatherings.isEmpty()) gatherings.remove().run();

            assertEquals(List.of(1, 2, 2), chunks);
        }
    }
}
