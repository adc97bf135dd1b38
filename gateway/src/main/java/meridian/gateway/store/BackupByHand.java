package meridian.gateway.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.function.Supplier;
import meridian.client.UnavailableException;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.host.BankStore;
import meridian.client.store.BackupSeries;
import meridian.client.store.SealedBackups;
import meridian.client.table.TableFolder;
import meridian.gateway.iso.SaltKeys;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.ObjectStoreException;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderLock;
import meridian.transport.process.StartupException;

/// What a backup by hand has of a bank's store: one automatic backup of each series, in a backup store of its own.
///
/// @param data the bank's folder at the gateway that it is made of, or restored into
/// @param isSpare whether that gateway is set up as a spare
public record BackupByHand(Hash ledger, int bank, Supplier<SaltKeys> keys, Path data, boolean isSpare) {
    private static final String FOLDER = "sealed";
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    @FunctionalInterface
    private interface Work {
        void run() throws IOException, ObjectStoreException, InterruptedException;
    }

    /// Takes the [copy][BankStore#SNAPSHOT] that the gateway has just left, which it would soon delete. Returns where
    /// that now is, whether or not there was one.
    public Path claimSnapshot() throws IOException {
        Path claimed = data.resolve(BankStore.SNAPSHOT + "-" + UUID.randomUUID());
        if (Files.exists(data.resolve(BankStore.SNAPSHOT))) Files.move(data.resolve(BankStore.SNAPSHOT), claimed);
        return claimed;
    }

    /// Adds that copy to a backup's folder. Each piece is read back.
    public void export(Path claimed, Path backup) {
        if (Files.notExists(claimed)) return;
        attempt(backup, () -> {
            try (var store = new TableFolder(BankStore.folderIn(claimed, ledger, bank))) {
                Path kept = claimed.resolve("kept");
                if (new KeptCopy(kept).write(keptRowsOf(store)))
                    seriesIn(backup, BackupSeries.KEPT, claimed).store(kept, 0, 0, (_, _) -> false);
                new TableBackups(seriesIn(backup, BackupSeries.TABLES, claimed), store).backUp();
            }
        });
    }

    /// Whether a backup has anything of a store. That of an earlier release has not.
    public static boolean isIn(Path backup) {
        return !Files.notExists(backup.resolve(FOLDER));
    }

    /// Reads all that a backup has of the store.
    ///
    /// @throws StartupException if that is not whole
    public void check(Path backup) {
        if (!isIn(backup)) return;
        attempt(backup, () -> {
            seriesIn(backup, BackupSeries.KEPT, data).requireWhole();
            seriesIn(backup, BackupSeries.TABLES, data).requireWhole();
        });
    }

    /// Gives a stopped gateway a backup's views, and adds its messages and parties to those that the gateway has.
    /// [Check][#check] it first.
    public void restore(Path backup) {
        if (!isIn(backup)) return;
        attempt(backup, () -> {
            try (var _ = FolderLock.acquire(data);
                    var store = new TableFolder(BankStore.folderIn(data, ledger, bank))) {
                var _ = new TableBackups(seriesIn(backup, BackupSeries.TABLES, data), store).restore(0, PATIENCE);
                KeptRows rows = keptRowsOf(store);
                Path fetched = data.resolve("restoring-kept");
                var _ = seriesIn(backup, BackupSeries.KEPT, data)
                        .fetchEach(
                                fetched, _ -> true, (of, files, _) -> takeIn(new KeptCopy(files), of, rows), PATIENCE);
                if (!rows.tables().sync().join()) throw new IOException("cannot save its messages");
                DurableFiles.deleteTree(fetched);
            }
        });
    }

    private static void takeIn(KeptCopy copy, SealedBackups.Stored backup, KeptRows rows) throws IOException {
        var _ = copy.readLettersInto(rows, _ -> true);
        if (backup.isOfThisPlace() && rows.mark() == null) copy.readMarkInto(rows);
    }

    private KeptRows keptRowsOf(TableFolder store) {
        return new KeptRows(store.open(), KeptRows.ownerOf(ledger, bank));
    }

    private SealedBackups seriesIn(Path backup, BackupSeries series, Path scratch) {
        return SealedBackups.byHand(
                backup.resolve(FOLDER),
                series,
                ledger,
                bank,
                scratch,
                SealedBackups.placeOf(data, isSpare),
                StoreKeeper.backupSecretsOf(keys.get()));
    }

    private static void attempt(Path backup, Work work) {
        try {
            work.run();
        } catch (IOException | ObjectStoreException | UnavailableException | DamagedIndexException e) {
            throw new StartupException("bad_backup", "the messages of " + backup + " are of no use: " + e.getMessage());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new StartupException("bad_backup", backup + " was given up");
        }
    }
}
