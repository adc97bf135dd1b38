package meridian.gateway.record;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.view.FeedView;
import meridian.gateway.letter.Ticket;
import org.jspecify.annotations.Nullable;

/// The record for one opening of the store and one lineage. Its first failure ends it. Unless a method says otherwise,
/// it belongs to the record's loop.
final class RecordLife {
    /// Facts of the twin and the backups come before the feed, so that rows are seldom told without them.
    private static final long WHOLE_PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long FETCHING_NANOS = Duration.ofSeconds(15).toNanos();
    private static final int ROWS_IN_A_STEP = 2_000;

    final Gateway gateway;
    final RecordTables record;
    private final PaymentRecord.Ground ground;
    private final FactArrivals arrivals;
    private final RowWriter writer;
    private final RecordFeed feed;
    private final long beganNanos;
    private boolean isFollowing;
    private boolean hasNews;
    private boolean hasTakenFacts;
    private volatile @Nullable RuntimeException failure;
    private volatile OutcomeReading.Reach reach;

    /// @param wake has [#step] called soon. Any thread may run it
    RecordLife(PaymentRecord.Ground ground, FactArrivals arrivals, PaymentLog log, Runnable wake) {
        this.ground = ground;
        this.arrivals = arrivals;
        gateway = ground.gateway().untilRestart();
        record = new RecordTables(ground.reader().source().open(), ground.shelf());
        writer = new RowWriter(record, Rewinds.of(gateway.lineage()), log::textCame, agreedMs(), ground.lifeDays());
        feed = new RecordFeed(gateway, ground.reader(), wake, cause -> {
            failure = cause;
            wake.run();
        });
        beganNanos = ground.loop().nanoTime();
        reach = new OutcomeReading.Reach(writer.firstMs(), Math.max(0, writer.nextHeight() - 1), 0, false, false);
    }

    /// Any thread may ask.
    OutcomeReading.Reach reach() {
        return reach;
    }

    /// Whether it is worth a caller's while to wait for more facts, which it is not for long if the backup store is
    /// down.
    boolean expectsFacts() {
        return !reach.hasAllFacts() && ground.loop().nanoTime() - beganNanos < FETCHING_NANOS;
    }

    /// Whether its last step has left none that the shelf had.
    boolean hasTakenFacts() {
        return hasTakenFacts;
    }

    /// Any thread may ask.
    boolean isOver() {
        return failure != null || gateway.isOutdated();
    }

    /// Takes some of what has come, and says whether there is more.
    ///
    /// @throws RuntimeException if it is over
    boolean step() {
        RuntimeException cause = failure;
        if (cause != null) throw cause;
        if (gateway.isOutdated()) throw new UnavailableException("the ledger has been restarted");
        writer.trim(agreedMs(), ground.lifeDays());
        long nowMs = ground.loop().nanoTime() / 1_000_000;
        boolean isWhole = ground.shelf().isWhole();
        boolean hasMore = takeFacts(nowMs);
        hasTakenFacts = !hasMore;
        boolean hasAllFacts = isWhole && (reach.hasAllFacts() || !hasMore);
        OutcomeReading.Reach next = reach;
        int rows = 0;
        for (FeedView.Stretch page; !hasMore && (page = feed.poll()) != null; hasMore = rows >= ROWS_IN_A_STEP) {
            writer.take(page.entries(), page.throughHeight());
            rows += page.entries().size();
            next = new OutcomeReading.Reach(
                    0, page.throughHeight(), page.timeMs(), next.hasCaughtUp() || page.reachesTheEnd(), false);
        }
        hasNews |= writer.commit(nowMs);
        reach = new OutcomeReading.Reach(
                writer.firstMs(), next.height(), next.feedMs(), next.hasCaughtUp(), hasAllFacts);
        if (!isFollowing && !hasMore) followIfDue();
        return hasMore;
    }

    /// Whether it has written a row since it was last asked.
    boolean takeNews() {
        boolean had = hasNews;
        hasNews = false;
        return had;
    }

    RecordSearch.Snapshot snapshot() {
        return writer.snapshot();
    }

    /// Also one that is too young to have been written.
    Optional<RecordRow> rowNamed(RowSubject.Name name) {
        return Optional.ofNullable(writer.heldRow(name))
                .or(() -> Optional.ofNullable(record.rowNamed(name)).map(RecordTables.Stored::row));
    }

    /// See [OwnTexts#lackingAmong].
    BitSet lackingAmong(List<Ticket.Ref> refs) {
        var lacking = new BitSet();
        for (int i = 0; hasTakenFacts && i < refs.size(); i++)
            lacking.set(
                    i,
                    rowNamed(new RowSubject.Name(true, refs.get(i)))
                            .filter(row -> !row.texts().isEmpty())
                            .isEmpty());
        return lacking;
    }

    void end(RuntimeException cause) {
        failure = cause;
        feed.leave();
    }

    private boolean takeFacts(long nowMs) {
        for (int taken = 0; taken < ROWS_IN_A_STEP; ) {
            FactArrivals.Batch batch = arrivals.next(writer.nextArrival(), record.tables, ground.shelf());
            if (batch == null) return false;
            writer.take(batch, nowMs);
            taken += batch.facts().size() + 1;
        }
        return true;
    }

    private void followIfDue() {
        isFollowing = ground.shelf().isWhole() || ground.loop().nanoTime() - beganNanos >= WHOLE_PATIENCE_NANOS;
        if (isFollowing) feed.follow(writer.nextHeight(), writer.firstMs());
    }

    /// Rows go only once both clocks say so.
    private long agreedMs() {
        return Math.min(ground.loop().wallMillis(), gateway.agents().timeMillis());
    }
}
