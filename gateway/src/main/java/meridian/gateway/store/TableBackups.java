package meridian.gateway.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.store.SealedBackups;
import meridian.client.store.SealedBackups.Stored;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.TableFolder;
import meridian.client.table.Tables;
import meridian.client.view.FeedReader.Position;
import meridian.protocol.port.ObjectStoreException;
import meridian.protocol.wire.Writer;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;

/// Backs up a store that has credits, with its other views and the parties of offers, and restores it. One thread backs
/// up, and another restores.
final class TableBackups {

    /// Of a random number that stays with the store through restores. A store that was begun anew has another, and may
    /// lack parties, so its backups replace none of the old one's.
    private static final byte[] ORIGIN = "origin".getBytes(US_ASCII);

    /// Damage that shows after a restore may be the disk's or the backup's.
    private static final int MOST_TRIES = 2;

    /// Only its own backup is sure to have its parties, so a gateway takes that unless it would read for long after it.
    private static final Comparator<Stored> WORTH = Comparator.<Stored, Boolean>comparing(
                    backup -> backup.isOfThisPlace() && backup.unused().compareTo(Duration.ofDays(1)) < 0)
            .thenComparingLong(Stored::reach);

    private final SealedBackups backups;
    private final TableFolder store;
    private final Path copies;
    private final Path draft;

    /// By origin and reach, since a backup may have several names.
    private final Map<List<Long>, Integer> tries = new HashMap<>();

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
        long origin = originOf(tables);
        DurableFiles.deleteTree(copies);
        SecretFiles.createFolder(copies);
        // A backup that a stuck store has kept beyond its gateway's end must not touch its successor's copy.
        Path copy = copies.resolve(UUID.randomUUID().toString());
        try {
            store.copyTo(tables, copy, copied -> !isBehind(copied, before));
            backups.tidy(backups.store(copy, origin, reach, (other, isOwn) -> ends(other, isOwn, origin, reach)));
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
                each -> each.reach() > beyond && tries.getOrDefault(keyOf(each), 0) < MOST_TRIES,
                WORTH,
                patience);
        if (backup != null) {
            tries.merge(keyOf(backup), 1, Integer::sum);
            store.replaceBy(draft);
        }
        DurableFiles.deleteTree(draft);
        return backup != null;
    }

    void takeInStrays() throws IOException, ObjectStoreException {}

    /// Gives up a restore that was cut short, and is no longer needed.
    void forgetRestore() throws IOException {
        DurableFiles.deleteTree(draft);
    }

    private static boolean isBehind(Tables copy, Position before) {
        Position copied = Position.of(CreditRows.VIEW, copy);
        return copied.restarts() <= before.restarts() && copied.height() < before.height();
    }

    private static boolean ends(Stored other, boolean isOfThisProcess, long origin, long reach) {
        boolean isOutgrown = other.isOfThisPlace() && other.origin() == origin;
        if (isOutgrown && isOfThisProcess) return true;
        Duration kept = isOutgrown ? SealedBackups.UNUSED_AFTER : KeptBackups.ORPHANS_KEPT;
        return other.reach() <= reach && other.unused().compareTo(kept) > 0;
    }

    private static List<Long> keyOf(Stored backup) {
        return List.of(backup.origin(), backup.reach());
    }

    private static long originOf(Tables tables) {
        byte[] stored = tables.get(Table.POSITIONS, ORIGIN);
        if (stored != null) return ByteBuffer.wrap(stored).getLong();
        long origin = new SecureRandom().nextLong();
        tables.write(new TableChanges()
                .put(Table.POSITIONS, ORIGIN, new Writer().i64(origin).toBytes()));
        return origin;
    }
}
