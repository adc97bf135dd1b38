package meridian.client.core;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import meridian.client.GatewayState;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Question;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Keeps the roster proven and current. It reads the bank's head to do so, which also shows a takeover or a new epoch
/// that no push did.
final class Rosters {
    private static final System.Logger LOG = System.getLogger(Rosters.class.getName());
    private static final long TIMEOUT_NANOS = 2_000_000_000L;
    private static final Duration PAUSE_WHILE_OPENING = Duration.ofMillis(50);

    /// How much later than its bank a gateway may hear of an act.
    private static final long LAG_NANOS = 1_000_000_000;

    private final int bank;
    private final Loop loop;
    private final Certificates certificates;
    private final Floor floor;
    private final Fitness fitness;
    private final Queries queries;
    private final Reads reads;
    private final Tenure tenure;
    private final Consumer<Roster> changed;
    private @Nullable Hash membership;
    private long provenHeight;
    private boolean polling;
    private boolean looking;
    private volatile Roster current;

    Rosters(
            Environment environment,
            Certificates certificates,
            Floor floor,
            Fitness fitness,
            Queries queries,
            Reads reads,
            Tenure tenure,
            Consumer<Roster> changed) {
        this.bank = environment.bank();
        this.loop = environment.loop();
        this.certificates = certificates;
        this.floor = floor;
        this.fitness = fitness;
        this.queries = queries;
        this.reads = reads;
        this.tenure = tenure;
        this.changed = changed;
        current = environment.roster();
    }

    /// For any thread.
    Roster current() {
        return current;
    }

    void poll() {
        if (polling || tenure.state() == GatewayState.STOPPED) return;
        polling = true;
        var _ = look(0, loop.nanoTime() + TIMEOUT_NANOS).whenComplete((head, _) -> {
            polling = false;
            // An opening waits for this, so after an outage there is little pause between attempts.
            if (head == null && tenure.isOpening()) loop.after(PAUSE_WHILE_OPENING, this::poll);
            if (head != null) {
                var _ = refreshIfChanged(head);
            }
        });
    }

    /// Callers are told that their bank cannot pay only on a roster that is no older than their calls.
    void answerBarredCallers() {
        List<Submission> barred = looking ? List.of() : tenure.writes().barred();
        if (barred.isEmpty()) return;
        looking = true;
        long deadlineNanos = loop.nanoTime() + TIMEOUT_NANOS;
        var _ = floor.confirm(deadlineNanos)
                .thenCompose(height -> look(height, deadlineNanos))
                .thenCompose(this::refreshIfChanged)
                .whenComplete((roster, _) -> {
                    looking = false;
                    if (roster != null) tenure.writes().stillBarred(barred);
                });
    }

    /// The roster, proven at ever later heights until it is as expected, for a moment at most.
    CompletableFuture<Roster> await(Predicate<Roster> expected, long deadlineNanos) {
        long now = loop.nanoTime();
        long untilNanos = now + Math.min(deadlineNanos - now, LAG_NANOS);
        return refresh(0, deadlineNanos).thenCompose(_ -> follow(expected, untilNanos));
    }

    private CompletableFuture<Reads.Head> look(long minHeight, long deadlineNanos) {
        long askedNanos = fitness.running();
        return reads.head(minHeight, route(), deadlineNanos).thenApply(head -> {
            fitness.looked(askedNanos);
            return head;
        });
    }

    private CompletableFuture<Roster> follow(Predicate<Roster> expected, long untilNanos) {
        if (expected.test(current) || untilNanos - loop.nanoTime() <= 0)
            return CompletableFuture.completedFuture(current);
        return refresh(provenHeight + 1, untilNanos)
                .thenCompose(_ -> follow(expected, untilNanos))
                .exceptionally(_ -> current);
    }

    private CompletableFuture<Roster> refreshIfChanged(Reads.Head head) {
        if (head.proof().summary().membership().equals(membership)) return CompletableFuture.completedFuture(current);
        return refresh(0, loop.nanoTime() + TIMEOUT_NANOS);
    }

    private CompletableFuture<Roster> refresh(long minHeight, long deadlineNanos) {
        long least = Math.max(minHeight, certificates.height());
        return queries.ask(new Question.Members(least), route(), deadlineNanos, (finding, anchor) -> {
            if (!(finding instanceof Finding.Members(var found, var records, var summary))) return null;
            long height = anchor.commit().height();
            boolean proves =
                    summary.isIn(anchor.commit()) && summary.membership().equals(found.hashWith(records));
            if (!proves || height < Math.max(least, provenHeight)) return null;
            provenHeight = height;
            membership = summary.membership();
            adopt(found);
            return found;
        });
    }

    private void adopt(Roster proven) {
        String before = fitness.barTo(tenure.paymentKey());
        fitness.follow(proven);
        String bar = fitness.barTo(tenure.paymentKey());
        if (bar != null && !bar.equals(before))
            LOG.log(Level.WARNING, proven.bank(bank).name() + " cannot pay: " + bar);
        if (!proven.equals(current)) {
            current = proven;
            changed.accept(proven);
        }
        if (before != null && bar == null) loop.post(tenure.writes()::readmitWaiting);
    }

    /// After an outage the members are back first, and each other node that is tried costs a handshake.
    private Nodes.Route route() {
        return tenure.isOpening() ? Nodes.Route.MEMBERS : Nodes.Route.FOLLOWERS;
    }
}
