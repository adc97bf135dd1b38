package meridian.gateway.mirror;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import meridian.client.UnavailableException;
import meridian.client.table.Tables;
import meridian.gateway.mirror.Gathered.Bin;
import meridian.gateway.store.Spool;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;

/// Keeps rows that never change in a bank's store, and fetches those of its other gateways. A gateway adds only to logs
/// of its present life, and asks for whatever it lacks of any log, so one that has lost its disk or has an old one gets
/// everything back. `journal/mirror.md` has the reasons.
///
/// It outlasts the lives of the exchange, which carries its letters. Any thread may call it, and futures complete on
/// its loop.
public final class Mirror {
    /// A chunk must fit in a letter.
    public static final int MAX_ROW_BYTES = 240 << 10;

    private static final System.Logger LOG = System.getLogger(Mirror.class.getName());
    /// Longer than a busy gateway takes between two pages of the inbox, each of which has the rows written anyway.
    private static final Duration GATHERING = Duration.ofMillis(30);

    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);
    private static final long LOOK_NANOS = Duration.ofMinutes(1).toNanos();

    /// What a mirror runs on.
    ///
    /// @param loop its own, which may wait for the disk
    /// @param hasStore false while the store has no file, which it gets only when there is a row for it
    /// @param owner see [meridian.gateway.store.KeptRows#ownerOf]
    /// @param timeMs by which logs run out. It should be the earlier of ledger time and the gateway's own
    /// @param random names its lives, so no two processes may share its numbers
    public record Footing(
            Loop loop,
            Tables.Source store,
            BooleanSupplier hasStore,
            long owner,
            Spool.Disk disk,
            ChunkVault vault,
            LongSupplier timeMs,
            LongSupplier random) {}

    private final Footing footing;
    private final Loop loop;
    private final Map<Shelf, ShelfFollower> followers = new EnumMap<>(Shelf.class);
    private final Gathered gathered = new Gathered();
    private final VaultRuns vault;
    private final DiskWaits waits;
    private final TwinCalls calls;
    private final InflatedChunks inflated = new InflatedChunks();
    private final AtomicLong dropped = new AtomicLong();
    private Runnable onNeed = () -> {};
    private Runnable awaitsQueue = () -> {};
    private @Nullable MirrorLife life;
    private boolean isFailing;
    private boolean knowsOfTwins;
    private long lookedNanos;
    private volatile boolean hasQueue;
    private volatile boolean isWhole;
    private volatile long memoryMs;

    /// Makes one that does nothing until it is used or [started][#start].
    public Mirror(Footing footing) {
        this.footing = footing;
        loop = footing.loop();
        vault = new VaultRuns(footing.vault(), this::post, this::review);
        waits = new DiskWaits(loop, vault, () -> attempt(this::review));
        calls = new TwinCalls(loop);
    }

    /// Call it before any other use.
    public void follow(Shelf shelf, ShelfFollower follower) {
        if (followers.putIfAbsent(shelf, follower) != null)
            throw new IllegalStateException(shelf + " has a follower already");
    }

    /// Takes up what earlier processes have left in the store and in the backup store.
    ///
    /// @param onNeed is run on the loop when it first has a row of [Shelf#QUEUE] or of [Shelf#TWINS]
    public void start(Runnable onNeed) {
        post(() -> {
            this.onNeed = onNeed;
            if (hasQueue || knowsOfTwins) onNeed.run();
            look();
            resume();
        });
    }

    /// Runs this on the loop once it has a row of [Shelf#QUEUE], in place of any earlier one that still waits.
    public void whenQueued(Runnable then) {
        post(() -> {
            if (hasQueue) then.run();
            else awaitsQueue = then;
        });
    }

    /// Rows have come into the store by another way.
    public void reread() {
        post(() -> {
            endLife();
            resume();
        });
    }

    /// Adds a row within a moment, for the price of a lock. It is [dropped][#dropped] if the disk has long taken none.
    ///
    /// @param keepUntilMs it goes at the end of that day in UTC
    public void put(Shelf shelf, long keepUntilMs, byte[] row) {
        requireFit(row);
        gather(new Bin(shelf, LogName.dayOf(keepUntilMs)), row, GATHERING);
    }

    /// Adds rows at once, with all that have been [#put], and completes when their follower has taken them. It fails
    /// with an [UnavailableException] if the store does.
    public CompletableFuture<List<Place>> putAll(Shelf shelf, long keepUntilMs, List<byte[]> rows) {
        rows.forEach(Mirror::requireFit);
        var places = new CompletableFuture<List<Place>>();
        answer(places, () -> {
            writeGathered();
            List<MirrorRow> placed = living().append(shelf, LogName.dayOf(keepUntilMs), rows);
            places.complete(placed.stream().map(MirrorRow::place).toList());
        });
        return places;
    }

    /// Completes once all rows so far would survive a loss of power. Callers share their syncs. It fails with an
    /// [UnavailableException] if the store does.
    public CompletableFuture<?> sync() {
        var synced = new CompletableFuture<Boolean>();
        answer(synced, () -> {
            writeGathered();
            living().onceSynced(synced);
        });
        return synced;
    }

    /// Completes with whether these rows, which this gateway has, are on its disk and on another. If no twin takes
    /// them, it puts them in the backup store, provided that this is a second disk.
    public CompletableFuture<Boolean> areOnTwoDisks(Collection<Place> places, Duration patience) {
        var answer = new CompletableFuture<Boolean>();
        loop.after(patience, () -> answer.complete(false));
        answer(answer, () -> {
            waits.add(places, living().syncSoon(), answer);
            review();
        });
        return answer.exceptionally(_ -> false);
    }

    /// Null if this gateway lacks the row, as once it has run out. It runs on its caller's thread, may wait for the
    /// disk, and may throw an [UnavailableException].
    public byte @Nullable [] read(Place place) {
        List<byte[]> rows = inflated.around(place);
        if (rows == null) {
            Chunk chunk = StoredLogs.chunkAt(footing.store().open(), footing.owner(), place.log(), place.chunk());
            if (chunk == null) return null;
            rows = chunk.rows();
            inflated.keep(place, rows);
        }
        return rows.get(place.index());
    }

    /// Gives the follower all rows of its shelf again. It fails with an [UnavailableException] if the store does.
    public CompletableFuture<?> replay(Shelf shelf) {
        var done = new CompletableFuture<Boolean>();
        answer(done, () -> living().replay(shelf, done));
        return done;
    }

    /// Whether it has all that the backup store and its twins had when it started, as far as any twin answers.
    public boolean isWhole() {
        return isWhole;
    }

    /// From now on a twin that it meets is missed for this long after it was last heard.
    public void rememberTwinsFor(long millis) {
        if (memoryMs != millis) memoryMs = millis;
    }

    /// Completes with whether its followers have been given all that the bank's other gateways have at this moment.
    /// That is false while one that it [remembers][#rememberTwinsFor] does not answer.
    public CompletableFuture<Boolean> catchUpWithTwins(Duration patience) {
        var answer = new CompletableFuture<Boolean>();
        loop.after(patience, () -> answer.complete(false));
        answer(answer, () -> {
            living().rolls().await(answer);
            review();
        });
        return answer.exceptionally(_ -> false);
    }

    /// Whether it has a row of [Shelf#QUEUE].
    public boolean hasQueue() {
        return hasQueue;
    }

    /// How many rows of [#put] it has had no room for.
    public long dropped() {
        return dropped.get();
    }

    /// Has it call its twins in this way from now on.
    void attach(TwinCalls.Caller caller) {
        post(() -> {
            calls.attach(caller);
            tickNow();
        });
    }

    /// About twice a second, while an exchange lives.
    void tick() {
        post(this::tickNow);
    }

    /// A twin has shown that it has a mirror.
    void met(Consumer<byte[]> line) {
        post(() -> living().greet(line));
    }

    void heard(Consumer<byte[]> line, byte[] word) {
        post(() -> {
            try {
                TwinWord read = Reader.decode(word, TwinWord.VARIANTS::read);
                if (read instanceof TwinWord.RollCall) writeGathered();
                boolean wasAlone = living().twins().isEmpty();
                living().heard(line, read, today());
                if (wasAlone || read instanceof TwinWord.Present) noteTwins();
            } catch (MalformedException e) {
                LOG.log(Level.WARNING, "cannot read a letter from another gateway of this bank: " + e.getMessage());
            }
        });
    }

    private void tickNow() {
        MirrorLife present = living();
        noteTwins();
        if (present.tick(today())) calls.hurry();
        calls.callIfDue(present.logs().count() > 0);
        if (loop.nanoTime() - lookedNanos > (vault.hasLooked() ? LOOK_NANOS : LOOK_NANOS / 12)) look();
        review();
    }

    private void noteTwins() {
        if (memoryMs == 0) return;
        int lastDay = LogName.dayOf(footing.timeMs().getAsLong() + memoryMs);
        List<byte[]> rows = living().rolls().rowsThrough(lastDay);
        if (!rows.isEmpty()) {
            var _ = living().append(Shelf.TWINS, lastDay, rows);
        }
    }

    private void resume() {
        try {
            if (footing.hasStore().getAsBoolean()) {
                var _ = living();
            }
        } catch (UnavailableException e) {
            loop.after(PAUSE_AFTER_FAILURE, () -> attempt(this::resume));
            throw e;
        }
    }

    private void look() {
        lookedNanos = loop.nanoTime();
        vault.look(
                log -> living().logs().headOf(log).held(), this::today, (log, chunks) -> living().takeIn(log, chunks));
    }

    private void gather(Bin bin, byte[] row, Duration pause) {
        switch (gathered.add(bin, row)) {
            case FIRST -> {
                long round = gathered.round();
                // If it took later rows, each flush would leave one more timer for good, and chunks would shrink.
                loop.after(pause, () -> {
                    if (gathered.round() == round) attempt(this::writeGathered);
                });
            }
            case FURTHER -> {}
            case REFUSED -> dropped.incrementAndGet();
        }
    }

    private void writeGathered() {
        var bins = new ArrayDeque<>(gathered.takeAll().entrySet());
        try {
            for (; !bins.isEmpty(); bins.remove()) {
                Bin bin = bins.element().getKey();
                var _ = living().append(
                                bin.shelf(), bin.lastDay(), bins.element().getValue());
            }
        } catch (UnavailableException e) {
            for (Map.Entry<Bin, List<byte[]>> left : bins)
                left.getValue().forEach(row -> gather(left.getKey(), row, PAUSE_AFTER_FAILURE));
            throw e;
        }
    }

    private void review() {
        MirrorLife present = life;
        if (present == null) return;
        if (!hasQueue && present.logs().hasQueue()) {
            hasQueue = true;
            calls.hurry();
            calls.callIfDue(true);
            awaitsQueue.run();
            onNeed.run();
        }
        hasQueue = present.logs().hasQueue();
        if (!knowsOfTwins && present.logs().knowsOfTwins()) {
            knowsOfTwins = true;
            onNeed.run();
        }
        boolean mayMeetATwin = calls.mayBeAnswered();
        present.rolls().review(mayMeetATwin);
        if (!isWhole) isWhole = vault.hasLooked() && present.hasAll(mayMeetATwin);
        waits.review(present.logs(), present.twins(), present.syncedWrites(), mayMeetATwin);
    }

    private MirrorLife living() {
        Tables tables = footing.store().open();
        MirrorLife present = life;
        if (present != null && present.logs().tables().equals(tables)) return present;
        endLife();
        isWhole = false;
        waits.failAll();
        vault.forgetFetched();
        calls.hurry();
        var logs = new StoredLogs(tables, footing.owner(), footing.random().getAsLong() & Long.MAX_VALUE, followers);
        logs.forgetBefore(today());
        present = new MirrorLife(loop, logs, footing.disk(), this::attemptIn, this::review);
        life = present;
        isFailing = false;
        present.catchUp();
        return present;
    }

    private void endLife() {
        MirrorLife last = life;
        life = null;
        if (last != null) last.end();
    }

    private int today() {
        return LogName.dayOf(footing.timeMs().getAsLong());
    }

    private void answer(CompletableFuture<?> future, Runnable step) {
        post(() -> {
            try {
                step.run();
            } catch (UnavailableException e) {
                future.completeExceptionally(e);
                throw e;
            }
        });
    }

    private void post(Runnable step) {
        loop.post(() -> attempt(step));
    }

    /// Says whether that life has done the step. It does nothing once it has ended.
    private boolean attemptIn(MirrorLife its, Runnable step) {
        if (its.equals(life)) attempt(step);
        return its.equals(life);
    }

    /// A failure ends the life, since nobody knows what it has left in its logs.
    private void attempt(Runnable step) {
        try {
            step.run();
        } catch (UnavailableException e) {
            if (!isFailing) LOG.log(Level.WARNING, "cannot use the rows that twins share: " + e.getMessage());
            isFailing = true;
            endLife();
            isWhole = false;
            waits.failAll();
        }
    }

    private static void requireFit(byte[] row) {
        if (row.length > MAX_ROW_BYTES) throw new IllegalArgumentException("a row has at most 240 KiB");
    }
}
