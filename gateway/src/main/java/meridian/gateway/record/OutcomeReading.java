package meridian.gateway.record;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import meridian.client.UnavailableException;
import meridian.gateway.json.Invalid;
import org.jspecify.annotations.Nullable;

/// Reads one [OutcomePage] on its caller's thread. What is paid comes in the order of the feed, which is the same at
/// every gateway. Any other outcome comes when this gateway has it, and the cursor lists those by their numbers.
final class OutcomeReading {
    /// Asks for what ends from now on.
    static final String NOW = "now";

    /// For a message or a verdict that is on its way from a twin or another bank.
    private static final long TEXT_PATIENCE_MS = 2_000;
    private static final long MOST_BYTES = 4 << 20;
    private static final int MOST_PASSED = 20_000;

    /// What the writer had done before the reading began.
    ///
    /// @param firstMs of any row that is kept
    /// @param height through which it has the feed
    /// @param feedMs the same in ledger time
    /// @param hasAllFacts whether it has taken all that the twins and the backups had when the shelf was opened
    record Reach(long firstMs, long height, long feedMs, boolean hasCaughtUp, boolean hasAllFacts) {}

    private final RecordTables record;
    private final Rewinds rewinds;
    private final Reach reach;
    private final long owner;
    private final long nowMs;
    private final List<RecordedPayment> outcomes = new ArrayList<>();
    private final List<RowSubject> awaitingTexts = new ArrayList<>();
    private long bytes;
    private int passed;
    private RowKey paid = RowKey.before(RowKey.Stage.PAID, 0);
    private boolean hasAllPaid = true;

    OutcomeReading(RecordTables record, Rewinds rewinds, Reach reach, long owner, long nowMs) {
        this.record = record;
        this.rewinds = rewinds;
        this.reach = reach;
        this.owner = owner;
        this.nowMs = nowMs;
    }

    /// @param text a cursor, or [#NOW], or null for the oldest that is kept
    /// @throws Invalid if it is no cursor of this bank, or outcomes after it have been dropped
    OutcomePage after(@Nullable String text, int limit) {
        if (NOW.equals(text)) return page(0, atTheEnd());
        OutcomeCursor cursor = text == null ? atTheBeginning() : parse(text);
        if (cursor.restarts() > rewinds.restarts()) throw behindACeremony();
        if (cursor.throughMs() < reach.firstMs)
            throw new Invalid(
                    410,
                    "cursor_expired",
                    "outcomes after this cursor may be older than record_days; take them from the feed, and begin anew");
        if (cursor.restarts() < rewinds.restarts()) return afterCeremony(cursor);
        // It would pass over the news of a credit that the reader has had from a twin, and that is not here yet.
        if (reach.height < cursor.paid().major()) return page(0, cursor);
        paid = cursor.paid();
        cursor.told().unfold(this::lastOfEachProcess);
        boolean hasAllNews = readNews(cursor.told(), Math.ceilDiv(limit, 2));
        readPaid(limit);
        if (!hasAllNews && outcomes.size() < limit) hasAllNews = readNews(cursor.told(), limit);
        cursor.told().fold(this::lastOfEachProcess, reach.firstMs);
        long throughMs = Math.max(cursor.throughMs(), !hasAllNews ? 0 : hasAllPaid ? reach.feedMs : paid.timeMs());
        return page(0, new OutcomeCursor(owner, cursor.restarts(), throughMs, paid, cursor.told()));
    }

    private static UnavailableException behindACeremony() {
        return new UnavailableException("the gateway has yet to learn of a restart ceremony");
    }

    private OutcomePage page(long voidFromHeight, OutcomeCursor next) {
        return new OutcomePage(outcomes, voidFromHeight, OpaqueText.of(next), awaitingTexts);
    }

    private OutcomeCursor parse(String text) {
        try {
            OutcomeCursor cursor = OpaqueText.read(text, OutcomeCursor::read);
            if (cursor.owner() == owner) return cursor;
            throw new Invalid("invalid_cursor", "this cursor is of another bank or ledger");
        } catch (IllegalArgumentException e) {
            throw new Invalid("invalid_cursor", "'cursor' is wrong: " + e.getMessage());
        }
    }

    private OutcomeCursor atTheBeginning() {
        return new OutcomeCursor(owner, rewinds.restarts(), reach.firstMs, paid, new ToldNumbers());
    }

    private OutcomeCursor atTheEnd() {
        if (!reach.hasCaughtUp) throw new UnavailableException("the record is still reading the feed");
        var told = new ToldNumbers();
        List<NewsNumber> lasts = lastOfEachProcess();
        lasts.forEach(told::addThrough);
        told.fold(() -> lasts, reach.firstMs);
        moveBelow(RowKey.before(RowKey.Stage.PAID, Long.MAX_VALUE), Long.MAX_VALUE);
        return new OutcomeCursor(owner, rewinds.restarts(), Math.max(reach.firstMs, reach.feedMs), paid, told);
    }

    private List<NewsNumber> lastOfEachProcess() {
        var lasts = new ArrayList<NewsNumber>();
        for (NewsNumber last = record.lastNewsUpTo(NewsNumber.GREATEST); last != null; ) {
            lasts.add(last);
            last = record.lastNewsUpTo(new NewsNumber(last.origin() - 1, Long.MAX_VALUE));
        }
        return lasts.reversed();
    }

    /// The page is empty until the record has all below what was replaced. A rejection that still holds is noted anew,
    /// under a new number.
    private OutcomePage afterCeremony(OutcomeCursor cursor) {
        long fromHeight = rewinds.firstReplacedSince(cursor.restarts());
        if (cursor.paid().major() < fromHeight) paid = cursor.paid();
        else if (reach.height + 1 >= fromHeight) moveBelow(cursor.paid(), fromHeight);
        else return page(0, cursor);
        return page(fromHeight, new OutcomeCursor(owner, rewinds.restarts(), cursor.throughMs(), paid, cursor.told()));
    }

    /// To the last paid row below both.
    private void moveBelow(RowKey key, long height) {
        record.walk(key, false, stored -> {
            if (stored.key().major() < height) paid = stored.key();
            return stored.key().major() >= height;
        });
    }

    /// Says whether it has reached the last.
    private boolean readNews(ToldNumbers told, int limit) {
        var next = new AtomicReference<@Nullable NewsNumber>(NewsNumber.LEAST);
        var isCutShort = new AtomicBoolean();
        for (NewsNumber from; (from = next.getAndSet(null)) != null; ) {
            record.walkNews(told.untoldFrom(from), news -> {
                NewsNumber untold = told.untoldFrom(news.number());
                if (!untold.equals(news.number())) next.set(untold);
                else if (isFull(limit) || passed >= MOST_PASSED) isCutShort.set(true);
                else return tell(news, told);
                return false;
            });
        }
        return !isCutShort.get();
    }

    /// Of several rejections of one row only that which outranks the others is told.
    private boolean tell(RecordTables.News news, ToldNumbers told) {
        told.add(news.number());
        RecordTables.Stored stored = record.rowNamed(news.name());
        RecordFact.Rejection rejection = stored == null ? null : stored.row().rejection();
        // Its reader would take it for void once this gateway has learnt of that ceremony.
        if (rejection != null && rejection.restarts() > rewinds.restarts()) throw behindACeremony();
        if (stored != null && isAbout(news, stored.row())) add(stored.row());
        else passed++;
        return true;
    }

    private static boolean isAbout(RecordTables.News news, RecordRow row) {
        if (!news.isRejection()) return row.paid() != null;
        return row.paid() == null
                && row.rejection() != null
                && row.rejection().number().equals(news.number());
    }

    private void readPaid(int limit) {
        record.walk(paid, true, stored -> {
            long ageMs = Math.max(nowMs, reach.feedMs) - stored.key().timeMs();
            hasAllPaid = !isFull(limit) && !(stored.row().mayLackFacts() && ageMs < TEXT_PATIENCE_MS);
            if (!hasAllPaid) return false;
            add(stored.row());
            paid = stored.key();
            return true;
        });
    }

    private void add(RecordRow row) {
        outcomes.add(RecordedPayment.of(row, record.textsOf(row, true)));
        bytes += outcomes.getLast().bytes();
        if (row.mayLackFacts()) awaitingTexts.add(row.subject());
    }

    private boolean isFull(int limit) {
        return outcomes.size() >= limit || bytes >= MOST_BYTES;
    }
}
