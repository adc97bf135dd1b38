package meridian.client.core.write;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Supplier;
import meridian.client.Await;
import meridian.client.Basis;
import meridian.protocol.port.Loop;
import meridian.protocol.stage.Stage;
import meridian.protocol.stage.StageCounter;
import meridian.protocol.stage.StageTotals;

/// The submissions whose callers still wait, in order of arrival. One timer serves all their deadlines, since a
/// timer cannot be cancelled and nearly every submission is answered long before its own.
public final class Callers {
    private static final long LEAST_SWEEP_GAP_NANOS = 5_000_000;

    private final Loop loop;
    private final Supplier<String> whyUnanswered;
    private final Wishes wishes;
    private final StageCounter stages = new StageCounter(Stage.AT_GATEWAY);
    private final LinkedHashSet<Submission> waiting = new LinkedHashSet<>();
    private final FinishedTurns finished = new FinishedTurns();
    private int operations;
    private int takingEarly;
    private boolean sweepPlanned;
    private long sweepNanos;

    /// @param whyUnanswered the reason to give those whose time runs out
    Callers(Loop loop, Supplier<String> whyUnanswered) {

        this.loop = loop;

        wishes = new Wishes(loop::nanoTime, waiting::isEmpty);
        this.whyUnanswered = whyUnanswered;
    }

    public Wishes wishes() {
        return wishes;
    }

    public FinishedTurns finished() {
        return finished;
    }

    /// Safe on any thread.
    public StageTotals stages() {
        return stages.totals();
    }

    /// Counts the stages of that many of a submission's operations, whose certificate has just been verified.
    void certified(Submission submission, int count, Basis basis, long sealedNanos, long signedNanos) {
        wishes.needed(basis);
        if (basis == Basis.COMMIT && submission.await() == Await.FIRST) wishes.needed(Basis.LOCKED);
        stages.add(count, submission.calledNanos(), sealedNanos, signedNanos, loop.nanoTime());
    }

    /// The COMMIT certificate has come for that many operations, whose callers were answered at that time.
    void confirmed(int count, long answeredNanos) {
        stages.extend(Stage.CONFIRM, count, loop.nanoTime() - answeredNanos);
    }

    long nanoTime() {
        return loop.nanoTime();
    }

    /// The size of all waiting submissions together.
    public int operations() {
        return operations;
    }

    /// Whether any of them takes an answer from an early certificate.
    boolean wantEarly() {
        return takingEarly > 0;
    }

    public List<Submission> waiting() {
        return List.copyOf(waiting);
    }

    /// Hands a submission back if it is fully answered, and otherwise keeps it until it is or its time runs out.
    public void update(Submission submission) {
        submission.endIfSpareMustHear();
        if (submission.isAnswered()) {
            if (waiting.remove(submission)) count(submission, -1);
            finished.answered(submission);
            submission.handBack();
        } else if (waiting.add(submission)) {
            count(submission, 1);
            sweepBy(submission.expiryNanos());
        }
    }

    public void leavePending(Submission submission, String reason) {
        submission.proofEnded();
        submission.leaveRestPending(reason);
        update(submission);
    }

    void leaveAllPending(String reason) {
        for (var submission : waiting()) leavePending(submission, reason);
    }

    private void count(Submission submission, int sign) {
        operations += sign * submission.size();
        if (submission.await() == Await.FIRST) takingEarly += sign;
        else wishes.needed(Basis.COMMIT);
    }

    private void sweepBy(long deadlineNanos) {
        if (sweepPlanned && deadlineNanos - sweepNanos > -LEAST_SWEEP_GAP_NANOS) return;
        long now = loop.nanoTime();
        long delayNanos = Math.max(deadlineNanos - now, LEAST_SWEEP_GAP_NANOS);
        long plannedNanos = now + delayNanos;
        sweepPlanned = true;
        sweepNanos = plannedNanos;
        loop.after(delayNanos, () -> {
            if (sweepPlanned && sweepNanos == plannedNanos) sweep();
        });
    }

    private void sweep() {
        sweepPlanned = false;
        long now = loop.nanoTime();
        for (var submission : waiting()) {
            if (submission.expiryNanos() - now <= 0) leavePending(submission, whyUnanswered.get());
            else sweepBy(submission.expiryNanos());
        }
    }
}
