package meridian.gateway.record;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The terms of up to [#MOST_ROWS] rows, written at once and never changed. It may name a row that has since moved or
/// changed, so whatever it finds is checked.
///
/// Its rows are numbered in the order of their keys. A term's *bucket* has four bytes for each row with that term: more
/// of its hash, and the row's number. The buckets of all segments of a day lie side by side, so one short scan finds a
/// term in all of them. A term that many rows have is a bit set of its own, which its bucket points to.
///
/// @param reachMs the latest time of any row in it or in an earlier segment
record IndexSegment(long number, long firstMs, long lastMs, long reachMs, int rows) implements Writable {
    static final int MOST_ROWS = (1 << 15) - 1;
    private static final int ROW_BITS = 15;
    private static final int REST_BITS = Integer.SIZE - ROW_BITS;
    private static final int BUCKETS = 1 << 10;
    /// In place of a row's number.
    private static final int HAS_BIT_SET = MOST_ROWS;
    private static final int MANY = 512;
    private static final int KEYS_IN_A_CHUNK = 128;
    private static final int BUCKET = 'b';
    private static final int BIT_SET = 'h';
    private static final int KEYS = 'k';

    /// A row as the index takes it.
    record Posted(RowKey key, long[] terms) {}

    /// @param rows sorted by their keys
    static IndexSegment write(long number, long reachMs, List<Posted> rows, RecordTables record, TableChanges changes) {
        long lastMs = rows.getLast().key.timeMs();
        var made =
                new IndexSegment(number, rows.getFirst().key.timeMs(), lastMs, Math.max(reachMs, lastMs), rows.size());
        Table table = record.tableOf(made.day());
        made.writeTerms(rows, table, changes);
        for (int from = 0; from < rows.size(); from += KEYS_IN_A_CHUNK) {
            List<Posted> chunk = rows.subList(from, Math.min(rows.size(), from + KEYS_IN_A_CHUNK));
            var keys = new Writer(chunk.size() * RowKey.BYTES);
            chunk.forEach(row -> keys.put(row.key));
            changes.put(table, made.partKey(KEYS, from / KEYS_IN_A_CHUNK), keys.finish());
        }
        changes.put(Table.PAYMENT_LOG, RecordTables.keyOf(RecordTables.SEGMENTS, number), made.encoded());
        return made;
    }

    private void writeTerms(List<Posted> posted, Table table, TableChanges changes) {
        var ends = new int[BUCKETS + 1];
        for (Posted row : posted) {
            for (long term : row.terms) ends[bucketOf(term) + 1]++;
        }
        for (int bucket = 0; bucket < BUCKETS; bucket++) ends[bucket + 1] += ends[bucket];
        var postings = new int[ends[BUCKETS]];
        for (int row = 0; row < posted.size(); row++) {
            for (long term : posted.get(row).terms) postings[ends[bucketOf(term)]++] = restOf(term) << ROW_BITS | row;
        }
        for (int bucket = 0, from = 0; bucket < BUCKETS; from = ends[bucket++]) {
            if (from < ends[bucket]) writeBucket(bucket, postings, from, ends[bucket], table, changes);
        }
    }

    private void writeBucket(int bucket, int[] postings, int from, int to, Table table, TableChanges changes) {
        if (to - from > MANY) Arrays.sort(postings, from, to);
        var out = ByteBuffer.allocate((to - from) * Integer.BYTES);
        for (int first = from, end; first < to; first = end) {
            int rest = postings[first] >>> ROW_BITS;
            end = first + 1;
            while (end < to && postings[end] >>> ROW_BITS == rest) end++;
            if (end - first <= MANY) {
                for (int i = first; i < end; i++) out.putInt(postings[i]);
                continue;
            }
            var all = new BitSet(rows);
            for (int i = first; i < end; i++) all.set(postings[i] & MOST_ROWS);
            changes.put(table, partKey(BIT_SET, bucket << REST_BITS | rest), all.toByteArray());
            out.putInt(rest << ROW_BITS | HAS_BIT_SET);
        }
        changes.put(table, bucketKey(bucket, number), Arrays.copyOf(out.array(), out.position()));
    }

    long day() {
        return lastMs / RowKey.DAY_MS;
    }

    /// The rows that may have a term, by the number of their segment. Pass each to [#resolve].
    static Map<Long, BitSet> find(long term, long day, long firstNumber, long lastNumber, Tables tables) {
        var found = new HashMap<Long, BitSet>();
        byte[] last = bucketKey(bucketOf(term), lastNumber);
        tables.scan(Table.ofPayments(day), bucketKey(bucketOf(term), firstNumber), (key, bucket) -> {
            if (Arrays.compareUnsigned(key, last) > 0) return false;
            long number = ByteBuffer.wrap(key).getLong(1 + Short.BYTES);
            for (var postings = ByteBuffer.wrap(bucket); postings.hasRemaining(); ) {
                int posting = postings.getInt();
                if (posting >>> ROW_BITS == restOf(term))
                    found.computeIfAbsent(number, _ -> new BitSet()).set(posting & MOST_ROWS);
            }
            return true;
        });
        return found;
    }

    BitSet resolve(long term, BitSet found, Tables tables) {
        if (!found.get(HAS_BIT_SET)) return found;
        byte[] all = tables.get(Table.ofPayments(day()), partKey(BIT_SET, bucketOf(term) << REST_BITS | restOf(term)));
        return all == null ? new BitSet() : BitSet.valueOf(all);
    }

    /// Shows the keys of these rows, the last first.
    void walkKeys(BitSet numbers, Tables tables, Predicate<RowKey> wantsMore) {
        byte[] keys = null;
        int chunk = -1;
        for (int row = numbers.previousSetBit(rows - 1); row >= 0; row = numbers.previousSetBit(row - 1)) {
            if (row / KEYS_IN_A_CHUNK != chunk) {
                chunk = row / KEYS_IN_A_CHUNK;
                keys = tables.get(Table.ofPayments(day()), partKey(KEYS, chunk));
            }
            if (keys == null) return;
            var key = ByteBuffer.wrap(keys, row % KEYS_IN_A_CHUNK * RowKey.BYTES, RowKey.BYTES);
            if (!wantsMore.test(RowKey.read(new Reader(key)))) return;
        }
    }

    static IndexSegment read(Reader in) {
        return new IndexSegment(in.u64(), in.u64(), in.u64(), in.u64(), in.u32());
    }

    @Override
    public void write(Writer out) {
        out.u64(number).u64(firstMs).u64(lastMs).u64(reachMs).u32(rows);
    }

    private byte[] partKey(int kind, int part) {
        return new Writer(13).u8(kind).u64(number).u32(part).finish();
    }

    private static byte[] bucketKey(int bucket, long number) {
        return new Writer(11).u8(BUCKET).u16(bucket).u64(number).finish();
    }

    private static int bucketOf(long term) {
        return (int) (term >>> REST_BITS) & (BUCKETS - 1);
    }

    private static int restOf(long term) {
        return (int) term & ((1 << REST_BITS) - 1);
    }
}
