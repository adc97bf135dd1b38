package meridian.testkit.load.drive;

import java.util.Comparator;
import java.util.PriorityQueue;
import meridian.testkit.load.traffic.Answers;
import org.jspecify.annotations.Nullable;

/// One bank's transfers that must be sent again, oldest first, and how fast. After a failure the bank pauses, and then
/// keeps only a window of transfers under way, which each outcome widens. So it sends as fast as the ledger certifies.
final class Resends {
    /// What a gateway's `Retry-After` says. An outcome ends the pause sooner, since it shows that there is room.
    private static final long AFTER_REFUSAL_NANOS = 1_000_000_000;

    private static final long AFTER_PENDING_NANOS = 100_000_000;
    private static final int LEAST_WINDOW = 2000;
    private static final int LEAST_CALLS = 64;

    /// Within what a gateway queues.
    private static final int LARGEST_WINDOW = 100_000;

    /// Consecutive transfers.
    ///
    /// @param followsOpenAttempt an earlier attempt at one of them may still apply
    record Run(int firstSequence, int count, boolean followsOpenAttempt) {}

    private final PriorityQueue<Answers> open = new PriorityQueue<>(Comparator.comparingInt(Answers::firstSequence));
    private final int leastAfterRefusal;
    private int underWay;
    private int window = LEAST_WINDOW;
    private boolean isRecovering;
    private long pausedUntilNanos;

    /// @param maxPerCall small calls are refused one by one, so fewer are kept under way
    Resends(int maxPerCall) {
        leastAfterRefusal = Math.min(LEAST_WINDOW, LEAST_CALLS * Math.min(maxPerCall, LEAST_WINDOW));
    }

    void sent(int count) {
        underWay += count;
    }

    /// These have a final answer, or have been given up.
    void ended(Answers run) {
        underWay -= run.count();
        if (!isRecovering || !run.isCertified()) return;
        window = Math.min(window + run.count(), LARGEST_WINDOW);
        pausedUntilNanos = 0;
    }

    void add(Answers run) {
        underWay -= run.count();
        open.add(run);
        window = Math.max(run.code() == Answers.REFUSED ? leastAfterRefusal : LEAST_WINDOW, window - run.count());
        isRecovering = true;
        long pauseNanos = run.code() == Answers.REFUSED ? AFTER_REFUSAL_NANOS : AFTER_PENDING_NANOS;
        if (run.answeredNanos() >= pausedUntilNanos) pausedUntilNanos = run.answeredNanos() + pauseNanos;
    }

    /// How many more transfers may be sent now.
    int room(long nowNanos) {
        if (!isRecovering) return Integer.MAX_VALUE;
        return nowNanos < pausedUntilNanos ? 0 : Math.max(0, window - underWay);
    }

    /// Takes the oldest. Its neighbours come with it, up to this many in all.
    @Nullable
    Run take(int limit) {
        Answers first = limit > 0 ? open.poll() : null;
        if (first == null) return null;
        int count = first.count();
        boolean followsOpenAttempt = first.code() == Reply.PENDING;
        for (Answers next = open.peek();
                next != null && next.firstSequence() == first.firstSequence() + count && count + next.count() <= limit;
                next = open.peek()) {
            count += open.remove().count();
            followsOpenAttempt |= next.code() == Reply.PENDING;
        }
        return new Run(first.firstSequence(), count, followsOpenAttempt);
    }

    /// All that is due has been sent.
    void caughtUp() {
        if (!open.isEmpty()) return;
        isRecovering = false;
        window = LEAST_WINDOW;
    }
}
