package meridian.client.store;

import static java.util.Objects.requireNonNull;
import static meridian.client.store.SampleIds.BANK;
import static meridian.client.store.SampleIds.BATCH;
import static meridian.client.store.SampleIds.LEDGER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Env;
import org.rocksdb.Priority;
import org.rocksdb.RocksDBException;

/// An index whose filter has outgrown the heap and is worth saving. Here both happen within 60,000 ids.
class OldIndexTest {
    private static final long ALLOWANCE = 1 << 20;

    private final FilterMemory memory = new FilterMemory(IdFilter.LEAST_WORDS, () -> ALLOWANCE);
    private final RocksResources resources = new RocksResources(memory, 10 * BATCH);
    private final Path folder;
    private final Path index;
    private final Path file;

    OldIndexTest(@TempDir Path folder) {
        this.folder = folder;
        index = folder.resolve("index");
        file = index.resolve(SavedFilter.NAME);
    }

    @AfterEach
    void allMemoryIsGivenBack() {
        resources.close();
        assertEquals(ALLOWANCE, memory.room(Long.MAX_VALUE, null));
    }

    @Test
    void theFilterGrowsBeyondTheHeapAndMissesNoIdMeanwhile() throws Exception {
        try (var table = open(index);
                var thread = Executors.newSingleThreadExecutor()) {
            fill(table, 0, 10);
            var batches = new AtomicInteger(10);
            var writing = thread.submit(() -> {
                while (batches.get() < 400) {
                    table.write(List.of(SampleIds.batch(batches.get())));
                    if (batches.incrementAndGet() % 30 == 0) table.flush();
                }
                return true;
            });
            while (!writing.isDone()) {
                int ids = batches.get() * BATCH;
                assertTrue(has(table, ids - 1));
                assertTrue(has(table, ThreadLocalRandom.current().nextInt(ids)));
            }
            writing.get();
            fill(table, 400, 401);
            assertHoldsExactly(table, 401);
            assertTrue(lookupsOfNewIds(table) < 100);
        }
    }

    @Test
    void manyFiltersThatEachFitTheHeapKeepToTheAllowanceTogether() {
        var shared = new FilterMemory((int) ALLOWANCE, () -> ALLOWANCE);
        var filters = Stream.generate(() -> shared.take(ALLOWANCE / 2, null))
                .limit(20)
                .toList();
        long words = filters.stream().mapToLong(each -> each.count).sum();
        filters.forEach(FilterMemory.Words::close);
        assertEquals(2 * ALLOWANCE + 16 * IdFilter.LEAST_WORDS, words);
    }

    /// To have no threads is like having them all hang in other banks' folders.
    @Test
    @Timeout(300)
    void itsFilesAreMergedThoughOthersHoldEveryThreadForThat() throws Exception {
        int threads = Env.getDefault().getBackgroundThreads(Priority.LOW);
        try (var table = open(index)) {
            Env.getDefault().setBackgroundThreads(0, Priority.LOW);
            for (int batch = 0; batch < 40; batch++) {
                table.write(List.of(SampleIds.batch(batch)));
                table.copyTo(folder.resolve("copy"));
                Folders.delete(folder.resolve("copy"));
            }
            while (requireNonNull(index.toFile().list((_, name) -> name.endsWith(".sst"))).length > 30)
                Thread.sleep(10);
        } finally {
            Env.getDefault().setBackgroundThreads(threads, Priority.LOW);
        }
    }

    @Test
    void aStartAddsWhatTheSavedFilterLacks() throws Exception {
        grow(index, 0, 100);
        byte[] early = Files.readAllBytes(file);
        grow(index, 100, 130);
        Files.write(file, early);

        assertEquals(99 * BATCH, savedIds());
        assertHoldsExactly(130);
    }

    @ParameterizedTest
    @ValueSource(strings = {"zeroed", "cut", "empty", "count", "form", "foreign"})
    void aFilterThatIsDamagedOrOfAnotherIndexIsNotUsed(String harm) throws Exception {
        grow(index, 0, 70);
        byte[] bytes = Files.readAllBytes(file);
        switch (harm) {
            case "zeroed" -> Arrays.fill(bytes, 4096, 8192, (byte) 0);
            case "cut" -> bytes = Arrays.copyOf(bytes, bytes.length - 4096);
            case "empty" -> bytes = new byte[0];
            case "count" -> Arrays.fill(bytes, 8, 16, (byte) 0);
            case "form" -> bytes[24] ^= 1;
            default -> {
                grow(folder.resolve("other"), 0, 70);
                bytes = Files.readAllBytes(folder.resolve("other").resolve(SavedFilter.NAME));
            }
        }
        Files.write(file, bytes);

        assertHoldsExactly(70);
        assertEquals(70 * BATCH, savedIds());
    }

    @Test
    void aFilterThatIsAheadOfItsIndexIsNotUsed() throws Exception {
        Path later = folder.resolve("later");
        try (var table = open(later)) {
            fill(table, 0, 60);
            table.copyTo(index);
            fill(table, 500, 540);
        }
        byte[] ahead = Files.readAllBytes(later.resolve(SavedFilter.NAME));
        Files.write(file, ahead);
        assertHoldsExactly(60);

        // The same salt and the same count, but other ids.
        grow(index, 60, 100);
        Files.write(file, ahead);
        assertHoldsExactly(100);
    }

    @Test
    void aFilterThatCannotBeSavedStillServes() throws Exception {
        grow(index, 0, 1);
        Files.createDirectories(index.resolve(SavedFilter.NAME + ".new").resolve("in the way"));
        grow(index, 1, 70);

        assertFalse(Files.exists(file));
        assertHoldsExactly(70);
    }

    @Test
    void aMachineWithLessMemoryBuildsACrowdedFilterThatMissesNoId() throws Exception {
        grow(index, 0, 200);
        try (var small = new RocksResources(new FilterMemory(IdFilter.LEAST_WORDS, () -> -1), BATCH)) {
            for (int life = 0; life < 2; life++) {
                try (var table = IdTable.open(small, index, LEDGER, BANK)) {
                    assertHoldsExactly(table, 200);
                    long lookups = lookupsOfNewIds(table);
                    assertTrue(lookups > 1000 && lookups < 12_000, lookups + " lookups");
                }
            }
        }
        assertHoldsExactly(200);
    }

    @Test
    void largeFiltersShareOneAllowanceAndAFreedOneRulesNothingOut() {
        var first = IdFilter.sizedFor(1L << 40, memory, null);
        try (first;
                var second = IdFilter.sizedFor(1L << 40, memory, null)) {
            assertEquals(ALLOWANCE, first.bits().byteSize() / Long.BYTES);
            assertEquals(IdFilter.LEAST_WORDS, second.bits().byteSize() / Long.BYTES);
            assertFalse(first.isOutgrown(1L << 40, memory) || second.isOutgrown(1L << 40, memory));
            assertFalse(first.mayHold(7));
        }
        assertTrue(first.mayHold(7));
    }

    private IdTable open(Path where) throws RocksDBException {
        return IdTable.open(resources, where, LEDGER, BANK);
    }

    private void grow(Path where, int from, int to) throws Exception {
        try (var table = open(where)) {
            fill(table, from, to);
        }
    }

    /// The last batch finds the others stored, and so starts whatever the filter is due.
    private void fill(IdTable table, int from, int to) throws RocksDBException, IOException, InterruptedException {
        for (int batch = from; batch < to - 1; batch++) table.write(List.of(SampleIds.batch(batch)));
        table.copyTo(folder.resolve("copy"));
        Folders.delete(folder.resolve("copy"));
        awaitFilter(table);
        table.write(List.of(SampleIds.batch(to - 1)));
        awaitFilter(table);
    }

    private long savedIds() throws RocksDBException {
        try (var stored = new StoredIds(resources, index)) {
            var loaded = new SavedFilter(index, stored, 0).read(memory);
            if (loaded == null) return 0;
            loaded.filter().close();
            return loaded.ids();
        }
    }

    private void assertHoldsExactly(int batches) throws Exception {
        try (var table = open(index)) {
            assertHoldsExactly(table, batches);
        }
    }

    private static void assertHoldsExactly(IdTable table, int batches) throws Exception {
        awaitFilter(table);
        for (int id = 0; id < (batches + 1) * BATCH; id++) assertEquals(id < batches * BATCH, has(table, id));
    }

    private static long lookupsOfNewIds(IdTable table) throws RocksDBException {
        long before = table.lookups();
        for (int id = 1; id <= 100_000; id++) assertFalse(has(table, -id));
        return table.lookups() - before;
    }

    private static boolean has(IdTable table, long id) throws RocksDBException {
        return table.find(0, id, new byte[0], 0, 0) != null;
    }

    private static void awaitFilter(IdTable table) throws InterruptedException, RocksDBException {
        while (table.isBusyWithFilter()) {
            // It throws if the build has found damage, and so will never end.
            assertFalse(has(table, -1));
            Thread.sleep(1);
        }
    }
}
