package meridian.client.core;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import meridian.client.Basis;
import meridian.protocol.operation.Outcome;
import meridian.protocol.port.Loop;

/// Tells a resend the outcome that this gateway has told nobody. The bank's other gateway may have taken over and told
/// it a moment ago, and no timer can rule that out. So where there is one, it is called new only after a look at the
/// ledger that began after the resend.
final class FirstAnswers {
    /// Less than [Submission#prolong] adds to a call, with the tick that ends a look.
    private static final long SHORTEST_LOOK_NANOS = 150_000_000;

    private static final long LONGEST_LOOK_NANOS = 1_000_000_000;

    record Due(Submission submission, int position, Outcome outcome, long height, int index, Basis basis) {
        void tell(boolean replayed) {
            submission.certify(position, outcome, height, index, replayed, basis);
        }
    }

    private final Loop loop;
    private final Callers callers;
    private LongFunction<CompletableFuture<Boolean>> isStillWriter = _ -> CompletableFuture.completedFuture(false);
    private List<Due> gathered = new ArrayList<>();
    private long life;

    FirstAnswers(Loop loop, Callers callers) {
        this.loop = loop;
        this.callers = callers;
    }

    /// @param look takes a deadline, and proves whether this gateway wrote until after it was called
    void lookWith(LongFunction<CompletableFuture<Boolean>> look) {
        isStillWriter = look;
    }

    void tell(Due due) {
        if (!callers.untold().hasTwin()) {
            due.tell(false);
            return;
        }
        due.submission.prolong();
        if (gathered.isEmpty()) loop.post(this::look);
        gathered.add(due);
    }

    /// The next life answers those who wait, since a restart ceremony may have voided their outcomes.
    void lifeEnded() {
        life++;
        gathered.clear();
    }

    private void look() {
        List<Due> all = gathered;
        if (all.isEmpty()) return;
        gathered = new ArrayList<>();
        long now = loop.nanoTime();
        long leftNanos = all.stream()
                .mapToLong(due -> due.submission.deadlineNanos() - now)
                .min()
                .orElseThrow();
        long lifeBefore = life;
        long eraBefore = callers.untold().era();
        var _ = isStillWriter
                .apply(now + Math.clamp(leftNanos, SHORTEST_LOOK_NANOS, LONGEST_LOOK_NANOS))
                .whenComplete((isWriter, _) -> {
                    if (life != lifeBefore) return;
                    boolean isFirst =
                            isWriter != null && isWriter && callers.untold().era() == eraBefore;
                    all.forEach(due -> due.tell(!isFirst));
                    all.stream().map(Due::submission).distinct().forEach(callers::update);
                });
    }
}
