package meridian.client.store;

import static java.util.Objects.requireNonNull;
import static meridian.client.store.SampleIds.BANK;
import static meridian.client.store.SampleIds.BATCH;
import static meridian.client.store.SampleIds.LEDGER;
import static meridian.client.store.SampleIds.assertKnown;
import static meridian.client.store.SampleIds.batch;
import static meridian.client.store.SampleIds.fill;
import static meridian.client.store.SampleIds.find;
import static meridian.client.store.SampleIds.marker;
import static meridian.client.store.SampleIds.transfer;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import meridian.client.core.port.GatewayStore.Addition;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.core.port.GatewayStore.Entry;
import meridian.client.core.port.GatewayStore.Marker;
import meridian.client.core.port.IdHash;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Outcome;
import meridian.transport.Harms;
import meridian.transport.process.StartupException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class RocksStoreTest {
    private final RocksResources resources = new RocksResources();
    private final Path folder;
    private final Path data;

    RocksStoreTest(@TempDir Path folder) {
        this.folder = folder;
        this.data = folder.resolve("data");
    }

    @AfterEach
    void release() {
        resources.close();
    }

    @Test
    void anIdKeepsItsOutcomeAndFieldsAcrossARestart() {
        long height = 1L << 40;
        try (var store = open(data)) {
            byte[] outcomes = {Outcome.INSUFFICIENT_FUNDS.code()};
            store.add(new Addition(marker(1, height), transfer(7, 50), outcomes, 120_000, true))
                    .join();
        }
        try (var store = open(data)) {
            assertEquals(marker(1, height), store.marker());
            assertEquals(
                    new Entry(Outcome.INSUFFICIENT_FUNDS, Kind.TRANSFER, height, 120_000, true), find(store, 7, 50));
            assertEquals(
                    new Entry(Outcome.INSUFFICIENT_FUNDS, Kind.TRANSFER, height, 120_000, false), find(store, 7, 51));
            assertNull(find(store, 8, 50));
        }
    }

    @Test
    void aLostFolderIsNoDamageThatARebuildMends() throws IOException {
        try (var store = open(data)) {
            Files.move(data, folder.resolve("taken"));
            assertNotMendable(store.clear());
            assertNotMendable(store.add(new Addition(marker(1, 10), transfer(7, 50), new byte[1], 0, true)));
            Files.createDirectory(data);
            assertNotMendable(store.clear());
        }
    }

    private static void assertNotMendable(CompletableFuture<Void> attempt) {
        assertFalse(assertThrows(CompletionException.class, attempt::join).getCause() instanceof DamagedIndexException);
    }

    @Test
    void anIdThatTheBankSignedTwiceKeepsItsFirstOutcome() {
        try (var store = open(data)) {
            var _ = store.add(new Addition(marker(1, 10), transfer(7, 50), new byte[1], 0, false));
            store.add(new Addition(marker(2, 11), transfer(7, 60), new byte[1], 0, false))
                    .join();
            store.add(new Addition(marker(3, 12), transfer(7, 70), new byte[1], 0, false))
                    .join();
            assertEquals(new Entry(Outcome.APPLIED, Kind.TRANSFER, 10, 0, true), find(store, 7, 50));
        }
    }

    @Test
    void idsThatWereExpectedTogetherAreFoundAsTheyAreAlone() {
        try (var store = open(data)) {
            fill(store, 1, 30);
            var ids = new long[2 * 400];
            for (int i = 0; i < 400; i++) ids[2 * i + 1] = BATCH + 100L * i;
            store.backUp(folder.resolve("forces-a-flush")).join();
            store.expect(ids, 400);

            for (int i = 0; i < 300; i++) assertKnown(store, ids[2 * i + 1]);
            for (int i = 300; i < 400; i++) assertNull(find(store, ids[2 * i + 1], 1));
        }
    }

    @Test
    void idsAreRuledOutOnlyWhileTheIndexHasNoneOfThem() {
        long[] ids = {0, 6, 0, 7};
        try (var store = open(data)) {
            assertTrue(store.rulesOut(ids, 2));
            store.add(new Addition(marker(1, 10), transfer(7, 50), new byte[1], 0, true))
                    .join();
            assertTrue(store.rulesOut(ids, 1));
            assertFalse(store.rulesOut(ids, 2));
        }
        // Also while its filter is still being built.
        try (var store = open(data)) {
            assertFalse(store.rulesOut(ids, 2));
        }
    }

    @Test
    void anIdThatWasAbsentWhenItWasLookedUpAheadIsFoundOnceItIsStored() throws RocksDBException {
        try (var stored = new StoredIds(resources, data);
                var lookahead = new Lookahead(stored, Runnable::run)) {
            var records = new IdRecords(0);
            lookahead.want(0, 7);
            lookahead.want(0, 8);
            var run = new RecentIds(0, 1);
            run.add(IdHash.of(0, 0, 7), 0, 7, 0, 0, 1);
            stored.write(run, new IndexSummary(LEDGER, BANK, 0, 1, marker(1, 1)), records);

            assertTrue(lookahead.load(records, 0, 7));
            assertFalse(lookahead.load(records, 0, 8));
        }
    }

    @Test
    void noIdIsMissedWhileTheFilterGrows() {
        try (var store = open(data)) {
            for (int batch = 1; batch <= 400; batch++) {
                var added = store.add(batch(batch));
                if (batch % 20 != 0) continue;
                added.join();
                for (long id = BATCH; id < (batch + 1L) * BATCH; id += 97) assertKnown(store, id);
                assertNull(find(store, (batch + 1L) * BATCH, 1));
            }
        }
    }

    @Test
    void theFilterThatIsBuiltFromTheLogMissesNoId() throws RocksDBException {
        try (var store = open(data)) {
            fill(store, 1, 5);
        }
        try (var database = RocksDB.openReadOnly(
                        resources.options(), data.resolve("index").toString());
                var records = database.newIterator()) {
            long salt = requireNonNull(StoredIds.summaryOf(database)).salt();
            var filter = IdFilter.sizedFor(5 * BATCH, resources.filterMemory(), null);

            assertEquals(5 * BATCH, HashLog.replay(records, 0, () -> true, filter));
            assertEquals(
                    5 * BATCH,
                    StoredIds.scan(
                            records,
                            () -> true,
                            (high, low) -> assertTrue(filter.mayHold(IdHash.of(salt, high, low)))));
        }
    }

    @Test
    void whatACrashLeavesIsCompleteUpToItsMarker() throws IOException {
        Path image = folder.resolve("image");
        try (var store = open(data)) {
            fill(store, 1, 5);
            store.backUp(folder.resolve("forces-a-flush")).join();
            fill(store, 6, 9);
            Files.createDirectories(image.resolve("index"));
            for (Path file : Folders.list(data.resolve("index")))
                Files.copy(file, image.resolve(data.relativize(file)));
        }
        try (var store = open(image)) {
            long batches = store.marker().head().sequence();
            assertTrue(batches >= 5);
            for (long id = BATCH; id < (batches + 1) * BATCH; id++) assertKnown(store, id);
        }
    }

    @Test
    void noRunIsLoggedAndEachOutlivesACrashOnlyWithAllBeforeIt() throws IOException, RocksDBException {
        Path index = Files.createDirectories(data.resolve(RocksStore.INDEX));
        Path image = Files.createDirectories(folder.resolve("image"));
        var records = new IdRecords(0);
        int ids = 0;
        try (var stored = new StoredIds(resources, index)) {
            for (int length : new int[] {3, 5, 200_000, 7}) {
                var run = new RecentIds(ids, length);
                for (int i = 0; i < length; i++, ids++) run.add(IdHash.of(0, 0, ids), 0, ids, 0, 0, 1);
                stored.write(run, new IndexSummary(LEDGER, BANK, 0, ids, marker(ids, 1)), records);
            }
            for (File log : requireNonNull(index.toFile().listFiles((_, name) -> name.endsWith(".log"))))
                assertEquals(0, log.length());
            stored.awaitDurable();
            Harms.copy(index, image);
        }
        try (var stored = new StoredIds(resources, image)) {
            assertEquals(ids, requireNonNull(stored.summary()).ids());
            for (int id = 0; id < ids; id++) assertTrue(stored.load(records, 0, id));
        }
    }

    @Test
    void damageToAnyFileNeverMakesAnIdLookNew() throws IOException {
        try (var store = open(data)) {
            fill(store, 1, 3);
        }
        int copies = 0;
        for (Path victim : Folders.list(data.resolve("index"))) {
            for (int percent : new int[] {-1, 0, 30, 60, 95, 99}) {
                Path copy = folder.resolve("copy" + copies++);
                Files.createDirectories(copy.resolve("index"));
                for (Path file : Folders.list(data.resolve("index")))
                    Files.copy(file, copy.resolve(data.relativize(file)));
                damage(copy.resolve(data.relativize(victim)), percent);
                assertCompleteOrRebuilt(copy);
            }
        }
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anIndexWithARecordThatLooksRecycledIsRebuilt() throws IOException {
        try (var store = open(data)) {
            fill(store, 1, 3);
        }
        Path index = data.resolve("index");
        Path manifest = index.resolve(Files.readString(index.resolve("CURRENT")).strip());
        byte[] bytes = Files.readAllBytes(manifest);
        int secondRecord = 7 + bytes[4];
        bytes[secondRecord + 6] ^= 4;
        Files.write(manifest, bytes);

        assertCompleteOrRebuilt(data);
    }

    @Test
    @Timeout(120)
    void filesAreMergedInTheFirstLifeAndInALaterOne() throws IOException, InterruptedException {
        for (int life = 0; life < 2; life++) {
            try (var store = open(data)) {
                for (int batch = 20 * life + 1; batch <= 20 * life + 20; batch++) {
                    fill(store, batch, batch);
                    store.snapshot().join();
                }
                while (countTableFiles() >= 20) Thread.sleep(20);
            }
        }
    }

    private long countTableFiles() throws IOException {
        try (var files = Files.list(data.resolve(RocksStore.INDEX))) {
            return files.filter(file -> file.toString().endsWith(".sst")).count();
        }
    }

    @Test
    void evidenceOutlivesTheIndex() {
        try (var store = open(data)) {
            fill(store, 1, 1);
            store.keepEvidence(new byte[] {1, 2, 3});
            store.clear().join();
            assertNull(find(store, BATCH, 1));
        }
        try (var store = open(data)) {
            assertEquals(Marker.START, store.marker());
            assertArrayEquals(new byte[] {1, 2, 3}, store.evidence().getFirst());
        }
    }

    @Test
    void damagedEvidenceIsMendedFromItsCopy() throws IOException {
        try (var store = open(data)) {
            store.keepEvidence(new byte[] {1, 2, 3});
        }
        List<Path> files = Folders.list(data.resolve("evidence"));
        for (Path file : files) {
            damage(file, 50);
            try (var store = open(data)) {
                assertArrayEquals(new byte[] {1, 2, 3}, store.evidence().getFirst());
            }
        }
        for (Path file : files) damage(file, 50);
        assertRefused("damaged_evidence", () -> open(data));
    }

    @Test
    void soIsEvidenceThatIsMissing() throws IOException {
        try (var store = open(data)) {
            store.keepEvidence(new byte[] {1, 2, 3});
        }
        for (Path file : Folders.list(data.resolve("evidence"))) {
            Files.delete(file);
            try (var store = open(data)) {
                assertArrayEquals(new byte[] {1, 2, 3}, store.evidence().getFirst());
            }
            assertArrayEquals(new byte[] {1, 2, 3}, Files.readAllBytes(file));
        }
    }

    @Test
    void aLookupThatMeetsAPassingErrorCostsNoIndex() {
        try (var store = open(data)) {
            store.add(new Addition(marker(1, 10), transfer(7, 50), new byte[1], 0, true))
                    .join();
            var passing = RocksLogs.failure(
                    Status.Code.IOError, "While open a file for random read: 000009.sst: Too many open files");
            store.condemn(new DamagedIndexException("its filter cannot be made", passing));
            assertThrows(DamagedIndexException.class, () -> find(store, 7, 50));

            assertEquals(marker(1, 10), store.repair().join());
            assertEquals(new Entry(Outcome.APPLIED, Kind.TRANSFER, 10, 0, true), find(store, 7, 50));
        }
    }

    /// The link stands for a mount point, which cannot be deleted or renamed.
    @Test
    void anIndexOnAVolumeOfItsOwnIsMadeAndRestoredThere() throws IOException {
        Path volume = folder.resolve("volume");
        Path found = Files.createDirectories(volume.resolve("lost+found"));
        Path link = Files.createSymbolicLink(Files.createDirectory(data).resolve(RocksStore.INDEX), volume);
        Path backup = folder.resolve("backup");
        try (var store = open(data)) {
            store.add(new Addition(marker(1, 10), transfer(7, 50), new byte[1], 0, true))
                    .join();
            store.backUp(backup).join();
            store.clear().join();
        }
        Backups.restore(backup, data, LEDGER, BANK);

        try (var store = open(data)) {
            assertEquals(marker(1, 10), store.marker());
        }
        assertTrue(Files.isSymbolicLink(link) && Files.exists(found) && Files.exists(volume.resolve("CURRENT")));
    }

    @Test
    void anotherLedgersOrBanksOrARunningGatewaysFolderIsRefused() {
        try (var store = open(data)) {
            fill(store, 1, 1);
            assertRefused("data_in_use", () -> open(data));
        }
        assertRefused("wrong_genesis", () -> RocksStore.open(resources, data, Hash.ZERO, BANK));
        assertRefused("wrong_bank", () -> RocksStore.open(resources, data, LEDGER, BANK + 1));
    }

    @Test
    void aBackupOfARunningStoreRestoresItsIdsAndEvidence() {
        Path backup = folder.resolve("backup");
        try (var store = open(data)) {
            fill(store, 1, 4);
            store.keepEvidence(new byte[] {9});
            store.backUp(backup).join();
            fill(store, 5, 6);
            assertRefused("data_in_use", () -> Backups.restore(backup, data, LEDGER, BANK));
        }
        Path restored = folder.resolve("restored");
        assertEquals(4 * BATCH, Backups.restore(backup, restored, LEDGER, BANK).ids());
        try (var store = open(restored)) {
            assertEquals(marker(4, 4), store.marker());
            assertKnown(store, 5 * BATCH - 1);
            assertEquals(1, store.evidence().size());
        }
    }

    @Test
    void aDamagedOrForeignBackupFailsItsCheck() throws IOException {
        Path backup = folder.resolve("backup");
        try (var store = open(data)) {
            fill(store, 1, 4);
            store.backUp(backup).join();
        }
        assertRefused("wrong_bank", () -> Backups.check(backup, LEDGER, BANK + 1));
        assertRefused("bad_backup", () -> Backups.check(folder.resolve("missing"), LEDGER, BANK));
        for (Path file : Folders.list(backup.resolve("index"))) {
            if (file.toString().endsWith(".sst")) damage(file, 50);
        }
        assertRefused("bad_backup", () -> Backups.check(backup, LEDGER, BANK));
    }

    private void assertCompleteOrRebuilt(Path copy) {
        try (var store = open(copy)) {
            try {
                for (long id = BATCH; id < (store.marker().head().sequence() + 1) * BATCH; id++) assertKnown(store, id);
            } catch (DamagedIndexException _) {
                store.clear().join();
                fill(store, 1, 1);
                assertKnown(store, BATCH);
            }
        }
    }

    /// Flips a bit that far into the file, or deletes the file for a negative share.
    private static void damage(Path file, int percent) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        Files.delete(file);
        if (percent < 0) return;
        if (bytes.length > 0) bytes[(int) ((long) bytes.length * percent / 100)] ^= 4;
        Files.write(file, bytes);
    }

    private static void assertRefused(String code, Runnable action) {
        String message =
                requireNonNull(assertThrows(StartupException.class, action::run).getMessage());
        assertTrue(message.startsWith(code), message);
    }

    private RocksStore open(Path at) {
        return RocksStore.open(resources, at, LEDGER, BANK);
    }
}
