package meridian.gateway.record;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import meridian.client.UnavailableException;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// Joins facts and the feed into rows, for one opening of the store and one lineage. It belongs to one thread.
///
/// Rows are written at each [#commit], but their terms only when a segment is sealed, and the checkpoint with them. So
/// after a crash it takes all since then again, which changes no row that it had. A new text waits in memory for its
/// outcome, so that most rows are written once.
final class RowWriter {
    private static final long HELD_MS = 10_000;
    private static final int MOST_HELD = 20_000;
    private static final long SEALING_MS = 60_000;
    private static final long NEVER = Long.MIN_VALUE;
    private static final int ROWS_AT_ONCE = 4096;

    /// @param height the next of the feed, or 0 if it has yet to find where to begin
    /// @param arrival the next batch of facts
    /// @param firstDay of any row that is kept
    private record Checkpoint(long height, int restarts, long arrival, long segment, long firstDay)
            implements Writable {
        static final byte[] KEY = {RecordTables.CHECKPOINT};

        static Checkpoint read(Reader in) {
            return new Checkpoint(in.u64(), in.u32(), in.u64(), in.u64(), in.u64());
        }

        @Override
        public void write(Writer out) {
            out.u64(height).u32(restarts).u64(arrival).u64(segment).u64(firstDay);
        }
    }

    /// A row that is at hand.
    private static final class Draft {
        RecordRow row;
        /// Null unless the store has it.
        @Nullable
        RowKey stored;
        /// Null until they have been read.
        long @Nullable [] textTerms;
        long arrival;
        long sinceMs;

        Draft(RecordRow row, @Nullable RowKey stored) {
            this.row = row;
            this.stored = stored;
            textTerms = row.texts().isEmpty() ? SearchTerms.NONE : null;
        }
    }

    final RecordTables record;
    private final RecordIndex index;
    private final Rewinds rewinds;
    private final Consumer<RowSubject> textCame;
    private final SequencedMap<RowSubject.Name, Draft> held = new LinkedHashMap<>();
    /// Since the last commit.
    private final Map<RowSubject.Name, Draft> written = new HashMap<>();
    private TableChanges changes = new TableChanges();
    private Checkpoint saved;
    private long height;
    private int restarts;
    private long arrival;
    private long firstDay;
    private long today;
    private long sealedMs = NEVER;
    private boolean hasOldNews = true;

    /// It first drops what restart ceremonies may have voided.
    ///
    /// @param textCame has a credit told again
    RowWriter(RecordTables record, Rewinds rewinds, Consumer<RowSubject> textCame, long nowMs, long lifeDays) {
        this.record = record;
        this.rewinds = rewinds;
        this.textCame = textCame;
        index = new RecordIndex(record);
        byte[] stored = record.tables.get(Table.PAYMENT_LOG, Checkpoint.KEY);
        saved = stored == null
                ? new Checkpoint(0, rewinds.restarts(), 0, 0, 0)
                : Reader.decode(stored, Checkpoint::read);
        if (saved.restarts > rewinds.restarts())
            throw new UnavailableException("the gateway has yet to learn of a restart ceremony");
        height = saved.height;
        restarts = saved.restarts;
        arrival = saved.arrival;
        firstDay = saved.firstDay;
        record.beginNamesIfDue(nowMs / RowKey.DAY_MS, firstDay);
        trim(nowMs, lifeDays);
        if (restarts < rewinds.restarts()) rewind(rewinds.firstReplacedSince(restarts));
    }

    long nextHeight() {
        return height;
    }

    long nextArrival() {
        return arrival;
    }

    long firstMs() {
        return firstDay * RowKey.DAY_MS;
    }

    void take(FactArrivals.Batch batch, long nowMs) {
        for (FactShelf.Shelved each : batch.facts()) {
            RecordFact fact = RecordFact.read(new Reader(each.fact()), false);
            Draft draft = draftOf(fact.subject());
            take(fact, each.place(), draft);
            List<RecordRow.TextAt> texts = draft.row.texts();
            boolean isYoung = !texts.isEmpty() && texts.getFirst().timeMs() >= firstMs();
            if (draft.row.isOpen() && draft.stored == null && isYoung) hold(draft, nowMs);
            else write(draft);
        }
        arrival = batch.number() + 1;
    }

    private void take(RecordFact fact, Bytes place, Draft draft) {
        RowSubject.Name name = fact.subject().name();
        switch (fact) {
            case RecordFact.Text text -> {
                draft.textTerms = draft.row.texts().isEmpty()
                        ? new SearchTerms().text(text.fields()).toArray()
                        : null;
                boolean isOwed = draft.row.lacksText() && draft.row.owedMs() > 0;
                draft.row = draft.row.with(text, place, firstMs());
                if (isOwed && draft.row.isPaidOtherwise()) textCame.accept(fact.subject());
            }
            case RecordFact.Judged verdict -> {
                boolean wasPlain = !draft.row.isPaidOtherwise();
                draft.row = draft.row.with(draft.row.accepted().with(verdict));
                if (wasPlain && draft.row.isPaidOtherwise()) textCame.accept(fact.subject());
            }
            case RecordFact.Rejection rejection -> {
                record.put(new RecordTables.News(rejection.number(), rejection.timeMs(), name, true), changes);
                if (!rejection.isVoidIn(rewinds)) draft.row = draft.row.with(rejection);
            }
            case RecordFact.TextOwed owed -> draft.row = draft.row.owingTextSince(owed.timeMs());
            case RecordFact.TextCame came -> {
                record.put(new RecordTables.News(came.number(), came.timeMs(), name, false), changes);
                if (!draft.row.texts().isEmpty() && !draft.row.isPaidOtherwise())
                    draft.row = draft.row.owingTextSince(0);
            }
        }
    }

    /// The next page of the feed.
    void take(List<FeedEntry> entries, long throughHeight) {
        for (FeedEntry entry : entries) {
            if (!isOfPayment(entry)) continue;
            RowSubject subject = RowSubject.of(entry);
            Draft draft = draftOf(subject);
            // An entry that is too old to keep still ends a row that has been kept open.
            if (entry.timeMs() < firstMs() && (draft.stored == null || !draft.row.isOpen())) continue;
            RecordRow.Paid earlier = draft.row.paid();
            boolean isRepeat =
                    earlier != null && (earlier.height() != entry.height() || earlier.index() != entry.index());
            if (isRepeat) draft = new Draft(RecordRow.about(subject), null);
            draft.row = draft.row.with(subject, RecordRow.Paid.of(entry, isRepeat));
            write(draft);
        }
        height = throughHeight + 1;
    }

    static boolean isOfPayment(FeedEntry entry) {
        return entry.event() == FeedEntry.Event.TRANSFER || entry.event() == FeedEntry.Event.HOLD_POSTED;
    }

    /// Says whether it has written anything.
    ///
    /// @param nowMs by a clock that never steps
    boolean commit(long nowMs) {
        while (!held.isEmpty()) {
            Draft first = held.firstEntry().getValue();
            if (held.size() <= MOST_HELD && nowMs - first.sinceMs < HELD_MS) break;
            write(first);
        }
        if (hasOldNews) hasOldNews = !record.forgetNewsBefore(firstMs(), ROWS_AT_ONCE, changes);
        if (sealedMs == NEVER) sealedMs = nowMs;
        if (index.isFull() || nowMs - sealedMs >= SEALING_MS) {
            sealedMs = nowMs;
            seal();
        }
        boolean hasChanges = !changes.rows().isEmpty();
        flush();
        return hasChanges;
    }

    /// Drops the days that are over. Their rows that may still be paid or rejected are dated today instead.
    void trim(long nowMs, long lifeDays) {
        today = nowMs / RowKey.DAY_MS;
        if (today - lifeDays <= firstDay) return;
        firstDay = today - lifeDays;
        hasOldNews = true;
        record.beginNamesIfDue(today, firstDay);
        record.walk(RowKey.before(RowKey.Stage.OPEN, 0), true, stored -> {
            if (stored.key().day() >= firstDay) return false;
            if (mayStillEnd(stored.row())) writeInTurn(new Draft(stored.row(), stored.key()));
            return true;
        });
        seal();
        index.forgetBefore(firstDay, changes);
        flush();
        record.dropBefore(firstDay);
    }

    /// Call it right after a commit. Any thread may search it.
    RecordSearch.Snapshot snapshot() {
        var open = new ArrayList<RecordRow>(held.size());
        var terms = new ArrayList<long @Nullable []>(held.size());
        for (Draft each : held.values()) {
            open.add(each.row);
            terms.add(each.textTerms);
        }
        return new RecordSearch.Snapshot(record, index.segments(), index.unsealed(), open, terms);
    }

    @Nullable
    RecordRow heldRow(RowSubject.Name name) {
        Draft draft = held.get(name);
        return draft == null ? null : draft.row;
    }

    private Draft draftOf(RowSubject subject) {
        RowSubject.Name name = subject.name();
        Draft draft = held.get(name);
        if (draft == null) draft = written.get(name);
        if (draft != null) return draft;
        RecordTables.Stored stored = record.rowNamed(name);
        return stored == null ? new Draft(RecordRow.about(subject), null) : new Draft(stored.row(), stored.key());
    }

    private void hold(Draft draft, long nowMs) {
        if (held.putIfAbsent(draft.row.subject().name(), draft) != null) return;
        draft.arrival = arrival;
        draft.sinceMs = nowMs;
    }

    /// Whether it is open, and its deadline is not older than the rows that are kept.
    private boolean mayStillEnd(RecordRow row) {
        return row.isOpen() && record.textsOf(row, false).stream().anyMatch(text -> text.deadlineMs() >= firstMs());
    }

    /// For a walk through many rows.
    private void writeInTurn(Draft draft) {
        write(draft);
        if (index.isFull()) seal();
        if (changes.rows().size() >= ROWS_AT_ONCE) flush();
    }

    private void write(Draft draft) {
        RowKey first = draft.row.key();
        // An old text alone does not show that its row is open, since its end may be just as old.
        if (first != null && first.day() < firstDay && draft.stored != null && mayStillEnd(draft.row))
            draft.row = draft.row.datedAt(Math.max(today, firstDay) * RowKey.DAY_MS);
        RecordRow row = draft.row;
        RowSubject.Name name = row.subject().name();
        RowKey key = row.key();
        if (key != null && key.day() < firstDay) key = null;
        if (row.paid() == null || !row.paid().isRepeat()) {
            held.remove(name);
            written.put(name, draft);
            if (key != null && !key.equals(draft.stored)) record.name(name, key, changes);
        }
        if (draft.stored != null && !draft.stored.equals(key)) record.delete(draft.stored, changes);
        draft.stored = key;
        if (key == null) return;
        record.put(key, row, changes);
        if (draft.textTerms == null) draft.textTerms = RecordSearch.termsOf(record.textsOf(row, false));
        index.post(key, new SearchTerms().all(draft.textTerms).row(row).toArray());
        if (row.owedMs() > 0 && row.paid() != null && !row.texts().isEmpty() && !row.isPaidOtherwise())
            textCame.accept(row.subject());
    }

    private void rewind(long fromHeight) {
        height = Math.min(height, fromHeight);
        Predicate<RecordTables.Stored> rewinding = stored -> {
            RecordRow left = stored.row().rewound(fromHeight, rewinds);
            if (left.equals(stored.row())) return true;
            if (left.key() == null) record.delete(stored.key(), changes);
            else writeInTurn(new Draft(left, stored.key()));
            return true;
        };
        record.walk(
                RowKey.before(RowKey.Stage.PAID, Long.MAX_VALUE),
                false,
                stored -> stored.key().major() >= fromHeight && rewinding.test(stored));
        flush();
        record.walk(RowKey.before(RowKey.Stage.REJECTED, 0), true, rewinding);
        restarts = rewinds.restarts();
        seal();
        flush();
    }

    private void seal() {
        long firstUnwritten = held.isEmpty() ? arrival : held.firstEntry().getValue().arrival;
        FactArrivals.forget(saved.arrival, firstUnwritten, changes);
        saved = new Checkpoint(height, restarts, firstUnwritten, index.seal(saved.segment, changes), firstDay);
        changes.put(Table.PAYMENT_LOG, Checkpoint.KEY, saved.encoded());
    }

    private void flush() {
        record.tables.write(changes);
        changes = new TableChanges();
        written.clear();
    }
}
