package meridian.client.core.write;

import static meridian.client.GatewayState.OPENING;
import static meridian.client.GatewayState.WRITING;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.core.port.Environment;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.core.trust.Certificates;
import meridian.client.core.trust.Fitness;
import meridian.client.core.trust.Floor;
import meridian.client.core.trust.Nodes;
import meridian.client.core.write.Admission.Denial;
import meridian.protocol.flow.Budget;
import org.jspecify.annotations.Nullable;

/// What becomes of each submission: it is admitted, forwarded to the writer, waits, or is turned away.
///
/// A write that is turned away was never sent. Its new ids are `unknown` unless [Refusals] learns more.
public final class Writes {
    /// Beyond those queued: room for a full window, for retries that wait on it, and for what piles up while the
    /// gateway's process is paused and while it then looks.
    static final int WAITING_BEYOND_QUEUE = 1_000_000;

    /// Nobody waits for the index, so it may fall this many queues behind: over a second of the largest bank's load.
    private static final int INDEX_SLACK = 5;

    /// More than a turn of the [Inbox] can add.
    private static final int RELEASED_PER_TURN = 4 * Inbox.TURN_WEIGHT;

    private static final String RESTARTED = "restarted";

    /// In its parcel, among the open ids and in the frame to the members.
    private static final long BYTES_OF_AN_OPERATION = 200;

    private record Held(Submission submission, long untilNanos) {}

    private final Environment environment;
    private final Tenure tenure;

    private final Fitness fitness;
    private final Consumer<Submission> forward;
    private final Callers callers;
    private final Refusals refusals;
    private final Budget.Claim heap;
    private final ArrayDeque<Held> held = new ArrayDeque<>();

    /// Those with a checked transfer that waits for room in the ledger's window, or for a proof of it.
    private final Set<Submission> withheld = new LinkedHashSet<>();

    private Turns turns = new Turns();
    private boolean isReleasePlanned;

    Writes(
            Environment environment,
            Tenure tenure,
            Nodes nodes,
            Certificates certificates,
            Floor floor,
            Fitness fitness,
            Consumer<Submission> forward) {

        this.forward = forward;
        this.environment = environment;
        this.tenure = tenure;
        this.fitness = fitness;

        heap = environment.heap().queue().newClaim();
        callers = new Callers(environment.loop(), this::whyUnanswered);
        refusals = new Refusals(environment, certificates, floor, nodes, callers, tenure::seemsAlone);
    }

    public Refusals refusals() {
        return refusals;
    }

    public Callers callers() {
        return callers;
    }

    /// Safe on any thread, where it may still meet the outbox of the last life.
    void offered(Submission submission) {
        tenure.outbox().offered(submission);
    }

    /// Takes a caller's operations. They are signed at the next [Outbox#flush].
    public void submit(Submission submission) {
        if (submission.isOutdated()) {
            callers.leavePending(submission, RESTARTED);
            return;
        }
        if (tenure.isLive() && isAdmitting()) admit(submission);
        else if (tenure.isOpening()) replayIndexed(submission);
        int limit = environment.settings().maxQueuedOperations() + (isAdmitting() ? WAITING_BEYOND_QUEUE : 0);
        if (!tenure.isLive()) callers.leavePending(submission, Reasons.STOPPED);
        else if (callers.operations() > limit) callers.leavePending(submission, Reasons.OVERLOADED);
        else callers.update(submission);
    }

    /// A restart ceremony has been heard of.
    public void restarted() {
        for (Submission submission : callers.waiting()) {
            if (submission.isOutdated()) callers.leavePending(submission, RESTARTED);
        }
    }

    /// A new life knows no label, since its opening may have voided the writes.
    void lifeEnded() {
        turns = new Turns();
        held.clear();
        withheld.clear();

        refusals.lifeEnded();
    }

    void tick() {
        turns.forgetDepartedCallers();
        withheld.removeIf(Submission::isAnswered);
        refusals.tick();
        weigh();

        if (!isReleasePlanned) release();
    }

    /// Only a refusal waits for a look. What there is room for is signed at once, and its certificate is a look too.
    /// A turn is short, or the gateways on this thread would take it for a freeze and hold their writes again.
    private void release() {
        isReleasePlanned = false;
        int done = 0;
        while (done < RELEASED_PER_TURN
                && !held.isEmpty()
                && (denial(held.element().submission) == null || isDue(held.element()))) {
            Submission submission = held.remove().submission;
            if (isAdmitting()) admitWithFollowers(submission);
            callers.update(submission);
            done += Math.max(1, submission.size());
        }
        if (done > 0) tenure.outbox().flush();
        isReleasePlanned = done >= RELEASED_PER_TURN;
        if (isReleasePlanned) environment.loop().after(0, this::release);
    }

    private boolean isDue(Held write) {
        return fitness.running() - write.untilNanos >= 0;
    }

    public void readmitWaiting() {
        for (Submission submission : callers.waiting()) {
            if (!isAdmitting()) break;
            admit(submission);
            callers.update(submission);
        }
        tenure.outbox().flush();
    }

    void withhold(Submission submission) {
        withheld.add(submission);
    }

    boolean withholds() {
        return !withheld.isEmpty();
    }

    void readmitWithheld() {
        if (withheld.isEmpty()) return;
        for (Submission submission : takeWithheld()) {
            if (!isAdmitting()) break;
            admit(submission);
            callers.update(submission);
        }
        tenure.outbox().flush();
    }

    private List<Submission> takeWithheld() {
        List<Submission> open =
                withheld.stream().filter(each -> !each.isAnswered()).toList();
        withheld.clear();
        return open;
    }

    /// Those who wait while the bank seems unable to pay. It may have been reinstated a moment ago, so they are
    /// answered only after a look at the ledger: see [#stillBarred].
    public List<Submission> barred() {
        return bar() == null ? List.of() : callers.waiting();
    }

    /// The roster has been proven since these began to wait.
    public void stillBarred(List<Submission> submissions) {
        String bar = bar();
        if (bar == null || !tenure.isLive()) return;
        for (Submission submission : submissions) {
            turns.takeWaiting().forEach(early -> callers.leavePending(early, bar));
            lookUp(submission, refusal(bar));
            submission.leaveRestPending(bar);
            callers.update(submission);
        }
    }

    /// No writer can be reached, and without a quorum none can take over. Known ids still have their outcomes.
    public void answerWithoutWriter(Submission submission) {
        // What the index has yet to take may hold an outcome that this gateway gave while it wrote.
        Status ofTheRest = tenure.chain().unindexedOperations() > 0 ? Status.PENDING : Status.UNKNOWN;
        lookUp(submission, new Denial(ofTheRest, Reasons.NO_QUORUM, false));

        callers.leavePending(submission, Reasons.NOT_THE_WRITER);
    }

    /// Whether its index has hung for so long that this gateway cannot pay, and should let another take over.
    public boolean isDisabled() {
        return tenure.chain().isIndexStalled() && (tenure.state() != WRITING || isFull());
    }

    /// An opening can take long, and an id that the index has need not wait for it.
    private void replayIndexed(Submission submission) {
        if (!tenure.trustsIndex()) return;
        try {
            Admission.replay(environment.store(), tenure, submission);

        } catch (DamagedIndexException e) {
            tenure.indexFailed(e);
        }
    }

    private boolean isAdmitting() {
        return tenure.state() != OPENING && bar() == null;
    }

    private @Nullable String bar() {
        return fitness.barTo(tenure.paymentKey());
    }

    private String whyUnanswered() {
        String bar = bar();
        if (bar != null) return bar;
        if (!fitness.isStuck()) return Reasons.TIMEOUT;
        return fitness.whyStuck().equals(Reasons.SHARE_USED_UP) ? Reasons.OVERLOADED : Reasons.CHAIN_STUCK;
    }

    /// One that would be turned away on old news waits until there has been time for new, and all later ones behind it.
    private void admit(Submission submission) {
        if (tenure.state() != WRITING && submission.needsFunds()) submission.leaveRestPending(Reasons.NOT_THE_WRITER);
        else if (tenure.state() != WRITING) forward.accept(submission);
        else if (held.isEmpty() && !(fitness.hasJustWoken() && lacksRoomFor(submission)))
            admitWithFollowers(submission);
        else held.add(new Held(submission, fitness.lookingUntilNanos()));
    }

    /// Admits a submission, and then those that waited for their turn behind it.
    private void admitWithFollowers(Submission submission) {
        List<Submission> next = admitInTurn(submission);
        if (next.isEmpty()) return;
        var due = new ArrayDeque<>(next);
        while (!due.isEmpty() && tenure.state() == WRITING) {
            Submission follower = due.remove();
            due.addAll(admitInTurn(follower));
            callers.update(follower);
        }
    }

    /// One whose turn has not come waits, unless nothing new is accepted anyway.
    private List<Submission> admitInTurn(Submission submission) {
        Denial denial = denial(submission);
        boolean isItsTurn = turns.hasCome(callers.finished().turnOf(submission));
        if (denial != null) turnAwayThoseOutOfTurn(denial);
        if (tenure.state() != WRITING) return List.of();
        if (!isItsTurn && denial == null) turns.await(submission);
        else if (lookUp(submission, denial) && isItsTurn) return turns.passed(submission);
        return List.of();
    }

    /// They came earlier and may hold the same ids, which must not be signed after a refusal.
    private void turnAwayThoseOutOfTurn(Denial denial) {
        var earlier = new ArrayList<>(takeWithheld());
        earlier.addAll(turns.takeWaiting());
        for (Submission early : earlier) {
            if (tenure.state() != WRITING) return;
            lookUp(early, denial);
            callers.update(early);
        }
    }

    /// Says whether the index could be read.
    private boolean lookUp(Submission submission, @Nullable Denial denial) {
        Denial told = denial == null ? null : denialOf(submission, denial);
        if (told != null && !tenure.trustsIndex()) {
            // An index that waits to be confirmed after a ceremony may hold the outcome, which is then not unknown.
            submission.answerRest(tenure.chain().isDoubted() ? Status.PENDING : told.status(), told.reason());
            return true;
        }
        try {
            Admission.admit(environment.store(), tenure, submission, told);
            weigh();
            if (submission.awaitsProof()) refusals.prove(submission);
            return true;
        } catch (DamagedIndexException e) {
            tenure.indexFailed(e);
            return false;
        }
    }

    /// Only a writer's opening rules out what an earlier life or another gateway did with this very call.
    private Denial denialOf(Submission submission, Denial denial) {
        if (!submission.mayBeSigned()) return denial;
        boolean isElsewhere = submission.isForwarded() && bar() == null && !denial.isProvable();
        return new Denial(Status.PENDING, isElsewhere ? Reasons.NOT_THE_WRITER : denial.reason(), denial.isProvable());
    }

    private Denial refusal(String reason) {
        return Denial.unknown(reason, tenure.state() == WRITING && !tenure.mayBeSuperseded() && refusals.canBeProven());
    }

    private @Nullable Denial denial(Submission submission) {
        // To sign is always safe, and is the quickest look: if another gateway has taken over, the batch is void.
        if (!lacksRoomFor(submission) && (fitness.hasQuorum() || fitness.hasJustWoken())) return null;
        if (!fitness.hasQuorum()) return refusal(Reasons.NO_QUORUM);
        if (isDisabled()) return Denial.unknown(Reasons.CHAIN_STUCK, false);
        return refusal(Reasons.OVERLOADED);
    }

    private void weigh() {
        heap.resize(BYTES_OF_AN_OPERATION
                * (tenure.outbox().openOperations() + tenure.chain().unindexedOperations()));
    }

    private boolean lacksRoomFor(Submission submission) {
        return isFull() || !environment.heap().queue().hasRoomFor(BYTES_OF_AN_OPERATION * submission.size());
    }

    private boolean isFull() {
        Outbox outbox = tenure.outbox();
        int backlog = outbox.queuedOperations() + tenure.chain().unindexedOperations() / INDEX_SLACK;
        return backlog >= environment.settings().maxQueuedOperations() || outbox.isBackedUp();
    }
}
