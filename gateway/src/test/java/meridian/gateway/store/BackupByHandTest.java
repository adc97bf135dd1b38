package meridian.gateway.store;

import static meridian.gateway.store.Samples.credit;
import static meridian.gateway.store.Samples.letter;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import meridian.client.core.port.GatewayStore.Addition;
import meridian.client.core.port.GatewayStore.Marker;
import meridian.client.host.BankStore;
import meridian.client.store.GatewayName;
import meridian.client.store.RocksResources;
import meridian.client.store.RocksStore;
import meridian.client.store.SnapshotClaim;
import meridian.client.store.Snapshots;
import meridian.client.table.TableFolder;
import meridian.gateway.iso.SaltKeys;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.operation.Outcome;
import meridian.transport.Harms;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.StartupException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/// A backup by hand is whole, or says that it is not.
@Timeout(600)
class BackupByHandTest {
    private static final Hash LEDGER = Hash.ZERO;
    private static final GistKey OFFER = GistKey.of(credit(1, 5, 5));

    private final Path dir;
    private final Path data;
    private final Path backup;
    private final RocksResources resources = new RocksResources();
    private final RocksStore ids;
    private final TableFolder store;

    BackupByHandTest(@TempDir Path dir) {
        this.dir = dir;
        data = dir.resolve("data");
        backup = dir.resolve("backup");
        ids = RocksStore.open(resources, data, LEDGER, 0);
        var marker = new Marker(new ChainHead(1, LEDGER, LEDGER), 1, LEDGER);
        byte[] transfer = new OperationsBuilder(0).transfer(0, 1, 1, 2, 1).bytes();
        ids.add(new Addition(marker, transfer, new byte[] {Outcome.APPLIED.code()}, 0, true))
                .join();
        store = new TableFolder(BankStore.folderIn(data, LEDGER, 0));
        rowsOf(store).put(letter(1), Samples.LETTER);
        new CreditRows(store.open()).keepGists(Map.of(OFFER, Samples.GIST));
    }

    @AfterEach
    void stop() {
        store.close();
        ids.close();
        resources.close();
    }

    @Test
    void aPartThatIsMissingAlteredOrUnknownFailsTheCheckAndTheRestoreByItsName() throws Exception {
        var _ = at(data).make(backup, this::snapshot);
        assertRestores(backup);
        for (Path file : StoreHarms.filesUnder(backup, ".*")) {
            String name = backup.relativize(file).toString();
            byte[] sound = Files.readAllBytes(file);
            Files.delete(file);
            assertRefused(name + " is missing");
            byte[] flipped = sound.length == 0 ? new byte[1] : sound.clone();
            flipped[sound.length / 2] ^= 1;
            Files.write(file, flipped);
            assertRefused(name + " is damaged");
            Files.write(file, sound);
        }
        Files.createFile(backup.resolve("sealed/more"));
        assertRefused("sealed/more is no part");

        DurableFiles.deleteTree(backup.resolve("sealed"));
        Files.delete(backup.resolve("backup.txt"));
        assertRefused("backup.txt is missing");
    }

    @Test
    void aBackupWhoseSnapshotAnotherHasTakenAsksForANewOne() throws Exception {
        var requests = new AtomicInteger();
        Path other = dir.resolve("other");

        var _ = at(data).make(backup, () -> {
            snapshot();
            if (requests.incrementAndGet() == 1) {
                var _ = at(data).make(other, this::snapshot);
            }
        });

        assertRestores(backup);
        assertRestores(other);
    }

    @Test
    void aGatewayThatLeavesNoSnapshotOfItsStoreGivesNoBackup() {
        var requests = new AtomicInteger();

        assertThrows(
                StartupException.class,
                () -> at(data).make(backup, () -> {
                    if (requests.getAndIncrement() == 0) ids.snapshot().join();
                }));

        assertFalse(Files.exists(backup));
    }

    @Test
    void aSnapshotThatHasLostATableGivesNoBackup() {
        assertThrows(
                StartupException.class,
                () -> at(data).make(backup, () -> {
                    snapshot();
                    for (Path table : StoreHarms.filesUnder(data.resolve(Snapshots.STORE), ".*\\.sst"))
                        Files.delete(table);
                }));

        assertFalse(Files.exists(backup));
    }

    @Test
    void aStartRemovesOnlyTheSnapshotsOfCommandsThatHaveEnded() throws IOException {
        try (var claim = new SnapshotClaim(data)) {
            snapshot();
            assertTrue(claim.takes(data.resolve(Snapshots.STORE)));
            Path abandoned = Files.createDirectory(data.resolve("by-hand-killed"));
            for (Path each : List.of(abandoned, claim.resolve("")))
                Files.setLastModifiedTime(each, FileTime.fromMillis(1000));

            SnapshotClaim.removeAbandoned(data);

            assertTrue(Files.exists(claim.resolve(Snapshots.STORE)));
            assertFalse(Files.exists(abandoned));
        }
    }

    @Test
    void aBackupWithNoListIsOfAnEarlierReleaseAndItsListsOfFilesAreStillChecked() throws Exception {
        var _ = at(data).make(backup, this::snapshot);
        for (String part : List.of("backup.txt", "index/LISTED")) Files.delete(backup.resolve(part));
        assertFalse(at(data).check(backup).isListed());
        assertRestores(Harms.copy(backup, dir.resolve("sound")));

        Path list =
                StoreHarms.filesUnder(backup.resolve("sealed/kept"), ".*-.*").getFirst();
        byte[] bytes = Files.readAllBytes(list);
        bytes[bytes.length / 2] ^= 1;
        Files.write(list, bytes);

        assertRefused(list.getFileName() + " is damaged");
    }

    private void snapshot() throws IOException {
        ids.snapshot().join();
        Path draft = Files.createDirectory(Snapshots.draftOf(data.resolve(Snapshots.STORE)));
        store.copyTo(store.open(), BankStore.folderIn(draft, LEDGER, 0), _ -> true);
        Snapshots.publish(draft, data.resolve(Snapshots.STORE));
    }

    private void assertRestores(Path from) throws IOException {
        Path into = Files.createTempDirectory(dir, "restored");
        var _ = at(into).check(from);
        var _ = at(into).restore(from);
        try (var restored = new TableFolder(BankStore.folderIn(into, LEDGER, 0))) {
            assertEquals(List.of(letter(1)), rowsOf(restored).items());
            assertEquals(Samples.GIST, new CreditRows(restored.open()).gistOf(OFFER));
        }
    }

    private void assertRefused(String why) {
        Path into = dir.resolve("refused");
        for (StartupException refusal : Stream.of(
                        assertThrows(StartupException.class, () -> at(into).check(backup), why),
                        assertThrows(StartupException.class, () -> at(into).restore(backup), why))
                .toList()) assertTrue(String.valueOf(refusal.getMessage()).contains(why), refusal::getMessage);
        assertFalse(Files.exists(into));
    }

    private static BackupByHand at(Path folder) {
        var keys = new SaltKeys(List.of(Hash.ZERO));
        return new BackupByHand(LEDGER, 0, () -> keys, folder, GatewayName.of("gateway-1", folder, false));
    }

    private static KeptRows rowsOf(TableFolder folder) {
        return new KeptRows(folder.open(), KeptRows.ownerOf(LEDGER, 0));
    }
}
