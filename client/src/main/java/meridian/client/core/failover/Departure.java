package meridian.client.core.failover;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.client.core.trust.Fitness;
import meridian.client.core.write.Submission;
import meridian.client.core.write.Tenure;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// A planned stop. A writer goes on paying until a spare's opening has deposed it, and then forwards what is open, so
/// its callers wait only as through any takeover.
public final class Departure {
    private static final long REVIEW_NANOS = 5_000_000;

    private final Loop loop;
    private final Tenure tenure;
    private final Fitness fitness;
    private final Spare spare;
    private final Guests guests;
    private @Nullable CompletableFuture<@Nullable Void> over;

    public Departure(Loop loop, Tenure tenure, Fitness fitness, Spare spare, Guests guests) {
        this.loop = loop;
        this.tenure = tenure;
        this.fitness = fitness;
        this.spare = spare;
        this.guests = guests;
    }

    /// Completes once the calls that are open now have their answers and no spare is about to take over, or when
    /// waiting is of no more use. A gateway leaves only once.
    public CompletableFuture<@Nullable Void> begin(long deadlineNanos) {
        if (over != null) return over;
        var ending = new CompletableFuture<@Nullable Void>();
        over = ending;
        spare.setLeaving(true);
        review(ending, tenure.writes().callers().waiting(), deadlineNanos);
        return ending;
    }

    /// The gateway has been told to write after all.
    public void callOff() {
        if (over == null) return;
        over.complete(null);
        over = null;
        spare.setLeaving(false);
    }

    private void review(CompletableFuture<@Nullable Void> ending, List<Submission> calls, long deadlineNanos) {
        if (ending.isDone()) return;
        List<Submission> open =
                calls.stream().filter(call -> !call.isAnswered()).toList();
        boolean isDone = !guests.askToTakeOver() && open.isEmpty();
        if (isDone || !tenure.isLive() || fitness.lacksQuorum() || deadlineNanos - loop.nanoTime() <= 0) {
            // A moment later, so that the last letters have left.
            loop.after(REVIEW_NANOS, () -> ending.complete(null));
        } else {
            loop.after(REVIEW_NANOS, () -> review(ending, open, deadlineNanos));
        }
    }
}
