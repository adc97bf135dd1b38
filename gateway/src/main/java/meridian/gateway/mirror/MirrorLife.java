package meridian.gateway.mirror;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.UnavailableException;
import meridian.gateway.mirror.TwinWord.Fetch;
import meridian.gateway.mirror.TwinWord.Head;
import meridian.gateway.mirror.TwinWord.Heads;
import meridian.gateway.mirror.TwinWord.Page;
import meridian.gateway.mirror.TwinWord.Present;
import meridian.gateway.mirror.TwinWord.RollCall;
import meridian.gateway.store.Spool;
import meridian.protocol.port.Loop;

/// A [Mirror] during one opening of its store. It writes and syncs the logs, and tells its twins only of what is
/// synced.
final class MirrorLife {
    private static final int PAGE_BYTES = 240 << 10;
    /// For rows that nobody waits for.
    private static final Duration UNHURRIED = Duration.ofMillis(200);

    /// Runs a step unless that life has ended, and says whether it still lives.
    @FunctionalInterface
    interface Attempt {
        boolean run(MirrorLife life, Runnable step);
    }

    /// @param writes how many the store had had when it began
    private record SyncWait(long writes, CompletableFuture<Boolean> done) {}

    private final Queue<SyncWait> syncWaits = new ArrayDeque<>();
    private final Loop loop;
    private final StoredLogs logs;
    private final Twins twins;
    private final RollCalls rolls;
    private final Attempt attempt;
    private final Runnable onChange;
    private final Map<LogName, Head> synced = new TreeMap<>();
    private final Set<LogName> unsynced = new TreeSet<>();
    /// The opening counts as one, since an earlier process may have synced nothing.
    private long writes = 1;

    private long syncedWrites;
    private boolean isSyncing;
    private boolean isSyncDue;
    private boolean isSyncPlanned;
    private boolean hasCaughtUp;

    MirrorLife(Loop loop, StoredLogs logs, Spool.Disk disk, Attempt attempt, Runnable onChange) {
        this.loop = loop;
        this.logs = logs;
        twins = new Twins(loop, logs, disk);
        rolls = new RollCalls(logs, twins);
        this.attempt = attempt;
        this.onChange = onChange;
    }

    StoredLogs logs() {
        return logs;
    }

    Twins twins() {
        return twins;
    }

    RollCalls rolls() {
        return rolls;
    }

    long syncedWrites() {
        return syncedWrites;
    }

    /// Gives the followers what the store has beyond their positions.
    void catchUp() {
        var behind = new ArrayDeque<Head>();
        for (Head head : logs.heads()) {
            unsynced.add(head.log());
            if (head.held() < head.last()) behind.add(head);
        }
        if (unsynced.isEmpty()) syncedWrites = writes;
        var done = new CompletableFuture<Boolean>();
        var _ = done.thenRun(() -> {
            hasCaughtUp = true;
            onChange.run();
        });
        var _ = syncSoon();
        followNext(behind, done);
    }

    void replay(Shelf shelf, CompletableFuture<Boolean> done) {
        var all = new ArrayDeque<Head>();
        for (Head head : logs.heads()) {
            if (head.log().shelf() == shelf) all.add(new Head(head.log(), 0, head.last()));
        }
        followNext(all, done);
    }

    List<MirrorRow> append(Shelf shelf, int lastDay, List<byte[]> rows) {
        var log = new LogName(shelf, lastDay, logs.life());
        List<MirrorRow> placed = logs.append(log, rows);
        if (!rows.isEmpty()) wrote(log);
        return placed;
    }

    void takeIn(LogName log, List<Chunk> chunks) {
        logs.takeIn(log, chunks);
        if (!chunks.isEmpty()) wrote(log);
    }

    void greet(Consumer<byte[]> line) {
        if (syncedWrites > 0) twins.tell(line, synced.values());
    }

    void heard(Consumer<byte[]> line, TwinWord word, int today) {
        switch (word) {
            case Heads heads -> {
                if (twins.heard(line, heads, today)) greet(line);
            }
            case RollCall(long number) -> line.accept(TwinWord.encode(new Present(number, twins.ownHeadsNow())));
            case Present answer -> {
                if (twins.heard(line, answer.heads(), today)) greet(line);
                rolls.heard(answer);
            }
            case Fetch(LogName log, int from, int last) -> {
                List<Chunk> chunks = logs.read(log, from, PAGE_BYTES, Chunk::deflated);
                int through = chunks.isEmpty()
                        ? Math.min(last, lastOf(log))
                        : chunks.getLast().number();
                line.accept(TwinWord.encode(new Page(logs.life(), log, from, through, chunks)));
            }
            case Page page -> {
                if (!twins.expects(page)) return;
                takeIn(page.log(), page.chunks());
                twins.given(page);
            }
        }
        onChange.run();
    }

    /// Says whether a twin has fallen silent.
    boolean tick(int today) {
        logs.forgetBefore(today);
        synced.keySet().removeIf(log -> log.lastDay() < today);
        unsynced.removeIf(log -> log.lastDay() < today);
        if (syncedWrites > 0) twins.tellAll(synced.values());
        boolean isAnyLost = twins.tick(today);
        rolls.tick();
        return isAnyLost;
    }

    /// Whether it has been given all that it can expect of its twins.
    boolean hasAll(boolean mayMeetATwin) {
        return hasCaughtUp && (twins.isEmpty() ? !mayMeetATwin : twins.haveGivenAll());
    }

    /// Returns the count of writes that the sync will cover.
    long syncSoon() {
        isSyncDue = isSyncing;
        if (isSyncing || syncedWrites == writes) return writes;
        isSyncing = true;
        long covered = writes;
        var heads = new ArrayList<Head>(unsynced.size());
        for (LogName log : unsynced) heads.add(logs.headOf(log));
        unsynced.clear();
        var _ = logs.tables()
                .sync()
                .thenAccept(isSynced -> loop.post(() -> attempt.run(this, () -> synced(isSynced, covered, heads))));
        return writes;
    }

    void onceSynced(CompletableFuture<Boolean> done) {
        long covered = syncSoon();
        if (covered <= syncedWrites) done.complete(true);
        else syncWaits.add(new SyncWait(covered, done));
    }

    /// Nobody knows what it has left unsynced.
    void end() {
        for (SyncWait wait; (wait = syncWaits.poll()) != null; )
            wait.done.completeExceptionally(new UnavailableException("the gateway's store is being opened again"));
    }

    /// A log that has run out here has nothing more to give.
    private int lastOf(LogName log) {
        int last = logs.headOf(log).last();
        return last == 0 ? Integer.MAX_VALUE : last;
    }

    private void synced(boolean isSynced, long covered, List<Head> heads) {
        if (!isSynced) throw new UnavailableException("the gateway's store cannot sync");
        isSyncing = false;
        syncedWrites = covered;
        while (!syncWaits.isEmpty() && syncWaits.element().writes <= covered)
            syncWaits.remove().done.complete(true);
        for (Head head : heads) synced.put(head.log(), head);
        twins.tellAll(heads);
        if (isSyncDue) {
            var _ = syncSoon();
        }
        onChange.run();
    }

    private void wrote(LogName log) {
        writes++;
        unsynced.add(log);
        if (log.shelf() != Shelf.TEXTS) {
            var _ = syncSoon();
        } else if (!isSyncPlanned) {
            isSyncPlanned = true;
            loop.after(UNHURRIED, () -> {
                isSyncPlanned = false;
                attempt.run(this, this::syncSoon);
            });
        }
    }

    /// One page in each task, so that new rows pass.
    private void followNext(Queue<Head> left, CompletableFuture<Boolean> done) {
        loop.post(() -> {
            boolean lives = attempt.run(this, () -> {
                Head head = left.poll();
                if (head == null) {
                    done.complete(true);
                    return;
                }
                int held = logs.headOf(head.log()).held();
                int next = logs.followFrom(head.log(), head.held() + 1, PAGE_BYTES);
                if (next > 0 && next <= head.last()) left.add(new Head(head.log(), next - 1, head.last()));
                if (logs.headOf(head.log()).held() > held) wrote(head.log());
                followNext(left, done);
            });
            if (!lives) done.completeExceptionally(new UnavailableException("the gateway's store has failed"));
        });
    }
}
