package meridian.client.store;

import static java.util.Objects.requireNonNull;
import static meridian.client.store.SampleIds.BANK;
import static meridian.client.store.SampleIds.BATCH;
import static meridian.client.store.SampleIds.LEDGER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import meridian.client.StampedIds;
import meridian.client.core.port.GatewayStore.Addition;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.operation.Outcome;
import meridian.transport.Harms;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

/// Batch `n` is stamped at millisecond `n`. One id of each has no stamp, and sorts among those that have.
class SweeperTest {
    private static final Duration HORIZON = Duration.ofSeconds(2);
    private static final int UNSTAMPED = 500;

    private final RocksResources resources =
            new RocksResources(new FilterMemory(IdFilter.LEAST_WORDS, () -> 1 << 22), 10 * BATCH);
    private final Path index;
    private final Path backup;

    SweeperTest(@TempDir Path folder, @TempDir Path backup) {
        index = folder.resolve("index");
        this.backup = backup;
    }

    @AfterEach
    void close() {
        resources.close();
    }

    @Test
    void onlyStampedIdsBehindTheFloorGoAndTheFloorStaysWithTheIndexAndItsBackup() throws Exception {
        try (var table = open(index)) {
            write(table, 0, 40);
            table.sweeper().raiseFloor(timeOf(30), HORIZON);
            table.sweeper().raiseFloor(timeOf(10), HORIZON);
            write(table, 40, 41);
            assertHolds(table, 30, 41);
            assertEquals(table.summary(), Backups.check(backup, LEDGER, BANK));
        }
        for (Path each : List.of(index, backup.resolve("index"))) {
            try (var table = open(each)) {
                assertEquals(timeOf(30), table.sweeper().floorMs());
                assertHolds(table, 30, 41);
            }
        }
    }

    @Test
    void idsThatComeBehindTheFloorGoTooAsInARebuild() throws Exception {
        try (var table = open(index)) {
            table.sweeper().raiseFloor(timeOf(15), HORIZON);
            for (int batch = 0; batch < 20; batch += 5) write(table, batch, batch + 5);

            assertHolds(table, 15, 20);
        }
    }

    @Test
    void noIdAboveAMovingFloorIsMissedWhileFiltersAreBuiltSavedAndLoaded() throws Exception {
        for (int life = 0; life < 4; life++) {
            try (var table = open(index)) {
                for (int batch = life * 70; batch < (life + 1) * 70; batch++) {
                    table.sweeper().raiseFloor(timeOf(batch - 40), HORIZON);
                    table.write(List.of(batch(batch)));
                    if (batch % 7 == 0) table.flush();
                    for (int kept = Math.max(0, batch - 40); kept <= batch; kept++) assertTrue(has(table, kept, batch));
                }
                write(table, 0, 0);
                assertHolds(table, (life + 1) * 70 - 41, (life + 1) * 70);
            }
        }
    }

    @Test
    @Timeout(120)
    void aLongHistoryGoesInStepsAndGivesBackItsDiskAndMemory() throws Exception {
        int batches = Sweeper.MOST_KEYS_AT_ONCE / BATCH + 20;
        try (var table = open(index)) {
            write(table, 0, batches);
            awaitFilter(table);
            long bytes = tableBytes();
            table.sweeper().raiseFloor(timeOf(batches), HORIZON);
            write(table, batches, batches + 1);
            assertTrue(has(table, batches - 1, 0));
            int next = batches + 1;
            do {
                Thread.sleep(500);
                write(table, next, next + 1);
                next++;
            } while (tableBytes() > bytes / 5);

            assertHolds(table, batches, next);
            assertTrue(requireNonNull(table.filter()).bits().byteSize() < (long) batches * BATCH);
        }
    }

    @Test
    void aFilterThatWasSavedUnderAHigherFloorIsNotUsed(@TempDir Path older) throws Exception {
        try (var table = open(index)) {
            write(table, 0, 35);
            write(table, 35, 40);
            Harms.copy(backup.resolve("index"), older);
            table.sweeper().raiseFloor(timeOf(30), HORIZON);
            table.write(List.of(new Addition(SampleIds.marker(40, 40), new byte[0], new byte[0], 0, true)));
        }
        Files.deleteIfExists(index.resolve(SavedFilter.NAME));
        try (var table = open(index)) {
            awaitFilter(table);
        }
        Files.copy(index.resolve(SavedFilter.NAME), older.resolve(SavedFilter.NAME));
        try (var table = open(older)) {
            assertHolds(table, 0, 40);
        }
    }

    private IdTable open(Path where) throws RocksDBException {
        return IdTable.open(resources, where, LEDGER, BANK);
    }

    /// Ends with a backup, and so with all in RocksDB.
    private void write(IdTable table, int from, int to) throws Exception {
        for (int batch = from; batch < to; batch++) table.write(List.of(batch(batch)));
        Folders.delete(backup.resolve("index"));
        table.copyTo(backup.resolve("index"));
    }

    private long tableBytes() {
        File[] files = requireNonNull(index.toFile().listFiles((_, name) -> name.endsWith(".sst")));
        return Arrays.stream(files).mapToLong(File::length).sum();
    }

    private static void assertHolds(IdTable table, int from, int to) throws Exception {
        awaitFilter(table);
        for (int batch = 0; batch < to; batch++) {
            for (int i = 0; i < BATCH; i += 20) assertEquals(batch >= from || i == UNSTAMPED, has(table, batch, i));
        }
        assertEquals((long) (to - from) * BATCH + from, table.summary().heldIds());
    }

    private static void awaitFilter(IdTable table) throws Exception {
        while (table.isBusyWithFilter()) {
            // It throws if the build has found damage, and so will never end.
            assertNull(table.find(0, 0, new byte[0], 0, 0));
            Thread.sleep(1);
        }
    }

    private static boolean has(IdTable table, int batch, int i) throws RocksDBException {
        return table.find(high(batch, i), low(i), new byte[0], 0, 0) != null;
    }

    private static Addition batch(int number) {
        var operations = new OperationsBuilder(BANK, BATCH);
        for (int i = 0; i < BATCH; i++) operations.transfer(high(number, i), low(i), 1, 2, 1);
        var outcomes = new byte[BATCH];
        Arrays.fill(outcomes, Outcome.APPLIED.code());
        return new Addition(SampleIds.marker(number, number), operations.bytes(), outcomes, 0, true);
    }

    private static long timeOf(int batch) {
        return StampedIds.EARLIEST_MS + 1000 + batch;
    }

    private static long high(int batch, int i) {
        return StampedIds.lowestHighAt(timeOf(batch)) | 0x7000 | i;
    }

    private static long low(int i) {
        return i == UNSTAMPED ? 0 : Long.MIN_VALUE;
    }
}
