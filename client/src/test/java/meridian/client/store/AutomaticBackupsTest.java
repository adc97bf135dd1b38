package meridian.client.store;

import static java.util.Objects.requireNonNull;
import static meridian.client.store.SampleIds.BANK;
import static meridian.client.store.SampleIds.BATCH;
import static meridian.client.store.SampleIds.LEDGER;
import static meridian.client.store.SampleIds.assertKnown;
import static meridian.client.store.SampleIds.fill;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import meridian.transport.process.FolderStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AutomaticBackupsTest {
    private static final SigningDomain DOMAIN = new SigningDomain(LEDGER, Ed25519.SCHEME);
    private static final BackupOwner OWNER = new BackupOwner(DOMAIN, BANK, 0);
    private static final Signer KEY = key(1);
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final RocksResources resources = new RocksResources();
    private final AtomicLong nowMillis = new AtomicLong(1);
    private final AtomicInteger folders = new AtomicInteger();
    private final Path folder;
    private final Path objects;
    private final ObjectStore honest;
    private final FaultyStore faulty;

    /// A gateway's store in a new folder, restored if it can be.
    private final class Life implements AutoCloseable {
        final RocksStore store;
        final BackupWriter writer;

        Life(BackupShelf shelf) {
            this(shelf, folder.resolve("data-" + folders.incrementAndGet()), PATIENCE);
        }

        Life(BackupShelf shelf, Path data, Duration patience) {
            store = RocksStore.open(resources, data, LEDGER, BANK, new Restores(data, shelf, patience));
            writer = new BackupWriter(shelf, store, data);
        }

        void backUp(int firstBatch, int lastBatch) throws Exception {
            fill(store, firstBatch, lastBatch);
            assertTrue(writer.backUp());
        }

        /// How many batches it began with, having checked that it knows all their ids.
        long restoredBatches() {
            long batches = store.marker().head().sequence();
            for (long id = BATCH; id < (batches + 1) * BATCH; id++) assertKnown(store, id);
            return batches;
        }

        @Override
        public void close() {
            store.close();
        }
    }

    AutomaticBackupsTest(@TempDir Path folder) {
        this.folder = folder;
        objects = folder.resolve("objects");
        honest = FolderStore.madeOnDemand(objects);
        faulty = new FaultyStore(honest);
    }

    @AfterEach
    void release() {
        resources.close();
    }

    @Test
    void aWipedGatewayGetsItsIdsAndEvidenceBack() throws Exception {
        try (var first = new Life(shelf(honest))) {
            first.store.keepEvidence(new byte[] {9});
            first.backUp(1, 4);
            fill(first.store, 5, 6);
        }
        try (var wiped = new Life(shelf(honest))) {
            assertEquals(4, wiped.restoredBatches());
            assertEquals(1, wiped.store.evidence().size());
        }
    }

    @Test
    void anUpgradedFolderKnowsThatItsBackupsAreInAStoreOfItsOwn() throws Exception {
        Path data = folder.resolve("data");
        try (var bank = new Life(shelf(honest), data.resolve("alder"), PATIENCE)) {
            assertFalse(BackupSettings.hasUnnotedStore(data));
            bank.backUp(1, 2);
        }
        assertTrue(BackupSettings.hasUnnotedStore(data));
        try (var noting = new Life(shelf(FolderStore.in(objects, data)))) {
            noting.backUp(3, 3);
        }
        assertFalse(BackupSettings.hasUnnotedStore(data));
    }

    @Test
    void soDoesOneThatOnceUsedTheDefaultPlace() throws Exception {
        Path data = folder.resolve("data");
        try (var bank = new Life(shelf(BackupSettings.beside(data).store()), data.resolve("alder"), PATIENCE)) {
            bank.backUp(1, 2);
        }
        assertFalse(BackupSettings.hasUnnotedStore(data));
        try (var bank = new Life(shelf(honest), data.resolve("alder"), PATIENCE)) {
            bank.backUp(3, 3);
        }
        assertTrue(BackupSettings.hasUnnotedStore(data));
    }

    @Test
    void onlyWhatIsNewIsStoredEvenAfterARestartOrARestore() throws Exception {
        Path data = folder.resolve("data");
        try (var first = new Life(shelf(faulty), data, PATIENCE)) {
            first.backUp(1, 30);
        }
        long wholeBytes = faulty.storedBytes.get();
        try (var restarted = new Life(shelf(faulty), data, PATIENCE)) {
            restarted.backUp(31, 31);
        }
        try (var wiped = new Life(shelf(faulty))) {
            wiped.backUp(32, 32);
        }
        assertTrue(
                faulty.storedBytes.get() - wholeBytes < wholeBytes / 5,
                faulty.storedBytes.get() + " after " + wholeBytes);
        assertEquals(32, restoredBatches());
    }

    @Test
    void oldPiecesGoButNoneThatAnotherGatewayOfTheBankNeeds() throws Exception {
        try (var one = new Life(shelf(honest));
                var other = new Life(shelf(faulty))) {
            one.backUp(1, 2);
            fill(one.store, 3, 3);
            // The first tidies up between each two pieces of the other.
            faulty.hook = (verb, _) -> {
                if (verb.equals("put")) one.writer.backUp();
            };
            other.backUp(1, 5);
            assertEquals(5, restoredBatches());

            nowMillis.addAndGet(2 * BackupShelf.UNUSED_AFTER.toMillis());
            one.backUp(4, 4);
            assertEquals(5, restoredBatches(), "a backup that reaches further stays, however old");

            nowMillis.addAndGet(2 * BackupShelf.UNUSED_AFTER.toMillis());
            one.backUp(5, 6);
            assertEquals(1, shelf(honest).manifests().size());
            assertEquals(piecesOf(one), shelf(honest).pieces());
        }
        assertEquals(6, restoredBatches());
    }

    @Test
    void nothingIsRemovedOnTheWordOfAListingThatLacksTheNewBackup() throws Exception {
        try (var life = new Life(shelf(faulty))) {
            faulty.hidesManifests = true;
            assertThrows(ObjectStoreException.class, () -> life.backUp(1, 2));
        }
        assertEquals(2, restoredBatches());
    }

    @Test
    void aHugeManifestIsNotReadToItsEndAndStopsNoBackupOrRestore() throws Exception {
        var huge = new byte[25 << 20];
        String name = "gateways/" + LEDGER + "/" + BANK + "/manifests/1-" + new UUID(0, 0);
        honest.put(name, huge.length, () -> new ByteArrayInputStream(huge));
        try (var life = new Life(shelf(faulty))) {
            life.backUp(1, 2);
        }
        assertEquals(2, restoredBatches());
        assertTrue(faulty.longestRead.get() < huge.length / 2);
    }

    @Test
    void aRestoreIsNotHarmedByTheBackupsThatFollowItsOwn() throws Exception {
        try (var writer = new Life(shelf(honest))) {
            writer.backUp(1, 2);
            var isFirst = new AtomicBoolean(true);
            var replaced = new CountDownLatch(1);
            faulty.hook = (verb, name) -> {
                if (!verb.equals("get") || !name.contains("/pieces/")) return;
                if (isFirst.getAndSet(false)) {
                    writer.backUp(3, 3);
                    replaced.countDown();
                }
                replaced.await();
            };
            try (var spare = new Life(shelf(faulty))) {
                assertEquals(2, spare.restoredBatches());
            }
        }
    }

    @Test
    void anIndexThatIsBeingRebuiltDoesNotReplaceALongerBackup() throws Exception {
        try (var life = new Life(shelf(honest))) {
            life.backUp(1, 4);
            life.store.clear().join();
            life.backUp(1, 1);
        }
        assertEquals(4, restoredBatches());
    }

    @Test
    void aBackupWithAnyObjectChangedOrMissingIsNotRestored() throws Exception {
        try (var life = new Life(shelf(honest))) {
            life.backUp(1, 2);
        }
        faulty.hook = (verb, _) -> failIf(verb.equals("put"));
        for (Path object : Folders.filesUnder(objects)) {
            byte[] right = Files.readAllBytes(object);
            for (int at : new int[] {-1, 0, right.length / 2, right.length - 1}) {
                byte[] wrong = right.clone();
                if (at >= 0) wrong[at] ^= 1;
                if (at >= 0) Files.write(object, wrong);
                else Files.delete(object);
                try (var wiped = new Life(shelf(faulty))) {
                    assertEquals(0, wiped.restoredBatches(), object + " at " + at);
                }
            }
            Files.write(object, right);
        }
        try (var wiped = new Life(shelf(faulty))) {
            assertEquals(2, wiped.restoredBatches(), "a store that takes no writes still serves");
        }
    }

    @Test
    void aBackupThatAnotherKeySignedIsPassedOver() throws Exception {
        try (var ours = new Life(shelf(honest));
                var forger = new Life(new BackupShelf(honest, OWNER, () -> key(2), () -> Instant.EPOCH))) {
            ours.backUp(1, 2);
            forger.backUp(9, 9);
        }
        assertEquals(2, restoredBatches());
    }

    @Test
    void aBackupFromBeforeARestartCeremonyIsPassedOver() throws Exception {
        try (var abandoned = new Life(shelf(honest))) {
            abandoned.backUp(1, 4);
        }
        var restarted = new BackupShelf(honest, new BackupOwner(DOMAIN, BANK, 7), () -> KEY, InstantSource.system());
        try (var life = new Life(restarted)) {
            assertEquals(0, life.restoredBatches());
            life.backUp(1, 2);
            assertEquals(piecesOf(life), restarted.pieces());
        }
    }

    @Test
    void aFailureAtAnyCallLeavesAWholeBackupAndNoLitter() throws Exception {
        try (var life = new Life(shelf(faulty))) {
            life.backUp(1, 1);
            for (int batch = 2, failing = 0; ; batch++, failing += 2) {
                var left = new AtomicInteger(failing);
                faulty.hook = (_, _) -> failIf(left.getAndDecrement() <= 0);
                long wholeBatches =
                        requireNonNull(life.writer.last()).ids().marker().head().sequence();
                try {
                    life.backUp(batch, batch);
                } catch (ObjectStoreException _) {
                    assertTrue(restoredBatches() >= wholeBatches);
                    continue;
                }
                nowMillis.addAndGet(2 * BackupShelf.UNUSED_AFTER.toMillis());
                faulty.hook = (_, _) -> {};
                life.backUp(batch + 1, batch + 1);
                assertEquals(piecesOf(life), shelf(honest).pieces());
                assertEquals(batch + 1, restoredBatches());
                return;
            }
        }
    }

    @Test
    void whatAStoreSpoilsIsNoticedAndStoredAgain() throws Exception {
        try (var life = new Life(shelf(faulty))) {
            faulty.spoilsPieces = true;
            assertThrows(ObjectStoreException.class, () -> life.backUp(1, 2));
            assertNull(life.writer.last());
            faulty.spoilsPieces = false;
            life.writer.backUp();
            assertEquals(2, restoredBatches());

            for (Path object : Folders.filesUnder(objects)) Files.write(object, new byte[1]);
            for (int left = requireNonNull(life.writer.last()).pieces().size(); left > 0; left--) life.writer.backUp();
            assertEquals(2, restoredBatches());
        }
    }

    @Test
    void aRestoreThatWasCutShortFetchesOnlyWhatItLacks() throws Exception {
        Path data = folder.resolve("data");
        try (var life = new Life(shelf(honest))) {
            life.backUp(1, 2);
            Path draft = Files.createDirectories(data).resolve("restoring");
            life.store.backUp(draft).join();
            Files.write(draft.resolve("index/CURRENT"), new byte[99]);
            Files.write(draft.resolve("index/999999.sst"), new byte[1]);
        }
        var fetched = new AtomicInteger();
        faulty.hook = (verb, name) -> fetched.addAndGet(verb.equals("get") && name.contains("/pieces/") ? 1 : 0);
        try (var resumed = new Life(shelf(faulty), data, PATIENCE)) {
            assertEquals(List.of(2L, 1), List.of(resumed.restoredBatches(), fetched.get()));
        }
    }

    @Test
    void aStoreThatHangsHoldsUpNoWriteAndARestoreOnlyForAWhile() throws Exception {
        var reached = new CountDownLatch(1);
        faulty.hook = (_, _) -> {
            reached.countDown();
            new CountDownLatch(1).await();
        };
        Path data = folder.resolve("data");
        try (var store = RocksStore.open(resources, data, LEDGER, BANK);
                var backups = backupsOf(data, Duration.ofMillis(10))) {
            fill(store, 1, 1);
            backups.start(store);
            reached.await();
            fill(store, 2, 3);
        }
        try (var backups = backupsOf(data, PATIENCE);
                var restarted = backups.openStore(resources)) {
            assertKnown(restarted, 3 * BATCH);
        }
        try (var wiped = new Life(shelf(faulty), folder.resolve("wiped"), Duration.ofMillis(50))) {
            assertEquals(0, wiped.restoredBatches());
        }
    }

    @Test
    void theStatusNamesAFailureAndANewKeySignsABackupAtOnce() throws Exception {
        Path data = folder.resolve("data");
        faulty.hook = (_, _) -> failIf(true);
        try (var store = RocksStore.open(resources, data, LEDGER, BANK);
                var backups = backupsOf(data, Duration.ofDays(1))) {
            fill(store, 1, 2);
            backups.start(store);
            backups.signWith(key(2));
            while (backups.status().problem() == null) Thread.sleep(5);
            assertEquals(0, backups.status().height());

            faulty.hook = (_, _) -> {};
            backups.signWith(KEY);
            while (backups.status().problem() != null) Thread.sleep(5);
            assertEquals(2, backups.status().height());
        }
        assertEquals(2, restoredBatches());
    }

    @Test
    void damageThatShowsLaterIsNotBackedUpAndTheLastBackupTakesItsPlace() throws Exception {
        Path data = folder.resolve("data");
        try (var life = new Life(shelf(honest), data, PATIENCE)) {
            life.backUp(1, 4);
            fill(life.store, 5, 6);
            life.store.snapshot().join();
            Path newest = Folders.list(data.resolve("index")).stream()
                    .filter(file -> file.toString().endsWith(".sst"))
                    .toList()
                    .getLast();
            byte[] bytes = Files.readAllBytes(newest);
            bytes[100] ^= 1;
            Files.write(newest, bytes, StandardOpenOption.WRITE);

            assertThrows(DamagedIndexException.class, life.writer::backUp);
            assertThrows(DamagedIndexException.class, () -> assertKnown(life.store, BATCH));
            assertEquals(4, life.store.repair().join().head().sequence());
            for (long id = BATCH; id < 5 * BATCH; id++) assertKnown(life.store, id);
            life.backUp(5, 6);
        }
        assertEquals(6, restoredBatches());
    }

    @Test
    void aBackupAfterWhichDamageKeepsShowingGivesWayToTheLedger() throws Exception {
        try (var life = new Life(shelf(honest))) {
            life.backUp(1, 4);
            for (long batches : new long[] {4, 4, 0})
                assertEquals(batches, life.store.repair().join().head().sequence());
        }
    }

    @Test
    void noBackupCountsOnAPieceThatAnotherGatewayIsAboutToRemove() throws Exception {
        try (var tidy = new Life(shelf(faulty));
                var twin = new Life(shelf(honest))) {
            twin.backUp(1, 3);
            for (String name : shelf(honest).manifests()) shelf(honest).withdraw(name);
            var isCalledWhole = new AtomicBoolean();
            var isFirst = new AtomicBoolean(true);
            faulty.hook = (verb, name) -> {
                if (!verb.equals("delete") || !name.contains("/pieces/") || !isFirst.getAndSet(false)) return;
                try {
                    isCalledWhole.set(twin.writer.backUp());
                } catch (ObjectStoreException _) {
                    // It tries again at its next turn.
                }
            };

            tidy.backUp(1, 1);

            assertFalse(isFirst.get());
            assertEquals(isCalledWhole.get() ? 3 : 1, restoredBatches());
            assertTrue(twin.writer.backUp());
            assertEquals(3, restoredBatches());
        }
    }

    @Test
    void damageToTheListOfFilesOfARunningIndexIsNotBackedUp() throws Exception {
        Path index = folder.resolve("data/index");
        try (var life = new Life(shelf(honest), folder.resolve("data"), PATIENCE)) {
            life.backUp(1, 4);
            Path manifest =
                    index.resolve(Files.readString(index.resolve("CURRENT")).strip());
            byte[] bytes = Files.readAllBytes(manifest);
            bytes[bytes.length / 2] ^= 1;
            Files.write(manifest, bytes, StandardOpenOption.WRITE);

            assertThrows(DamagedIndexException.class, () -> life.backUp(5, 6));
        }
        assertEquals(4, restoredBatches());
    }

    private AutomaticBackups backupsOf(Path data, Duration interval) {
        return new AutomaticBackups(new BackupSettings(faulty, interval), data, OWNER, key(3));
    }

    private long restoredBatches() {
        try (var wiped = new Life(shelf(honest))) {
            return wiped.restoredBatches();
        }
    }

    private BackupShelf shelf(ObjectStore store) {
        return new BackupShelf(store, OWNER, () -> KEY, () -> Instant.ofEpochMilli(nowMillis.get()));
    }

    private static Set<Hash> piecesOf(Life life) {
        return requireNonNull(life.writer.last()).pieces().stream()
                .map(Manifest.Piece::hash)
                .collect(Collectors.toSet());
    }

    private static void failIf(boolean fails) throws IOException {
        if (fails) throw new IOException("the store is down");
    }

    private static Signer key(int number) {
        var seed = new byte[32];
        Arrays.fill(seed, (byte) number);
        return Ed25519.SCHEME.signer(seed);
    }
}
