package meridian.protocol.flow;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.ToLongFunction;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// The way by which a peer's work reaches a loop. A [Loop] refuses nothing, so nothing that a peer can repeat may be
/// posted to one directly.
///
/// - **Bounded in bytes, for each sender.** A sender that holds its share is refused, and nobody else is. So it holds
///   less than its share and one task more.
/// - **Bounded in time.** A task that has waited too long is dropped, since its sender has asked again or given up.
/// - **Fair.** Each sender's tasks run in order, and senders that wait are served equal bytes, by self-clocked fair
///   queueing. A vote waits for about one vote's worth of each other sender, however much those have queued.
///
/// Any thread may add. Tasks run on the loop.
///
/// @param <S> who is charged. There must be few, so a bank's gateways are one sender: see
///     [meridian.protocol.committee.Peer#principal]
public final class Mailbox<S> {
    /// Each task is charged at least this, about what its objects take, so that empty ones are bounded too.
    public static final int MIN_TASK_BYTES = 256;

    private static final class Share {
        long heldBytes;
        long lastTurn;
    }

    private record Letter<S>(
            S sender, long bytes, long turn, long number, long addedNanos, Runnable task, Runnable ifExpired) {}

    private final Loop loop;
    private final ToLongFunction<S> shareBytes;
    private final long maxWaitNanos;
    private final Runnable runNext = this::runNext;
    private final Map<S, Share> shares = new HashMap<>();
    private final PriorityQueue<Letter<S>> letters = new PriorityQueue<>(
            Comparator.<Letter<S>>comparingLong(Letter::turn).thenComparingLong(Letter::number));

    /// Those that run before their turn.
    private final Deque<Letter<S>> hurried = new ArrayDeque<>();

    private long turn;
    private long added;
    private long heldBytes;
    private SharedRoom room = SharedRoom.UNBOUNDED;

    public Mailbox(Loop loop, long shareBytes, Duration maxWait) {
        this(loop, _ -> shareBytes, maxWait);
    }

    /// @param shareBytes is called on any thread
    public Mailbox(Loop loop, ToLongFunction<S> shareBytes, Duration maxWait) {
        this.loop = loop;
        this.shareBytes = shareBytes;
        this.maxWaitNanos = maxWait.toNanos();
    }

    /// Bounds all senders' bytes together too. Call it before the mailbox is used.
    public synchronized Mailbox<S> within(SharedRoom shared) {
        room = shared;
        return this;
    }

    /// Has the loop run the task in its turn, and says whether there was room for it.
    ///
    /// @param bytes the memory that the task keeps alive, or more if it is costly to run
    public boolean post(S sender, long bytes, Runnable task) {
        return post(sender, bytes, task, () -> {});
    }

    /// Like [#post], and `ifExpired` runs on the loop in place of a task that has waited too long.
    public boolean post(S sender, long bytes, Runnable task, Runnable ifExpired) {
        if (!add(sender, bytes, task, ifExpired)) return false;
        loop.post(runNext);
        return true;
    }

    /// Like [#post], but wakes nobody: the owner calls [#runNext] or [#runWaiting] when it chooses.
    public boolean add(S sender, long bytes, Runnable task) {
        return add(sender, bytes, task, () -> {});
    }

    public boolean add(S sender, long bytes, Runnable task, Runnable ifExpired) {
        long chargedBytes = Math.max(bytes, MIN_TASK_BYTES);
        long limitBytes = shareBytes.applyAsLong(sender);
        long nowNanos = loop.nanoTime();
        synchronized (this) {
            Share share = shares.get(sender);
            long ownBytes = share == null ? 0 : share.heldBytes;
            if (ownBytes >= limitBytes || !room.admits(chargedBytes, ownBytes, heldBytes)) return false;
            if (share == null) {
                share = new Share();
                shares.put(sender, share);
            }
            share.heldBytes += chargedBytes;
            heldBytes += chargedBytes;
            share.lastTurn = Math.max(share.lastTurn, turn) + chargedBytes;
            letters.add(new Letter<>(sender, chargedBytes, share.lastTurn, added++, nowNanos, task, ifExpired));
        }
        return true;
    }

    /// Has this sender's waiting tasks run before the others', unless that takes it more than `leadBytes` ahead of its
    /// fair share. It is charged as ever, so however often it is hurried, the others lose only that much.
    public synchronized void hurry(S sender, long leadBytes) {
        Share share = shares.get(sender);
        if (share == null || share.lastTurn - turn > leadBytes) return;
        letters.stream()
                .filter(letter -> letter.sender.equals(sender))
                .sorted(Comparator.comparingLong(Letter::number))
                .forEachOrdered(hurried::add);
        letters.removeIf(letter -> letter.sender.equals(sender));
    }

    /// Runs or drops the task whose turn it is, if there is one. Call it on the loop.
    public void runNext() {
        Letter<S> next = take();
        if (next == null) return;
        (loop.nanoTime() - next.addedNanos > maxWaitNanos ? next.ifExpired : next.task).run();
    }

    /// Runs as many tasks as wait now, so that a sender cannot keep the loop here. Call it on the loop.
    public void runWaiting() {
        for (int left = size(); left > 0; left--) runNext();
    }

    public synchronized int size() {
        return letters.size() + hurried.size();
    }

    /// What all senders hold together.
    public synchronized long heldBytes() {
        return heldBytes;
    }

    public boolean isEmpty() {
        return size() == 0;
    }

    private synchronized @Nullable Letter<S> take() {
        Letter<S> next = hurried.poll();
        if (next == null) {
            next = letters.poll();
            if (next == null) return null;
            turn = next.turn;
        }
        long bytes = next.bytes;
        heldBytes -= bytes;
        shares.computeIfPresent(next.sender, (_, share) -> {
            share.heldBytes -= bytes;
            return share.heldBytes == 0 && share.lastTurn <= turn ? null : share;
        });
        // A lead is owed only to those who wait.
        if (heldBytes == 0 && !shares.isEmpty()) shares.clear();
        return next;
    }
}
