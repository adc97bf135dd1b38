package meridian.gateway.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import meridian.client.UnavailableException;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.host.BankStore;
import meridian.client.store.BackupParts;
import meridian.client.store.BackupSeries;
import meridian.client.store.Backups;
import meridian.client.store.GatewayName;
import meridian.client.store.IndexSummary;
import meridian.client.store.SealedBackups;
import meridian.client.store.SealedBackups.Run;
import meridian.client.store.SealedBackups.Stored;
import meridian.client.store.SnapshotClaim;
import meridian.client.store.Snapshots;
import meridian.client.table.TableFolder;
import meridian.client.view.FeedReader.Position;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.store.KeptRows.NumberedMark;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.ObjectStoreException;
import meridian.transport.process.FolderLock;
import meridian.transport.process.StartupException;

/// A bank's backup by hand: its ids, one automatic backup of each series of its store in a backup store of their own,
/// and the [list][BackupParts] of all those. Each method throws a [StartupException] if any part is wrong.
///
/// @param data the bank's folder at the gateway that it is made of, or restored into
/// @param name that gateway's
public record BackupByHand(Hash ledger, int bank, Supplier<SaltKeys> keys, Path data, GatewayName name) {
    private static final String FOLDER = "sealed";
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    /// A try fails only if another backup has taken the snapshot, and that then needs no other.
    private static final int MOST_TRIES = 1000;

    /// Has the running gateway make its [Snapshots].
    @FunctionalInterface
    public interface Request {
        void send() throws IOException, InterruptedException;
    }

    /// What a backup has.
    ///
    /// @param hasMessages whether it has waiting messages or the inbox's mark
    /// @param isListed false for an earlier release's, of which nothing says what parts it should have
    public record Contents(IndexSummary ids, boolean hasTables, boolean hasMessages, boolean isListed) {}

    @FunctionalInterface
    private interface Work<T> {
        T run() throws IOException, ObjectStoreException, InterruptedException;
    }

    /// Backs up a running gateway into a new or empty folder. Any number may run at once, and the gateway may stop
    /// once it has answered.
    public Contents make(Path target, Request snapshots) throws IOException, InterruptedException {
        boolean hasStore = !Files.notExists(BankStore.folderIn(data, ledger, bank));
        try (var claim = new SnapshotClaim(data)) {
            int tries = 0;
            do {
                if (tries++ == MOST_TRIES)
                    throw new StartupException("bad_backup", "the gateway leaves no whole snapshot in " + data);
                snapshots.send();
            } while (!claim.takes(data.resolve(Snapshots.IDS))
                    || (hasStore && !claim.takes(data.resolve(Snapshots.STORE))));

            var hasMessages = new boolean[1];
            IndexSummary ids = Backups.export(
                    claim.resolve(Snapshots.IDS),
                    target,
                    ledger,
                    bank,
                    draft -> hasMessages[0] = attempt(target, () -> {
                        boolean hasAny = hasStore && export(claim.resolve(Snapshots.STORE), draft);
                        partsOf(draft).write(secrets().getFirst());
                        return hasAny;
                    }));
            return new Contents(ids, hasStore, hasMessages[0], true);
        }
    }

    /// Reads all of a backup.
    public Contents check(Path backup) {
        return check(backup, () -> Backups.check(backup, ledger, bank));
    }

    /// Checks a backup, gives a stopped gateway its ids and views, and adds its messages and parties to those that the
    /// gateway has.
    public Contents restore(Path backup) {
        Contents contents = check(backup, () -> Backups.restore(backup, data, ledger, bank));
        if (!contents.hasTables && !contents.hasMessages) return contents;
        return attempt(backup, () -> {
            try (var _ = FolderLock.acquire(data);
                    var store = new TableFolder(BankStore.folderIn(data, ledger, bank))) {
                var tables = new TableBackups(seriesIn(backup, BackupSeries.TABLES, data), store, System::nanoTime);
                if (contents.hasTables && !tables.restore(_ -> true, PATIENCE))
                    throw new IOException("its tables cannot be read");
                var rows = new KeptRows(store.open(), KeptRows.ownerOf(ledger, bank));
                List<SealedBackups.Gap> gaps = seriesIn(backup, BackupSeries.KEPT, data)
                        .fetchEach(data.resolve("restoring-kept"), new AllMessages(rows), PATIENCE);
                if (!gaps.isEmpty()) throw new IOException(gaps.getFirst().why());
                if (!rows.tables().sync().join()) throw new IOException("cannot save its messages");
                return contents;
            }
        });
    }

    /// @param ids is asked once all else is known to be whole
    private Contents check(Path backup, Supplier<IndexSummary> ids) {
        return attempt(backup, () -> {
            boolean isListed = partsOf(backup).areListed();
            if (isListed) partsOf(backup).requireAll(secrets());
            boolean isSealed = !Files.notExists(backup.resolve(FOLDER));
            boolean hasTables =
                    isSealed && seriesIn(backup, BackupSeries.TABLES, data).requireWhole();
            boolean hasMessages =
                    isSealed && seriesIn(backup, BackupSeries.KEPT, data).requireWhole();
            if (isSealed && !hasTables && !hasMessages) throw new IOException(FOLDER + " has nothing of this bank");
            return new Contents(ids.get(), hasTables, hasMessages, isListed);
        });
    }

    /// Adds a snapshot of the store to a backup's folder, and says whether that has messages or a mark. Each piece is
    /// read back.
    private boolean export(Path snapshot, Path backup) throws IOException, ObjectStoreException, InterruptedException {
        Path copy = BankStore.folderIn(snapshot, ledger, bank);
        var kept = new KeptCopy(snapshot.resolve("kept"));
        boolean hasMessages =
                TableFolder.read(copy, tables -> kept.write(new KeptRows(tables, KeptRows.ownerOf(ledger, bank))));
        long reach = TableFolder.read(
                copy, tables -> Position.of(CreditRows.VIEW, tables).height());
        if (hasMessages)
            seriesIn(backup, BackupSeries.KEPT, snapshot).store(kept.folder(), Run.begin(), 0, 0, (_, _, _) -> false);
        seriesIn(backup, BackupSeries.TABLES, snapshot).store(copy, Run.begin(), 0, reach, (_, _, _) -> false);
        return hasMessages;
    }

    private record AllMessages(KeptRows rows) implements SealedBackups.Taker {
        @Override
        public boolean wants(Stored backup) {
            return true;
        }

        @Override
        public List<String> take(Stored backup, Path folder) throws IOException {
            KeptCopy.Contents contents = new KeptCopy(folder).read(rows::putBack);
            NumberedMark mark = contents.mark();
            if (mark != null && backup.maker().isSelf() && rows.mark() == null) rows.putBack(mark);
            return contents.unusable();
        }

        @Override
        public void hasAllOf(Stored backup, List<String> earlier) {}
    }

    private BackupParts partsOf(Path backup) {
        return new BackupParts(backup, ledger, bank);
    }

    private List<Hash> secrets() {
        return StoreKeeper.backupSecretsOf(keys.get()).get();
    }

    private SealedBackups seriesIn(Path backup, BackupSeries series, Path scratch) {
        return SealedBackups.byHand(
                backup.resolve(FOLDER), series, ledger, bank, scratch, name, StoreKeeper.backupSecretsOf(keys.get()));
    }

    private static <T> T attempt(Path backup, Work<T> work) {
        try {
            return work.run();
        } catch (IOException | ObjectStoreException | UnavailableException | DamagedIndexException e) {
            throw new StartupException("bad_backup", backup + " is not a whole backup of a gateway: " + e.getMessage());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new StartupException("bad_backup", backup + " was given up");
        }
    }
}
