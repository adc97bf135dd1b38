package meridian.gateway.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.store.SealedBackups;
import meridian.client.store.SealedBackups.Stored;
import meridian.client.table.TableFolder;
import meridian.client.table.Tables;
import meridian.client.view.FeedReader.Position;
import meridian.protocol.port.ObjectStoreException;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// Backs up a store that has credits, with its other views and the parties of offers, and restores it. One thread backs
/// up, and another restores.
final class TableBackups {

    /// Damage that shows after a restore may be the disk's or the backup's.
    private static final int MOST_TRIES = 2;

    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /// Only its own backup is sure to have its parties, so a gateway takes that unless it would read for long after it.
    private static final Comparator<Stored> WORTH = Comparator.<Stored, Boolean>comparing(
                    backup -> backup.isOfThisPlace() && backup.unused().compareTo(Duration.ofDays(1)) < 0)
            .thenComparingLong(Stored::reach);

    private final SealedBackups backups;
    private final TableFolder store;
    private final Path copies;
    private final Path draft;

    /// By origin, since a backup may have several names.
    private final Map<Long, Integer> tries = new HashMap<>();
    /// The opening that has the parties of all this gateway's backups.
    private @Nullable Tables complete;

    TableBackups(SealedBackups backups, TableFolder store) {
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
        if (reach == 0) return;
        var origins = new BackupOrigins(tables);
        Set<Long> outgrown = origins.all();
        long origin = origins.addNew(backups.list());
        DurableFiles.deleteTree(copies);
        SecretFiles.createFolder(copies);
        // A backup that a stuck store has kept beyond its gateway's end must not touch its successor's copy.
        Path copy = copies.resolve(UUID.randomUUID().toString());
        try {
            store.copyTo(tables, copy, copied -> !isBehind(copied, before));
            backups.tidy(backups.store(copy, origin, reach, (other, isOwn) -> ends(other, isOwn, outgrown, reach)));
        } catch (DamagedIndexException e) {
            store.condemn(tables, String.valueOf(e.getMessage()));
            throw e;
        } finally {
            DurableFiles.deleteTree(copy);
        }
    }

    /// Puts the best backup that reaches beyond a height in the store's place, and says whether there was one.
    ///
    /// @param patience how long to wait for a backup store that brings next to nothing
    boolean restore(long beyond, Duration patience) throws IOException, ObjectStoreException, InterruptedException {
        Stored backup = backups.fetchBest(
                draft,
                each -> each.reach() > beyond && tries.getOrDefault(each.origin(), 0) < MOST_TRIES,
                WORTH,
                patience);
        if (backup != null) {
            tries.merge(backup.origin(), 1, Integer::sum);
            store.replaceBy(draft);
        }
        DurableFiles.deleteTree(draft);
        return backup != null;
    }

    /// Adds the parties of this gateway's backups that the store does not descend from. It may have been begun
    /// anew with the backup store out of reach, or be an older folder that was put back. It looks once in each
    /// opening, and gives up a restore that was cut short.
    void takeInStrays() throws IOException, ObjectStoreException {
        DurableFiles.deleteTree(draft);
        Tables tables = store.open();
        if (tables.equals(complete)) return;
        var origins = new BackupOrigins(tables);
        long roomBytes = Files.getFileStore(store.path()).getUsableSpace();
        var tooLarge = new ArrayList<Stored>();
        boolean hasSecrets = backups.fetchEach(
                draft,
                backup -> {
                    if (!backup.isOfThisPlace() || origins.has(backup.origin())) return false;
                    // The gateway stops paying if its disk fills.
                    if (backup.bytes() > roomBytes / 2) tooLarge.add(backup);
                    return !tooLarge.contains(backup);
                },
                (backup, files, isWhole) -> {
                    TableFolder.copyParties(files, tables);
                    if (isWhole) origins.add(backup.origin());
                },
                PATIENCE);
        if (!tooLarge.isEmpty()) throw new IOException("there is no room to fetch the parties of an earlier backup");
        if (hasSecrets) complete = tables;
    }

    private static boolean isBehind(Tables copy, Position before) {
        Position copied = Position.of(CreditRows.VIEW, copy);
        return copied.restarts() <= before.restarts() && copied.height() < before.height();
    }

    private static boolean ends(Stored other, boolean isOfThisProcess, Set<Long> outgrown, long reach) {
        boolean isOutgrown = other.isOfThisPlace() && outgrown.contains(other.origin());
        if (isOutgrown && isOfThisProcess) return true;
        Duration kept = isOutgrown ? SealedBackups.UNUSED_AFTER : KeptBackups.ORPHANS_KEPT;
        return other.reach() <= reach && other.unused().compareTo(kept) > 0;
    }
}
