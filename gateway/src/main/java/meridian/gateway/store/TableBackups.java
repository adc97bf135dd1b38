package meridian.gateway.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.store.GatewayName.Maker;
import meridian.client.store.SealedBackups;
import meridian.client.store.SealedBackups.Gap;
import meridian.client.store.SealedBackups.Run;
import meridian.client.store.SealedBackups.Stored;
import meridian.client.table.TableFolder;
import meridian.client.table.Tables;
import meridian.client.view.FeedReader.Position;
import meridian.protocol.port.ObjectStoreException;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// Backs up a store's views, the parties of offers and the mirror, and restores them. One thread backs up, one
/// restores, and one takes in strays.
final class TableBackups {
    /// Damage that shows after a restore may be the disk's or the backup's.
    private static final int MOST_TRIES = 2;

    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /// Only its own backup is sure to have its parties, so a gateway takes that unless it would read for long after
    /// it.
    private static final Comparator<Stored> WORTH = Comparator.<Stored, Boolean>comparing(
                    backup -> backup.maker().isSelf() && backup.unused().compareTo(Duration.ofDays(1)) < 0)
            .thenComparingLong(Stored::reach);

    private final SealedBackups backups;
    private final TableFolder store;
    private final Path copies;
    private final Path draft;
    private final Path strays;
    private final Gaps gaps;

    /// By origin, since a backup may have several names.
    private final Map<Long, Integer> tries = new HashMap<>();
    /// The opening for which it has last looked for strays.
    private @Nullable Tables looked;

    /// The opening that it has last backed up. That loses no row, so its backups are a run.
    private @Nullable Tables backedUp;

    private Run run = Run.begin();

    /// @param nanos the running time
    TableBackups(SealedBackups backups, TableFolder store, LongSupplier nanos) {
        gaps = new Gaps(nanos);
        strays = store.path().resolveSibling("restoring-parties");
        this.backups = backups;
        this.store = store;
        copies = store.path().resolveSibling("backing-up-tables");
        draft = store.path().resolveSibling("restoring-tables");
    }

    /// The next height that the store's credits need, or 0.
    long reach() {
        return Position.of(CreditRows.VIEW, store.open()).height();
    }

    void backUp() throws IOException, ObjectStoreException, InterruptedException {
        Tables tables = store.open();
        Position before = Position.of(CreditRows.VIEW, tables);
        long reach = before.height();
        if (!tables.equals(backedUp)) run = Run.begin();
        backedUp = tables;
        var origins = new BackupOrigins(tables);
        Set<Long> outgrown = origins.all();
        long origin = origins.addNew(backups.originsOf(_ -> true));
        DurableFiles.deleteTree(copies);
        SecretFiles.createFolder(copies);
        // A backup that a stuck store has kept beyond its gateway's end must not touch its successor's copy.
        Path copy = copies.resolve(UUID.randomUUID().toString());
        try {
            store.copyTo(tables, copy, copied -> !isBehind(copied, before));
            backups.tidy(backups.store(
                    copy,
                    run,
                    origin,
                    reach,
                    (other, isOwn, watched) ->
                            outgrown.contains(other.origin()) && mayGo(other, isOwn, watched, reach)));
        } catch (DamagedIndexException e) {
            store.condemn(tables, String.valueOf(e.getMessage()));
            throw e;
        } finally {
            DurableFiles.deleteTree(copy);
        }
    }

    /// Puts the best backup that reaches beyond a height in the store's place, and says whether there was one.
    ///
    /// @param patience how long to wait for the backup store to say what it has
    boolean restore(long beyond, Duration patience) throws IOException, ObjectStoreException, InterruptedException {
        return restore(each -> each.reach() > beyond, patience);
    }

    /// The same with any that is `wanted`.
    boolean restore(Predicate<Stored> wanted, Duration patience)
            throws IOException, ObjectStoreException, InterruptedException {
        Stored backup = backups.fetchBest(
                draft, each -> wanted.test(each) && tries.getOrDefault(each.origin(), 0) < MOST_TRIES, WORTH, patience);
        if (backup != null) {
            tries.merge(backup.origin(), 1, Integer::sum);
            store.replaceBy(draft);
        }
        DurableFiles.deleteTree(draft);
        return backup != null;
    }

    /// Gives up a restore that was cut short, on the thread that restores.
    void endRestore() throws IOException {
        DurableFiles.deleteTree(draft);
    }

    /// Adds the parties and the mirror's rows of the backups that the store does not descend from, except those of a
    /// twin that still runs. The store may have been begun anew with the backup store out of reach or under a new
    /// payment key, or be an older folder that was put back.
    void takeInStrays() throws IOException, ObjectStoreException {
        Tables tables = store.open();
        if (tables.equals(looked) && !gaps.isLookDue()) return;
        var taker = new Strays(tables, Files.getFileStore(store.path()).getUsableSpace());
        var unread = new ArrayList<>(backups.fetchEach(strays, taker, PATIENCE));
        if (taker.lacksRoom) unread.add(new Gap("there is no room to fetch the parties of an earlier backup", false));
        gaps.looked(unread);
        looked = tables;
    }

    /// Null unless a stray could not be read.
    @Nullable
    String problem() {
        return gaps.problem();
    }

    private static boolean isBehind(Tables copy, Position before) {
        Position copied = Position.of(CreditRows.VIEW, copy);
        return copied.restarts() <= before.restarts() && copied.height() < before.height();
    }

    /// For a backup of which the store has all parties.
    private static boolean mayGo(Stored other, boolean isOfThisProcess, Duration watched, long reach) {
        if (isOfThisProcess) return true;
        if (other.reach() > reach) return false;
        if (other.maker() == Maker.SELF) return other.unused().compareTo(SealedBackups.UNUSED_AFTER) > 0;
        Duration kept = other.maker().isSelf() ? SealedBackups.UNUSED_AFTER : KeptBackups.ORPHANS_KEPT;
        return other.unused().compareTo(kept) > 0 && watched.compareTo(SealedBackups.UNUSED_AFTER) > 0;
    }

    private final class Strays implements SealedBackups.Taker {
        private final Tables tables;
        private final BackupOrigins origins;
        private final long roomBytes;
        boolean lacksRoom;

        Strays(Tables tables, long roomBytes) {
            this.tables = tables;
            this.roomBytes = roomBytes;
            origins = new BackupOrigins(tables);
        }

        @Override
        public boolean wants(Stored backup) {
            boolean isInUse =
                    backup.maker() == Maker.TWIN && backup.unused().compareTo(SealedBackups.UNUSED_AFTER) <= 0;
            if (isInUse || origins.has(backup.origin())) return false;
            // The gateway stops paying if its disk fills.
            boolean fits = backup.bytes() <= roomBytes / 2;
            lacksRoom |= !fits;
            return fits;
        }

        @Override
        public List<String> take(Stored backup, Path folder) throws IOException {
            store.takeLoggedRowsOf(folder, tables);
            return List.of();
        }

        @Override
        public void hasAllOf(Stored backup, List<String> earlier) throws ObjectStoreException {
            if (!earlier.isEmpty())
                backups.originsOf(Set.copyOf(earlier)::contains).forEach(origins::add);
            origins.add(backup.origin());
        }
    }
}
