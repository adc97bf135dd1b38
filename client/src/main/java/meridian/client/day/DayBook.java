package meridian.client.day;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static meridian.client.day.ProvenFeed.await;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.Predicate;
import meridian.client.LedgerFacts;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.store.Chores;
import meridian.client.table.Tables;
import meridian.client.view.FeedReader;
import meridian.client.view.FeedView;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.FeedEntry;
import org.jspecify.annotations.Nullable;

/// Has the [FeedReader] keep a [DayIndex], so that a day's reports are ready when it closes. The index only saves work:
/// what it lacks, for whatever cause, [BusinessDays] reads from the feed.
///
/// The first report starts it, and reads its own day from the feed. Starting with every gateway would spare that, but
/// takes a fifth of its CPU and an unknown part of the p99: see `journal/day-index.md`.
public final class DayBook {
    private static final System.Logger LOG = System.getLogger(DayBook.class.getName());
    private static final String NAME = "days";
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /// Between two looks at the feed. A report cuts it short.
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /// Beginning anew reads the whole open day, so it must not happen often.
    private static final Duration PAUSE_AFTER_TROUBLE = Duration.ofMinutes(10);

    /// Left for the index of ids, without which the bank cannot pay.
    private static final long SPARE_DISK_BYTES = 4L << 30;

    /// An index, for as long as it has this seat.
    private record Seated(FeedReader.Seat seat, DayIndex index) {}

    private final Gateway gateway;
    private final FeedReader reader;
    private final Loop loop;
    private final Path data;
    private final DayBounds bounds;
    private final View view = new View();

    /// Searches the feed for the beginning of the open day.
    private final Chores searching = new Chores();

    /// A report shares it while it reads, so that no table goes meanwhile.
    private final ReadWriteLock dropping = new ReentrantReadWriteLock();

    private volatile @Nullable Seated seated;
    private volatile boolean isClosed;

    // On the store's loop.
    private long roomCheckedNanos;

    /// @param data the gateway's data folder
    public DayBook(Gateway gateway, FeedReader reader, Path data) {
        this.gateway = gateway;
        this.reader = reader;
        loop = reader.loop();
        this.data = data;
        bounds = new DayBounds(new ProvenFeed(gateway, PATIENCE), data);
    }

    /// Begins to follow the feed, unless it does already.
    public void start() {
        loop.post(this::join);
    }

    /// Starts if it was started in an earlier run.
    public void resume() {
        loop.post(() -> {
            try {
                if (!FeedReader.Position.of(NAME, reader.source().open()).equals(FeedReader.Position.NONE)) join();
            } catch (UnavailableException _) {
                // The next report starts it.
            }
        });
    }

    public void close() {
        isClosed = true;
        seated = null;
        announce();
    }

    /// For a report, which must not miss an index that has yet to take its seat.
    void prepare(int lineage, Duration patience) {
        Seated now = seated;
        if (now != null && now.seat.restarts() == lineage) return;
        CompletableFuture.runAsync(this::join, loop::post)
                .completeOnTimeout(null, patience.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    /// Waits while the index is still on a day that the ledger has closed, since it has read a part of it already.
    ///
    /// @throws UnavailableException if it gets no further for as long as `patience`
    void awaitEndOf(long day, Duration patience) {
        awaitWhile(index -> index.openDay() == day, patience);
    }

    /// The same up to a height of the open day.
    void awaitHeight(long day, long height, Duration patience) {
        awaitWhile(index -> index.openDay() >= Math.max(1, day - 1) && index.nextHeight() <= height, patience);
    }

    /// Null if there is no index of this lineage, or it fails.
    <T> @Nullable T use(int lineage, Function<DayIndex, @Nullable T> use) {
        dropping.readLock().lock();
        try {
            Seated now = seated;
            return now == null || now.seat.restarts() != lineage ? null : use.apply(now.index);
        } catch (UnavailableException _) {
            return null;
        } finally {
            dropping.readLock().unlock();
        }
    }

    private synchronized void awaitWhile(Predicate<DayIndex> isBehind, Duration patience) {
        long deadlineNanos = 0;
        long height = 0;
        for (Seated now; (now = seated) != null && isBehind.test(now.index); ) {
            long next = now.index.nextHeight();
            if (next != height) deadlineNanos = System.nanoTime() + patience.toNanos();
            height = next;
            FeedReader.Seat seat = now.seat;
            loop.post(() -> seat.hurryTo(next));
            long leftNanos = deadlineNanos - System.nanoTime();
            if (leftNanos <= 0) throw new UnavailableException("no node proved the feed in time");
            try {
                TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
            } catch (InterruptedException _) {
                throw new UnavailableException("the report was interrupted");
            }
        }
    }

    private synchronized void announce() {
        notifyAll();
    }

    private void join() {
        Seated before = seated;
        if (before != null && before.seat.restarts() < gateway.lineage().restarts()) unseat(before);
        if (isClosed || seated != null) return;
        exclusively(() -> {
            FeedReader.Seat seat = null;
            try {
                seat = reader.join(view);
                if (seat.isNew()) DayIndex.clear(seat.tables());
                seat.keep();
                var now = new Seated(seat, new DayIndex(seat.tables()));
                seated = now;
                if (now.index.openDay() > 0) seat.follow(now.index.nextHeight());
                searching.execute(() -> findStart(now));
            } catch (UnavailableException e) {
                if (seat != null) seat.leave();
                LOG.log(Level.WARNING, "the index of days in " + data + " is tried again: " + e.getMessage());
                loop.after(PAUSE_AFTER_TROUBLE, this::join);
            }
        });
    }

    /// Unless the index has enough to go on from. It blocks.
    private void findStart(Seated of) {
        if (!of.equals(seated)) return;
        try {
            // Any height above 0 spares the members a question.
            LedgerFacts now = await(gateway.withOwnFloor().withNoCaller().facts(1, PATIENCE));
            if (of.index.openDay() >= Math.max(1, now.day() - DayIndex.KEPT_DAYS)) return;
            long firstHeight = bounds.startOf(now.day(), now);
            loop.post(() -> change(of, () -> {
                if (!hasRoom(of)) return;
                of.index.begin(now.day(), firstHeight);
                of.seat.follow(firstHeight);
            }));
        } catch (UnavailableException | IOException _) {
            var _ = searching.after(PAUSE.toMillis(), () -> findStart(of));
        }
    }

    /// If not, the index gives way to that of ids.
    private boolean hasRoom(Seated of) {
        roomCheckedNanos = loop.nanoTime();
        if (data.toFile().getUsableSpace() >= SPARE_DISK_BYTES) return true;
        LOG.log(Level.WARNING, "under 4 GiB are free in " + data + ", so reports will read the feed");
        of.seat.stopFollowing();
        exclusively(of.index::abandon);
        var _ = searching.after(PAUSE_AFTER_TROUBLE.toMillis(), () -> findStart(of));
        return false;
    }

    private void change(Seated of, Runnable change) {
        if (!of.equals(seated)) return;
        try {
            // After a ceremony, what the search has found may be of another branch than the index.
            if (of.seat.restarts() != gateway.lineage().restarts()) join();
            else exclusively(change);
        } catch (RuntimeException e) {
            of.seat.fail(e);
        }
        announce();
    }

    private void exclusively(Runnable change) {
        dropping.writeLock().lock();
        try {
            change.run();
        } finally {
            dropping.writeLock().unlock();
        }
    }

    private void unseat(Seated old) {
        old.seat.leave();
        seated = null;
        announce();
    }

    private final class View implements FeedView {
        @Override
        public String name() {
            return NAME;
        }

        @Override
        public Duration pace() {
            return PAUSE;
        }

        @Override
        public boolean rewind(Tables tables, long height) {
            DayIndex.clear(tables);
            return false;
        }

        @Override
        public CompletableFuture<Taker> prepare(Stretch page) {
            return completedFuture(changes -> {
                Seated now = seated;
                if (now == null) throw new UnavailableException("the gateway has stopped");
                now.index.add(page.entries(), page.throughHeight(), changes);
                return () -> wrote(now, page);
            });
        }

        private void wrote(Seated of, Stretch page) {
            if (of.index.wrote()) {
                exclusively(of.index::dropOldDays);
                for (FeedEntry entry : page.entries()) {
                    if (DayBounds.endsDay(entry)) bounds.remember(entry.amount(), entry.height());
                }
            }
            if (loop.nanoTime() - roomCheckedNanos >= PAUSE.toNanos()) hasRoom(of);
            announce();
        }

        @Override
        public void unseated(RuntimeException cause) {
            Seated old = seated;
            if (old == null) return;
            unseat(old);
            boolean passes = cause instanceof UnavailableException;
            if (!passes) LOG.log(Level.WARNING, "the index of days in " + data + " is begun anew: " + cause);
            try {
                if (!passes) exclusively(old.index::abandon);
            } catch (UnavailableException _) {
                // The store has failed too.
            }
            loop.after(passes ? PAUSE : PAUSE_AFTER_TROUBLE, DayBook.this::join);
        }
    }
}
