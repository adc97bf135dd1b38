package meridian.gateway.queue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.gateway.letter.Ticket;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The view of a bank's queued payments that have not ended, by name and by [rank][QueueEntry#rank]. The mirror's loop
/// adds to it and the queue's deletes, so each has a count of its own.
record OpenRows(Tables tables) {
    /// Comes before every rank.
    static final byte[] START = {};

    private static final int BY_NAME = 'n';
    private static final int BY_RANK = 'r';
    private static final byte[] ADDED = {'a'};
    private static final byte[] ENDED = {'e'};
    private static final byte[] RESTARTS = {'c'};
    private static final byte[] NO_ENTRY = {};

    /// Comes before every rank of a lane.
    static byte[] startOf(int lane) {
        return new Writer(Integer.BYTES).u32(lane).finish();
    }

    /// The least key beyond this rank.
    static byte[] after(byte[] rank) {
        return Arrays.copyOf(rank, rank.length + 1);
    }

    long depth() {
        long ended = number(ENDED);
        return Math.max(0, number(ADDED) - ended);
    }

    /// Of two with one name the first stays. Returns those that are new.
    List<QueueEntry> add(List<QueueEntry> entries, TableChanges changes) {
        var added = new ArrayList<QueueEntry>(entries.size());
        var names = new HashSet<QueueTerms.Name>();
        var lanes = new HashSet<Integer>();
        for (QueueEntry entry : entries) {
            QueueTerms terms = entry.terms();
            if (!names.add(terms.name()) || find(terms.name()) != null) continue;
            added.add(entry);
            byte[] row = entry.encoded();
            changes.put(Table.QUEUE, keyOf(terms.name()), row).put(Table.QUEUE, keyOf(entry.rank()), row);
            // A scan stops here, and does not wade through the deleted rows of the next lane.
            if (lanes.add(terms.lane())) changes.put(Table.QUEUE, endOf(terms.lane()), NO_ENTRY);
        }
        put(ADDED, number(ADDED) + added.size(), changes);
        return added;
    }

    void end(Collection<QueueTerms.Name> names) {
        var changes = new TableChanges();
        long ended = number(ENDED);
        for (QueueTerms.Name name : names) {
            QueueEntry entry = find(name);
            if (entry == null) continue;
            changes.delete(Table.QUEUE, keyOf(name)).delete(Table.QUEUE, keyOf(entry.rank()));
            ended++;
        }
        put(ENDED, ended, changes);
        tables.write(changes);
    }

    @Nullable
    QueueEntry find(QueueTerms.Name name) {
        byte[] row = tables.get(Table.QUEUE, keyOf(name));
        return row == null ? null : Reader.decode(row, QueueEntry::read);
    }

    List<QueueEntry> under(UUID id, int most) {
        var found = new ArrayList<QueueEntry>();
        byte[] prefix = Ticket.writeId(new Writer().u8(BY_NAME), id).toBytes();
        tables.scanUnder(
                Table.QUEUE,
                prefix,
                (_, row) -> found.add(Reader.decode(row, QueueEntry::read)) && found.size() < most);
        return found;
    }

    /// In their order from a rank on, for as long as they are `wanted`.
    ///
    /// @param endsWithLane otherwise it goes on with the next
    List<QueueEntry> from(byte[] rank, int most, boolean endsWithLane, Predicate<QueueEntry> wanted) {
        var found = new ArrayList<QueueEntry>();
        tables.scan(Table.QUEUE, keyOf(rank), (key, row) -> {
            if (key[0] != BY_RANK) return false;
            if (row.length == 0) return !endsWithLane;
            QueueEntry entry = Reader.decode(row, QueueEntry::read);
            return wanted.test(entry) && found.add(entry) && found.size() < most;
        });
        return found;
    }

    /// The first of each lane.
    List<QueueEntry> heads() {
        var heads = new ArrayList<QueueEntry>();
        byte[] next = START;
        while (heads.addAll(from(next, 1, false, _ -> true)))
            next = startOf(heads.getLast().terms().lane() + 1);
        return heads;
    }

    /// Under how many restart ceremonies its rows have ended.
    int restarts() {
        return (int) number(RESTARTS);
    }

    void noteRestarts(int restarts) {
        var changes = new TableChanges();
        put(RESTARTS, restarts, changes);
        tables.write(changes);
    }

    private long number(byte[] key) {
        byte[] row = tables.get(Table.QUEUE, key);
        return row == null ? 0 : new Reader(row).u64();
    }

    private static void put(byte[] key, long number, TableChanges changes) {
        changes.put(Table.QUEUE, key, new Writer(Long.BYTES).u64(number).finish());
    }

    private static byte[] keyOf(QueueTerms.Name name) {
        return new Writer(64).u8(BY_NAME).put(name).toBytes();
    }

    private static byte[] keyOf(byte[] rank) {
        return new Writer(1 + rank.length).u8(BY_RANK).raw(rank).finish();
    }

    private static byte[] endOf(int lane) {
        return keyOf(new Writer().u32(lane).u8(0xFF).toBytes());
    }
}
