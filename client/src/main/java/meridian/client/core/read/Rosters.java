package meridian.client.core.read;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import meridian.client.GatewayState;
import meridian.client.ProvenPage;
import meridian.client.UnavailableException;
import meridian.client.core.port.Environment;
import meridian.client.core.trust.Certificates;
import meridian.client.core.trust.Fitness;
import meridian.client.core.trust.Floor;
import meridian.client.core.trust.Nodes;
import meridian.client.core.trust.Queries;
import meridian.client.core.write.Submission;
import meridian.client.core.write.Tenure;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Question;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.FeedSection;
import meridian.protocol.proof.Receipt;
import meridian.protocol.proof.RosterPages;
import meridian.protocol.proof.RosterProof;
import meridian.protocol.proof.WindowSummary;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import org.jspecify.annotations.Nullable;

/// Keeps the roster proven and current: until a node has proven one in this life, it is the founding one.
/// It reads the bank's head to do so, which also shows a takeover or a new epoch
/// that no push did.
public final class Rosters {
    private static final System.Logger LOG = System.getLogger(Rosters.class.getName());
    private static final long TIMEOUT_NANOS = 2_000_000_000L;
    private static final Duration PAUSE_WHILE_OPENING = Duration.ofMillis(50);

    /// How much later than its bank a gateway may hear of an act.
    private static final long LAG_NANOS = 1_000_000_000;

    private record Fetch(long least, CompletableFuture<Commit> proven) {}

    private final int bank;
    private final Loop loop;
    private final Certificates certificates;
    private final Floor floor;
    private final Fitness fitness;
    private final Queries queries;
    private final Reads reads;
    private final Tenure tenure;
    private final Agents agents;
    private final Consumer<Roster> changed;
    private @Nullable Hash membership;
    private Hash records = Hash.ZERO;
    private long provenHeight;
    private @Nullable Supplier<RosterProof> proof;
    private RosterPages pages = RosterPages.NONE;
    private @Nullable Fetch fetching;
    private boolean polling;
    private boolean looking;
    private boolean scouting;
    private final Roster founding;
    private Roster contacts;
    private volatile Roster current;
    private volatile boolean isProven;

    public Rosters(
            Environment environment,
            Certificates certificates,
            Floor floor,
            Fitness fitness,
            Queries queries,
            Reads reads,
            Tenure tenure,
            Agents agents,
            Consumer<Roster> changed) {
        this.bank = environment.bank();
        this.loop = environment.loop();
        this.certificates = certificates;
        this.floor = floor;
        this.fitness = fitness;
        this.queries = queries;
        this.reads = reads;
        this.tenure = tenure;
        this.agents = agents;
        this.changed = changed;
        founding = environment.genesis().roster();
        current = founding;
        contacts = environment.roster();
    }

    /// For any thread.
    public Roster current() {
        return current;
    }

    /// For any thread.
    public boolean isProven() {
        return isProven;
    }

    /// Whom to ask. It may come from a file that anyone wrote, so nothing else may rest on it.
    public Roster contacts() {
        return contacts;
    }

    /// A restart ceremony may have voided the roster's height, and with it a bank's admission.
    public void restarted() {
        isProven = false;
        current = founding;
        membership = null;
        provenHeight = 0;
        fetching = null;
        agents.restarted();
        tenure.rules().restarted();
    }

    /// A roster that is no older than this call, by when the [Agents] are no older either.
    public CompletableFuture<Roster> confirm(long deadlineNanos) {
        return floor.confirm(deadlineNanos)
                .thenCompose(height -> look(height, deadlineNanos))
                .thenCompose(this::refreshIfChanged);
    }

    /// Proves the roster anew, at this height or a later one.
    public CompletableFuture<RosterProof> proof(long minHeight, long deadlineNanos) {
        return prove(minHeight, deadlineNanos).thenApply(_ -> {
            floor.give(provenHeight);
            return Objects.requireNonNull(proof).get();
        });
    }

    /// A roster of this height or a later one. It costs a fetch only if the roster has changed.
    public CompletableFuture<Roster> from(long minHeight, long deadlineNanos) {
        return reads.headFrom(floor.leastState(minHeight), deadlineNanos)
                .thenCompose(head -> once(
                        head.proof().summary().membership().equals(membership),
                        head.anchor().commit().height(),
                        deadlineNanos));
    }

    /// Returns the page once the roster names every bank in it.
    public CompletableFuture<ProvenPage> named(ProvenPage page, long deadlineNanos) {
        tenure.rules().inBlock(page.page().end().stamp(), page.throughHeight());
        tenure.yieldToUnknownRules();
        int highest = 0;
        for (FeedSection section : page.page().sections()) highest = Math.max(highest, section.highestBank());
        return once(current.hasBank(highest), page.throughHeight(), deadlineNanos)
                .thenApply(_ -> page);
    }

    /// Likewise for every bank of a state.
    CompletableFuture<Reads.Head> named(Reads.Head head, long deadlineNanos) {
        int banks = head.proof().summary().bankNames().leaves();
        return once(current.hasBank(banks - 1), head.anchor().commit().height(), deadlineNanos)
                .thenApply(_ -> head);
    }

    /// Returns the receipt once the roster has the names that its file needs.
    public CompletableFuture<Receipt> named(Receipt receipt, long deadlineNanos) {
        int banks = receipt.proof().batch().summary().bankNames().leaves();
        return once(current.hasBank(banks - 1), receipt.anchor().commit().height(), deadlineNanos)
                .thenApply(_ -> receipt);
    }

    private CompletableFuture<Roster> once(boolean isKnown, long height, long deadlineNanos) {
        return isKnown || provenHeight >= height
                ? CompletableFuture.completedFuture(current)
                : refresh(height, deadlineNanos);
    }

    public void poll() {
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

    /// Asks the standbys and members in turn for any later height. The committee that this gateway knows may have
    /// ended long ago, and its last members may be gone or lying.
    public void scout() {
        if (scouting || tenure.state() == GatewayState.STOPPED) return;
        scouting = true;
        var _ = reads.newHead(certificates.height() + 1, Nodes.Route.ARCHIVES, loop.nanoTime() + TIMEOUT_NANOS)
                .whenComplete((_, _) -> scouting = false);
    }

    /// Callers are told that their bank cannot pay only on a roster that is no older than their calls.
    public void answerBarredCallers() {
        List<Submission> barred = looking ? List.of() : tenure.writes().barred();
        if (barred.isEmpty()) return;
        looking = true;
        var _ = confirm(loop.nanoTime() + TIMEOUT_NANOS).whenComplete((roster, _) -> {
            looking = false;
            if (roster != null) tenure.writes().stillBarred(barred);
        });
    }

    /// The roster, proven at ever later heights until it is as expected, for a moment at most.
    public CompletableFuture<Roster> await(Predicate<Roster> expected, long deadlineNanos) {
        long now = loop.nanoTime();
        long untilNanos = now + Math.min(deadlineNanos - now, LAG_NANOS);
        return refresh(0, deadlineNanos).thenCompose(_ -> follow(expected, untilNanos));
    }

    private CompletableFuture<Reads.Head> look(long minHeight, long deadlineNanos) {
        long askedNanos = fitness.running();
        return reads.newHead(minHeight, route(), deadlineNanos).thenApply(head -> {
            WindowSummary window = head.proof().summary().window();
            tenure.sawRules(
                    window == null ? null : window.stamp(),
                    head.anchor().commit().height());
            fitness.looked(askedNanos);
            long timeMillis = head.anchor().commit().timeMillis();
            fitness.follow(bank, head.proof().state().usage().log(), timeMillis);
            agents.sawDay(head.proof().summary().day(), timeMillis);
            // The founding roster may give another quota.
            tenure.proved(head.proof().state().head().sequence(), isProven ? head.window(current) : null, askedNanos);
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
        long deadlineNanos = loop.nanoTime() + TIMEOUT_NANOS;
        Hash state = head.proof().summary().membership();
        CompletableFuture<Commit> proven = state.equals(membership)
                ? CompletableFuture.completedFuture(head.anchor().commit())
                : prove(0, deadlineNanos);
        return proven.thenCompose(commit -> followAgents(commit, deadlineNanos)).thenApply(_ -> current);
    }

    /// @param commit one whose membership state is that of the present roster
    private CompletableFuture<Void> followAgents(Commit commit, long deadlineNanos) {
        return agents.follow(Objects.requireNonNull(membership), records, commit, route(), deadlineNanos);
    }

    private CompletableFuture<Roster> refresh(long minHeight, long deadlineNanos) {
        return prove(minHeight, deadlineNanos).thenApply(_ -> current);
    }

    private CompletableFuture<Commit> prove(long minHeight, long deadlineNanos) {
        return proveFrom(Math.max(minHeight, certificates.height()), deadlineNanos);
    }

    /// A fetch that is under way may bring all that is needed, and its answer may be large. So it is waited for, unless
    /// it asks for a later height, which may be slow to come.
    private CompletableFuture<Commit> proveFrom(long least, long deadlineNanos) {
        Fetch earlier = fetching;
        if (earlier == null || earlier.proven().isDone() || earlier.least() > least) return fetch(least, deadlineNanos);
        var turn = new CompletableFuture<@Nullable Commit>();
        var _ = earlier.proven().whenComplete((commit, _) -> turn.complete(commit));
        loop.after(
                Math.max(0, deadlineNanos - loop.nanoTime()),
                () -> turn.completeExceptionally(new UnavailableException("no node proved the roster in time")));
        return turn.thenCompose(commit -> commit != null && commit.height() >= least
                ? CompletableFuture.completedFuture(commit)
                : proveFrom(least, deadlineNanos));
    }

    private CompletableFuture<Commit> fetch(long least, long deadlineNanos) {
        Roster known = contacts;
        if (agents.hasNewForms()) pages = pages.following(known);
        Question question =
                agents.hasNewForms() ? new Question.RosterChanges(least, pages.digest()) : new Question.Members(least);
        CompletableFuture<Commit> proven = queries.ask(question, route(), deadlineNanos, (finding, anchor) -> {
            Finding whole = finding instanceof Finding.RosterChanges changes ? changes.appliedTo(known) : finding;
            if (!(whole instanceof Finding.Members(var found, var itsRecords, var summary))) return null;
            long height = anchor.commit().height();
            boolean proves =
                    summary.isIn(anchor.commit()) && summary.membership().equals(found.hashWith(itsRecords));
            if (!proves || height < Math.max(least, provenHeight)) return null;
            provenHeight = height;
            certificates.trust(found, height);
            membership = summary.membership();
            records = itsRecords;
            proof = () -> new RosterProof(
                    found, itsRecords, summary, anchor, certificates.epochs().handoversFor(anchor.certificate()));
            adopt(found);
            return anchor.commit();
        });
        fetching = new Fetch(least, proven);
        return proven;
    }

    private void adopt(Roster proven) {
        String before = fitness.barTo(tenure.paymentKey());
        fitness.follow(proven);
        String bar = fitness.barTo(tenure.paymentKey());
        if (bar != null && !bar.equals(before))
            LOG.log(Level.WARNING, proven.bank(bank).name() + " cannot pay: " + bar);
        if (!isProven || !proven.equals(current)) {
            current = proven;
            contacts = proven;
            isProven = true;
            changed.accept(proven);
        }
        if (before != null && bar == null) loop.post(tenure.writes()::readmitWaiting);
    }

    /// After an outage the members are back first, and each other node that is tried costs a handshake.
    private Nodes.Route route() {
        return tenure.isOpening() ? Nodes.Route.MEMBERS : Nodes.Route.FOLLOWERS;
    }
}
