package meridian.client.table;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A start reports a table that was cut short, unless it never was the store's.
@Isolated
class UnfinishedTableTest {
    private final Path dir;
    private final Path store;

    UnfinishedTableTest(@TempDir Path dir) {
        this.dir = dir;
        store = dir.resolve("store");
    }

    @ParameterizedTest
    @CsvSource({"stopped,0", "stopped,50", "flushed,0", "flushed,50", "reopened,0", "reopened,50"})
    void oneThatAKillLeftUnfinishedIsNoLoss(String past, int percentWritten) throws IOException {
        try (var folder = new TableFolder(store)) {
            put(folder, 1);
            if (past.equals("flushed")) folder.open().save();
            put(folder, 2);
        }
        if (past.equals("reopened")) assertEquals(List.of(), reportsOfAStart());
        Path other = dir.resolve("other");
        try (var folder = new TableFolder(other)) {
            put(folder, 3);
            folder.open().save();
        }
        cut(Files.copy(newest(other, "*.sst"), store.resolve("000999.sst")), percentWritten);

        assertEquals(List.of(), reportsOfAStart());
        assertFalse(Files.exists(store.resolve(Salvage.FOLDER)));
        try (var folder = new TableFolder(store)) {
            for (int row : List.of(1, 2))
                assertArrayEquals(bytesOf(row), folder.open().get(Table.PARTIES, bytesOf(row)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50})
    void oneOfTheStoreIsReported(int percentLeft) throws IOException {
        try (var folder = new TableFolder(store)) {
            put(folder, 1);
            folder.open().save();
        }
        cut(newest(store, "*.sst"), percentLeft);

        assertEquals(1, reportsOfAStart().size());
    }

    /// As after a disk has lost what it had called synced. RocksDB then opens with no complaint.
    @ParameterizedTest
    @CsvSource({"0,0", "0,50", "1,0", "1,50"})
    void alsoIfTheListOfFilesHasForgottenIt(int flushesBefore, int percentLeft) throws IOException {
        long listBytes;
        try (var folder = new TableFolder(store)) {
            put(folder, 1);
            if (flushesBefore > 0) folder.open().save();
            listBytes = Files.size(newest(store, "MANIFEST-*"));
            put(folder, 2);
            folder.open().save();
        }
        truncate(newest(store, "MANIFEST-*"), listBytes);
        cut(newest(store, "*.sst"), percentLeft);

        assertEquals(1, reportsOfAStart().size());
    }

    private List<String> reportsOfAStart() {
        var reports = new CopyOnWriteArrayList<String>();
        var listener = new Handler() {
            @Override
            public void publish(LogRecord line) {
                reports.add(line.getMessage());
            }

            @Override
            public void flush() {}

            @Override
            public void close() {}
        };
        Logger log = Logger.getLogger(Salvage.class.getName());
        log.addHandler(listener);
        try (var folder = new TableFolder(store)) {
            var _ = folder.open();
            folder.salvaged().join();
        } finally {
            log.removeHandler(listener);
        }
        return reports;
    }

    private static void put(TableFolder folder, int row) {
        folder.open().write(new TableChanges().put(Table.PARTIES, bytesOf(row), bytesOf(row)));
    }

    private static byte[] bytesOf(int row) {
        return new byte[] {(byte) row};
    }

    private static Path newest(Path folder, String glob) throws IOException {
        return Collections.max(Salvage.filesIn(folder, glob));
    }

    private static void cut(Path file, int percentLeft) throws IOException {
        truncate(file, Files.size(file) * percentLeft / 100);
    }

    private static void truncate(Path file, long bytes) throws IOException {
        try (var channel = FileChannel.open(file, WRITE)) {
            channel.truncate(bytes);
        }
    }
}
