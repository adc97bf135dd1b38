package meridian.gateway.record;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// One search. It runs on its caller's thread, and keeps the newest rows that fit.
final class RecordSearch {
    /// Whose buckets are read in one scan. The first scan is short, since most searches end there.
    private static final int FIRST_SEGMENTS = 16;
    private static final int MOST_SEGMENTS = 1024;
    private static final long MOST_BYTES = 4 << 20;

    /// Of the rows that have ended since a search's first page.
    private static final int MOST_ENDED_SINCE = 20_000;

    /// What the writer had in memory at one moment.
    ///
    /// @param heldTerms those of the held rows' texts by position, where it had them
    record Snapshot(
            RecordTables record,
            List<IndexSegment> segments,
            List<IndexSegment.Posted> unsealed,
            List<RecordRow> held,
            List<long @Nullable []> heldTerms) {}

    /// @param next null if there are no more
    /// @param isWhole false if so many rows have ended since the first page that some may be missing
    record Found(List<RecordedPayment> payments, @Nullable String next, boolean isWhole) {}

    private final Snapshot snapshot;
    private final RecordTables record;
    private final PaymentQuery query;
    private final long[] sought;
    /// One more than is asked for, to tell whether there is another page.
    private final NavigableMap<RowKey, RecordRow> best = new TreeMap<>();
    /// A row that ends during the search may be found as it was and as it is.
    private final Set<RowSubject.Name> foundOpen = new HashSet<>();

    RecordSearch(Snapshot snapshot, PaymentQuery query) {
        this.snapshot = snapshot;
        this.query = query;
        record = snapshot.record;
        sought = query.terms();
    }

    /// @param now counts only for a first page
    Found run(SearchStart now) {
        gather();
        SearchStart start = requireNonNullElse(query.start(), now);
        return page(start, addThoseEndedSince(start));
    }

    /// Says whether it has seen them all.
    private boolean addThoseEndedSince(SearchStart start) {
        PaymentQuery since = query.sinceTheStart(MOST_ENDED_SINCE);
        if (since == null) return true;
        var ended = new RecordSearch(snapshot, since);
        ended.gather();
        ended.best.forEach((key, row) -> {
            RowKey was = start.isBeforeTheEndOf(key) && key.compareTo(query.below()) >= 0 ? row.keyWhileOpen() : null;
            if (was != null && isWanted(was)) keep(was, row);
        });
        return ended.best.size() <= MOST_ENDED_SINCE;
    }

    private void gather() {
        for (int i = snapshot.held.size() - 1; i >= 0; i--) {
            RecordRow row = snapshot.held.get(i);
            consider(requireNonNull(row.key()), row, snapshot.heldTerms.get(i));
        }
        if (query.readsOpenRows()) {
            record.walk(query.below().in(RowKey.Stage.OPEN), false, stored -> {
                consider(stored.key(), stored.row(), null);
                return !isTooOld(stored.key());
            });
        } else {
            for (IndexSegment.Posted row : snapshot.unsealed.reversed()) {
                if (SearchTerms.hasAll(row.terms(), sought)) look(row.key());
            }
            searchSegments();
        }
    }

    static long[] termsOf(List<RecordFact.Text> texts) {
        var terms = new SearchTerms();
        texts.forEach(text -> terms.text(text.fields()));
        return terms.toArray();
    }

    private void searchSegments() {
        var window = new ArrayList<IndexSegment>();
        int most = FIRST_SEGMENTS;
        for (IndexSegment segment : snapshot.segments.reversed()) {
            if (isTooOld(segment.reachMs())) break;
            if (segment.firstMs() > query.below().timeMs() || isTooOld(segment.lastMs())) continue;
            if (!window.isEmpty() && (window.size() == most || window.getFirst().day() != segment.day())) {
                search(window);
                window.clear();
                most = Math.min(MOST_SEGMENTS, 4 * most);
            }
            window.add(segment);
        }
        if (!window.isEmpty()) search(window);
    }

    /// @param window segments of one day, the last first
    private void search(List<IndexSegment> window) {
        IndexSegment last = window.getFirst();
        var byTerm = new ArrayList<Map<Long, BitSet>>();
        for (long term : sought) {
            byTerm.add(IndexSegment.find(term, last.day(), window.getLast().number(), last.number(), record.tables));
            if (byTerm.getLast().isEmpty()) return;
        }
        for (IndexSegment segment : window) {
            if (isTooOld(segment.lastMs()) || !byTerm.stream().allMatch(each -> each.containsKey(segment.number())))
                continue;
            var rows = new BitSet();
            rows.set(0, segment.rows());
            for (int i = 0; i < sought.length && !rows.isEmpty(); i++)
                rows.and(
                        segment.resolve(sought[i], requireNonNull(byTerm.get(i).get(segment.number())), record.tables));
            segment.walkKeys(rows, record.tables, key -> {
                look(key);
                return !isTooOld(key);
            });
        }
    }

    private void look(RowKey key) {
        RecordRow row = isWanted(key) ? record.rowAt(key) : null;
        if (row != null) consider(key, row, null);
    }

    private void consider(RowKey key, RecordRow row, long @Nullable [] textTerms) {
        if (!isWanted(key) || foundOpen.contains(row.subject().name())) return;
        SearchTerms terms = new SearchTerms().row(row);
        if (!SearchTerms.hasAll(terms.toArray(), sought)) {
            terms.all(textTerms == null ? termsOf(record.textsOf(row, false)) : textTerms);
            if (!SearchTerms.hasAll(terms.toArray(), sought)) return;
        }
        if (row.isOpen()) foundOpen.add(row.subject().name());
        keep(key, row);
    }

    private void keep(RowKey key, RecordRow row) {
        best.put(key, row);
        if (best.size() > query.limit() + 1) best.pollFirstEntry();
    }

    private boolean isWanted(RowKey key) {
        return key.compareTo(query.below()) < 0 && !isTooOld(key) && !best.containsKey(key);
    }

    private boolean isTooOld(RowKey key) {
        return key.timeMs() < query.fromMs() || (best.size() > query.limit() && key.compareTo(best.firstKey()) < 0);
    }

    private boolean isTooOld(long timeMs) {
        return timeMs < query.fromMs()
                || (best.size() > query.limit() && timeMs < best.firstKey().timeMs());
    }

    private Found page(SearchStart start, boolean isWhole) {
        var payments = new ArrayList<RecordedPayment>();
        long bytes = 0;
        RowKey last = null;
        while (!best.isEmpty() && payments.size() < query.limit() && bytes < MOST_BYTES) {
            var newest = best.pollLastEntry();
            last = newest.getKey();
            payments.add(RecordedPayment.of(newest.getValue(), record.textsOf(newest.getValue(), query.withXml())));
            bytes += payments.getLast().bytes();
        }
        return new Found(
                payments, best.isEmpty() || last == null ? null : PaymentQuery.pageAfter(last, start), isWhole);
    }
}
