package meridian.client.core.write;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import meridian.client.Basis;
import meridian.protocol.operation.Outcome;
import meridian.protocol.port.Loop;

/// Tells a resend the outcome that this gateway has neither told nor [Shown] to anybody. The bank's other gateway may
/// have shown it, or taken over and told it a moment ago, and no timer can rule that out. One that this gateway
/// has never heard from may have taken over too. So it is called new only after the spares and the members have been
/// asked, since the resend.
public final class FirstAnswers {
    /// Less than [Submission#prolong] adds to a call, with the tick that ends a look.
    private static final long SHORTEST_LOOK_NANOS = 150_000_000;

    private static final long LONGEST_LOOK_NANOS = 1_000_000_000;

    record Due(Submission submission, int position, Outcome outcome, long height, int index, Basis basis) {
        void tell(boolean replayed) {
            submission.certify(position, outcome, height, index, replayed, basis);
        }
    }

    public interface Look {
        /// Tells by its position whether another gateway may have given an outcome before this was called.
        CompletableFuture<IntPredicate> at(List<Untold.Place> places, long deadlineNanos);
    }

    private final Loop loop;
    private final Callers callers;
    private Look toldElsewhere = (_, _) -> CompletableFuture.completedFuture(_ -> true);
    private List<Due> gathered = new ArrayList<>();
    private long life;

    FirstAnswers(Loop loop, Callers callers) {
        this.loop = loop;
        this.callers = callers;
    }

    public void lookWith(Look look) {
        toldElsewhere = look;
    }

    void tell(Due due) {
        if (callers.shown().has(due.height, due.index)) {
            due.tell(true);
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
        var _ = toldElsewhere
                .at(
                        all.stream()
                                .map(due -> new Untold.Place(due.height, due.index))
                                .toList(),
                        now + Math.clamp(leftNanos, SHORTEST_LOOK_NANOS, LONGEST_LOOK_NANOS))
                .whenComplete((wasTold, _) -> {
                    if (life != lifeBefore) return;
                    for (int i = 0; i < all.size(); i++)
                        all.get(i).tell(wasTold == null || callers.untold().era() != eraBefore || wasTold.test(i));
                    all.stream().map(Due::submission).distinct().forEach(callers::update);
                });
    }
}
