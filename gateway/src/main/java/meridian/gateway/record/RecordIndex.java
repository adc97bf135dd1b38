package meridian.gateway.record;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.protocol.wire.Reader;

/// The segments of one opening, and the rows that wait for the next. It belongs to the [RowWriter]'s thread.
final class RecordIndex {
    private final RecordTables record;
    /// Replaced and never changed, since searches read it.
    private List<IndexSegment> segments;
    private final List<IndexSegment.Posted> unsealed = new ArrayList<>();

    RecordIndex(RecordTables record) {
        this.record = record;
        var listed = new ArrayList<IndexSegment>();
        record.tables.scanUnder(
                Table.PAYMENT_LOG,
                new byte[] {RecordTables.SEGMENTS},
                (_, segment) -> listed.add(Reader.decode(segment, IndexSegment::read)));
        segments = listed;
    }

    void post(RowKey key, long[] terms) {
        unsealed.add(new IndexSegment.Posted(key, terms));
    }

    /// One more page of the feed will as a rule still fit.
    boolean isFull() {
        return unsealed.size() >= IndexSegment.MOST_ROWS - IndexSegment.MOST_ROWS / 16;
    }

    /// Gives the number of the segment after those that it writes.
    long seal(long firstNumber, TableChanges changes) {
        if (unsealed.isEmpty()) return firstNumber;
        long number = firstNumber;
        unsealed.sort(Comparator.comparing(IndexSegment.Posted::key));
        var all = new ArrayList<>(segments);
        for (int from = 0; from < unsealed.size(); from += IndexSegment.MOST_ROWS) {
            var rows = unsealed.subList(from, Math.min(unsealed.size(), from + IndexSegment.MOST_ROWS));
            all.add(IndexSegment.write(
                    number++, all.isEmpty() ? 0 : all.getLast().reachMs(), rows, record, changes));
        }
        segments = all;
        unsealed.clear();
        return number;
    }

    void forgetBefore(long firstDay, TableChanges changes) {
        var kept = new ArrayList<IndexSegment>();
        for (IndexSegment each : segments) {
            if (each.day() >= firstDay) kept.add(each);
            else changes.delete(Table.PAYMENT_LOG, RecordTables.keyOf(RecordTables.SEGMENTS, each.number()));
        }
        segments = kept;
    }

    List<IndexSegment> segments() {
        return segments;
    }

    List<IndexSegment.Posted> unsealed() {
        return List.copyOf(unsealed);
    }
}
