package meridian.client.day;

import static meridian.client.day.ProvenFeed.await;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import meridian.client.Feed;
import meridian.client.LedgerFacts;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.store.DiskFaults;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/// Follows a bank's proven feed into a [DayIndex], on a thread of its own, so that a day's reports are ready when it
/// closes. The index only saves work: what it lacks, for whatever cause, [BusinessDays] reads from the feed.
public final class DayBook implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(DayBook.class.getName());
    private static final String FOLDERS = "days.1-";
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /// Between two looks at the feed. A report cuts it short.
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private static final long RETRY_NANOS = 20_000_000;

    /// Beginning anew reads the whole open day, so it must not happen often.
    private static final Duration PAUSE_AFTER_TROUBLE = Duration.ofMinutes(10);

    /// Left for the index of ids, without which the bank cannot pay.
    private static final long SPARE_DISK_BYTES = 4L << 30;

    @FunctionalInterface
    interface Use<T> {
        @Nullable
        T of(DayIndex index) throws RocksDBException;
    }

    @FunctionalInterface
    private interface Change {
        void apply(DayIndex index) throws RocksDBException;
    }

    private final Gateway gateway;
    private final Path data;
    private final ProvenFeed feed;
    private final DayBounds bounds;
    private final Thread follower;

    // Guarded by this object's monitor.
    private @Nullable DayIndex index;
    private int lineage;
    private boolean isWanted;
    private boolean closed;

    /// @param data the gateway's data folder
    public DayBook(Gateway gateway, Path data) {
        this.gateway = gateway;
        this.data = data;
        feed = new ProvenFeed(gateway, PATIENCE);
        bounds = new DayBounds(feed, data);
        follower = Thread.ofPlatform().name("days-" + gateway.bank()).daemon().unstarted(this::follow);
    }

    /// Begins to follow the feed, unless it does already.
    public synchronized void start() {
        if (!closed && follower.getState() == Thread.State.NEW) follower.start();
    }

    /// Starts if it was started in an earlier run. Otherwise the first report starts it, and reads its own day
    /// from the feed. Starting with every gateway would spare that, but takes a fifth of its CPU and an unknown
    /// part of the p99: see `journal/day-index.md`.
    public void resume() {
        try (DirectoryStream<Path> kept = Files.newDirectoryStream(data, FOLDERS + "*")) {
            if (kept.iterator().hasNext()) start();
        } catch (IOException e) {
            LOG.log(Level.WARNING, "cannot look for the index of days in " + data + ": " + e);
        }
    }

    /// Call it once the gateway has stopped, which ends any read of the feed.
    @Override
    public void close() {
        synchronized (this) {
            closed = true;
            closeIndex();
        }
        try {
            if (follower.isAlive()) follower.join(PATIENCE);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /// For a report, which must not miss an index that the follower has yet to open.
    synchronized void prepare(int ofLineage) {
        try {
            open(ofLineage);
        } catch (IOException | RocksDBException | RuntimeException e) {
            giveUpOn(e);
        }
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

    private synchronized void awaitWhile(Predicate<DayIndex> isBehind, Duration patience) {
        long deadlineNanos = 0;
        for (long height = 0; index != null && isBehind.test(index); ) {
            if (index.nextHeight() != height) deadlineNanos = System.nanoTime() + patience.toNanos();
            height = index.nextHeight();
            if (!isWanted) notifyAll();
            isWanted = true;
            if (!waitUntil(deadlineNanos)) throw new UnavailableException("no node proved the feed in time");
        }
    }

    /// Null if there is no index of this lineage, or it fails.
    synchronized <T> @Nullable T use(int ofLineage, Use<T> use) {
        if (index == null || lineage != ofLineage) return null;
        try {
            return use.of(index);
        } catch (RocksDBException e) {
            giveUpOn(e);
            return null;
        }
    }

    private void follow() {
        for (Duration pause = Duration.ZERO; rest(pause); ) {
            try {
                pause = catchUp() ? PAUSE : PAUSE_AFTER_TROUBLE;
            } catch (UnavailableException _) {
                pause = PAUSE;
                // A gateway that has halted refuses at once, and a waiting report must not make this spin.
                LockSupport.parkNanos(RETRY_NANOS);
            } catch (IOException | RocksDBException | RuntimeException e) {
                giveUpOn(e);
                pause = PAUSE_AFTER_TROUBLE;
            }
        }
    }

    /// False if the disk is too full.
    private boolean catchUp() throws IOException, RocksDBException {
        // Any height above 0 spares the members a question.
        LedgerFacts now = await(gateway.withOwnFloor().withNoCaller().facts(1, PATIENCE));
        int current = feed.lineage();
        open(current);
        if (!hasRoom(current)) return false;
        long openDay = position(current, DayIndex::openDay);
        if (openDay == 0 || openDay < now.day() - DayIndex.KEPT_DAYS) {
            long firstHeight = bounds.startOf(now.day(), now);
            change(current, index -> index.begin(now.day(), firstHeight));
        }
        for (var pages = feed.pages(position(current, DayIndex::nextHeight), now.height()); pages.hasNext(); ) {
            Feed page = pages.next();
            change(current, index -> index.add(page));
            for (var entry : page.entries()) {
                if (DayBounds.endsDay(entry)) bounds.remember(entry.amount(), entry.height());
            }
            if (!hasRoom(current)) return false;
        }
        return true;
    }

    private boolean hasRoom(int current) throws RocksDBException {
        if (!isDiskShort()) return true;
        LOG.log(Level.WARNING, "under 4 GiB are free in " + data + ", so reports will read the feed");
        change(current, DayIndex::abandon);
        return false;
    }

    private boolean isDiskShort() {
        return data.toFile().getUsableSpace() < SPARE_DISK_BYTES;
    }

    private synchronized long position(int ofLineage, ToLongFunction<DayIndex> part) {
        return part.applyAsLong(requireIndex(ofLineage));
    }

    private DayIndex requireIndex(int ofLineage) {
        if (index == null || lineage != ofLineage) throw new UnavailableException("the index of days is closed");
        return index;
    }

    private synchronized void change(int ofLineage, Change change) throws RocksDBException {
        DayIndex changed = requireIndex(ofLineage);
        try {
            change.apply(changed);
        } catch (RocksDBException | RuntimeException e) {
            // Before any report can see what was left half done.
            closeIndex();
            throw e;
        } finally {
            notifyAll();
        }
    }

    private synchronized void open(int ofLineage) throws IOException, RocksDBException {
        if (closed || ofLineage < lineage || (index != null && lineage == ofLineage)) return;
        closeIndex();
        Path folder = data.resolve(FOLDERS + gateway.genesis().hash() + "-" + gateway.bank() + "-" + ofLineage);
        deleteAllBut(folder);
        index = new DayIndex(folder);
        lineage = ofLineage;
    }

    private synchronized void giveUpOn(Exception cause) {
        if (closed) return;
        boolean isDamaged =
                cause instanceof RocksDBException rocks ? DiskFaults.isDamage(rocks) : !(cause instanceof IOException);
        String next = isDamaged ? "begun anew: " : "tried again: ";
        LOG.log(Level.WARNING, "the index of days in " + data + " failed, and will be " + next + cause);
        closeIndex();
        // On a full disk it gives way to the index of ids.
        if (!isDamaged && !isDiskShort()) return;
        try {
            deleteAllBut(null);
        } catch (IOException e) {
            LOG.log(Level.WARNING, "cannot delete the index of days in " + data + ": " + e);
        }
    }

    private void deleteAllBut(@Nullable Path kept) throws IOException {
        try (DirectoryStream<Path> folders = Files.newDirectoryStream(data, FOLDERS + "*")) {
            for (Path folder : folders) {
                if (!folder.equals(kept)) DayTables.delete(folder);
            }
        }
    }

    private void closeIndex() {
        if (index != null) index.close();
        index = null;
        notifyAll();
    }

    /// False once it is closed.
    private synchronized boolean rest(Duration pause) {
        long deadlineNanos = System.nanoTime() + pause.toNanos();
        for (boolean hasTime = true; hasTime && !closed && !isWanted; ) hasTime = waitUntil(deadlineNanos);
        isWanted = false;
        return !closed;
    }

    private boolean waitUntil(long deadlineNanos) {
        long leftNanos = deadlineNanos - System.nanoTime();
        try {
            TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
        } catch (InterruptedException _) {
            throw new UnavailableException("the report was interrupted");
        }
        return leftNanos > 0;
    }
}
