package meridian.replica.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// Which NOTARIZE votes can wait. While banks are answered after three trips, none waits for a lock, and in a stream of
/// blocks a lock on every third covers the others. Their votes are by then no news, which saves their checks, their
/// FINALIZEs and two syncs each. It only delays messages, as a network may.
///
/// Three trips need all members but one. With one missing, any other's hiccup makes banks wait for a lock, so votes
/// wait only while every member votes.
///
/// @param <V> a vote
public final class LockStride<V> {
    public static final int BLOCKS = 3;

    private static final int MAX_WAITING_PER_SEAT = 16;

    private record Waiting<V>(int seat, V vote, long sinceNanos) {}

    private final Timing timing;
    private final Deque<Waiting<V>> waiting = new ArrayDeque<>();
    private final int[] waitingBySeat;
    private final long[] votedNanos;
    private final boolean[] isLate;
    private long finalHeight;
    private long proposedHeight;
    private long actHeight;

    public LockStride(Timing timing, int seats, long nowNanos) {
        this.timing = timing;
        waitingBySeat = new int[seats];
        votedNanos = new long[seats];
        isLate = new boolean[seats];
        Arrays.fill(votedNanos, nowNanos - timing.nanos(Span.SILENCE));
    }

    /// The last view's blocks may never be notarized, so they cover nothing.
    public void enteredView() {
        proposedHeight = 0;
    }

    public void proposed(long height, boolean hasActs) {
        proposedHeight = Math.max(proposedHeight, height);
        if (hasActs) actHeight = Math.max(actHeight, height);
    }

    /// A vote that comes once its block is final was too late to save a bank the fourth trip.
    public void finalized(long height) {
        finalHeight = height;
    }

    /// Takes another member's NOTARIZE, and says whether it is kept for [#due].
    ///
    /// @param executedHeight nothing is executed ahead of an act, so banks wait for locks until this has reached it
    public boolean putsOff(int seat, V vote, long height, long executedHeight, long nowNanos) {
        if (height % BLOCKS == 0) isLate[seat] = height <= finalHeight;
        if (!isLate[seat]) votedNanos[seat] = nowNanos;
        if (height % BLOCKS == 0
                || height >= proposedHeight
                || actHeight > executedHeight
                || waitingBySeat[seat] == MAX_WAITING_PER_SEAT
                || !doAllVote(nowNanos)) return false;
        waitingBySeat[seat]++;
        waiting.add(new Waiting<>(seat, vote, nowNanos));
        return true;
    }

    /// Gives up the votes that a later block's should have overtaken by now.
    public List<V> due(long nowNanos) {
        var due = new ArrayList<V>();
        while (!waiting.isEmpty()
                && nowNanos - waiting.getFirst().sinceNanos() >= BLOCKS * timing.nanos(Span.BATCH_TICK)) {
            Waiting<V> next = waiting.removeFirst();
            waitingBySeat[next.seat()]--;
            due.add(next.vote());
        }
        return due;
    }

    private boolean doAllVote(long nowNanos) {
        long silenceNanos = timing.nanos(Span.SILENCE);
        int voters = 1;
        for (long nanos : votedNanos) {
            if (nowNanos - nanos < silenceNanos) voters++;
        }
        return voters >= votedNanos.length;
    }
}
