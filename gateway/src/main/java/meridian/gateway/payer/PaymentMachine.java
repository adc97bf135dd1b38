package meridian.gateway.payer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.client.OfferedNames;
import meridian.client.Reasons;
import meridian.client.Rival;
import meridian.client.Status;
import meridian.gateway.iso.Decision;
import meridian.gateway.iso.Finality;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Stored;
import meridian.gateway.letter.SignedVerdict;
import meridian.gateway.limit.Debit;
import meridian.gateway.payer.PaymentEvent.Answered;
import meridian.gateway.payer.PaymentEvent.Conclude;
import meridian.gateway.payer.PaymentEvent.Failed;
import meridian.gateway.payer.PaymentEvent.Found;
import meridian.gateway.payer.PaymentEvent.GoOn;
import meridian.gateway.payer.PaymentEvent.Held;
import meridian.gateway.payer.PaymentEvent.NoVerdict;
import meridian.gateway.payer.PaymentEvent.Said;
import meridian.gateway.payer.PaymentEvent.Told;
import meridian.gateway.payer.PaymentEvent.Used;
import meridian.gateway.payer.PaymentState.Asking;
import meridian.gateway.payer.PaymentState.Behind;
import meridian.gateway.payer.PaymentState.Closing;
import meridian.gateway.payer.PaymentState.Confirming;
import meridian.gateway.payer.PaymentState.Counting;
import meridian.gateway.payer.PaymentState.Doubting;
import meridian.gateway.payer.PaymentState.Ended;
import meridian.gateway.payer.PaymentState.Fetching;
import meridian.gateway.payer.PaymentState.Glancing;
import meridian.gateway.payer.PaymentState.Goal;
import meridian.gateway.payer.PaymentState.Looking;
import meridian.gateway.payer.PaymentState.New;
import meridian.gateway.payer.PaymentState.Saving;
import meridian.gateway.payer.PaymentState.Searching;
import meridian.gateway.payer.PaymentState.Submitted;
import meridian.gateway.payer.PaymentState.Telling;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.SealNames;
import org.jspecify.annotations.Nullable;

/// Settles one transaction, so that every final answer is certified and is about the transaction that was sent. It
/// asks nobody and reads no clock: [#next] gives the state whose question its shard is to ask.
///
/// As a rule it glances at its ids, asks its payee and submits. Only where an id turns out to be used is that
/// operation fetched, and the transaction decided anew. Whatever a glance misses, the bank's writer finds.
final class PaymentMachine {
    /// Pending: the id was taken by an operation that never reached the ledger.
    private static final String ID_FREED = "id_freed";

    /// Pending: other copies kept taking ids that it may have had.
    private static final String CONTENDED = "contended";

    private static final int MOST_SUBMISSIONS = 4;

    private final PaymentPlan plan;
    private final PayTerms terms;
    private final Instruction sent;
    private Decision decision;

    /// What stands in for paying it unasked, once that is known.
    private @Nullable Decision heard;

    /// Of its offer, since the bank's secret may change before the verdict comes.
    private @Nullable Seal offered;

    private @Nullable SignedVerdict verdict;

    /// A certified rejection, while [Goal#WARN] is pursued.
    private @Nullable Settlement rejection;

    /// By key, the payments of earlier releases that may be this one.
    private Map<UUID, UUID> earlier = Map.of();

    /// By id or key, what the last look has fetched.
    private Map<UUID, Stored> stored = Map.of();

    /// The ids or keys that are being fetched.
    private List<UUID> sought = List.of();

    /// Its own id is used, so that submitting it can pay nothing more.
    private boolean isResent;

    /// The writer has turned its acceptance down, so unless its id is used its payee is asked again.
    private boolean isStale;

    /// Of its latest offer.
    private long deadlineMs;

    /// Under which its token's limits have admitted it.
    private @Nullable UUID admittedId;

    /// From its first offer on, the rejection of a later copy waits for it.
    private OfferedNames.@Nullable Entry onOffer;

    private boolean hasLooked;
    private int submissions;

    PaymentMachine(PaymentPlan plan, PayTerms terms) {
        this.plan = plan;
        this.terms = terms;
        sent = plan.sent();
        decision = plan.decision();
        deadlineMs = sent.deadlineMs();
    }

    PaymentState next(PaymentState state, PaymentEvent event) {
        return switch (state) {
            case New _ when event instanceof GoOn -> begin();
            case New _, Behind _ when event instanceof Conclude -> new Looking(Goal.CONCLUDE);
            case Glancing glance
            when event instanceof Used(Set<UUID> used) ->
                hasAny(glance.ids(), used) ? new Looking(glance.goal()) : pursue(glance.goal());
            case Looking(Goal goal) when event instanceof Used(Set<UUID> used) -> looked(goal, used);
            case Searching(List<UUID> keys) when event instanceof Found(Map<UUID, UUID> found) -> searched(keys, found);
            case Fetching fetch when event instanceof Held(Map<UUID, Stored> held) -> fetched(fetch.goal(), held);
            case Doubting(Settlement paid) when event instanceof Told(boolean isSafe) -> end(asTold(paid, isSafe));
            case Counting counting when event instanceof GoOn -> admitted(counting.debit());
            case Counting counting when event instanceof NoVerdict(Obstacle why) -> without(counting.pay(), why);
            case Confirming(Decision.Pay pay) when event instanceof GoOn -> ask(pay);
            case Confirming(Decision.Pay pay) when event instanceof NoVerdict(Obstacle why) -> without(pay, why);
            case Asking ask when event instanceof NoVerdict(Obstacle why) -> without(ask.pay(), why);
            case Asking ask when event instanceof Said said -> judged(ask, said);
            case Saving saving when event instanceof GoOn -> hear(saving.transfer());
            case Submitted(SealedWrite write) when event instanceof Answered(Answer answer) -> answered(write, answer);
            case Closing closing when event instanceof Answered(Answer answer) -> closed(closing.close(), answer);
            case Telling(Settlement paid) when event instanceof Told(boolean isSafe) -> new Ended(asTold(paid, isSafe));
            case PaymentState _
            when event instanceof Failed(Throwable cause) -> end(LedgerCalls.unavailable(decision.id(), cause));
            default -> throw new IllegalStateException(event.getClass() + " does not answer " + state.getClass());
        };
    }

    /// The id under which it would be settled.
    UUID id() {
        return decision.id();
    }

    /// Whether it has come as far as to ask its payee, or to do without.
    boolean hasActed() {
        return heard != null || offered != null;
    }

    boolean isResent() {
        return isResent;
    }

    @Nullable
    SignedVerdict verdict() {
        return verdict;
    }

    /// What must go to the ledger with its operation, or null.
    @Nullable
    Operation claim() {
        return isResent || (decision instanceof Decision.Reject reject && !reject.takesNames())
                ? null
                : plan.names().claim();
    }

    /// Call it once it has ended.
    void withdraw() {
        if (onOffer != null) terms.gateway().offered().close(onOffer);
    }

    private PaymentState begin() {
        Settlement known = terms.finals().recall(sent);
        if (known != null && known.answer().isApplied()) return end(known);
        if (known != null) {
            rejection = known;
            return glance(
                    Goal.WARN,
                    plan.ids().stream().filter(id -> !id.equals(known.id())).toList(),
                    true);
        }
        if (!(decision instanceof Decision.Write)) return conclude();
        return terms.isUnasked() ? glanceUnasked() : glance(Goal.SEARCH, plan.ids(), true);
    }

    /// Names are left to the writer. They are many, and what it finds under one is not paid, so no order is lost.
    /// Under another id or a crowd's claim it may find what does not stop this one, which would then lose its place
    /// in its file. So only such a file asks the writer first.
    private PaymentState glanceUnasked() {
        var ids = new ArrayList<UUID>(2);
        Operation claim = plan.names().claim();
        if (claim != null) ids.add(claim.id());
        for (UUID id : plan.ids()) {
            if (plan.ids().size() > 1 && !SealNames.isOfAName(id)) ids.add(id);
        }
        boolean isLocal = ids.size() <= 1 || !terms.isFile();
        // What the writer finds has been counted against its token's sum by then.
        if (terms.spender() != null) ids.addAll(plan.ids());
        return glance(Goal.SEARCH, ids, isLocal);
    }

    private PaymentState glance(Goal goal, List<UUID> ids, boolean isLocal) {
        return ids.isEmpty() ? pursue(goal) : new Glancing(goal, ids, isLocal);
    }

    private PaymentState looked(Goal goal, Set<UUID> used) {
        hasLooked = true;
        if (!hasAny(plan.ids(), used)) return pursue(goal);
        // The index replays an operation only if it has the very fields, and a verdict gives some of those.
        boolean isReplayed =
                goal == Goal.SEARCH ? terms.isUnasked() || submissions > 0 : submissions > 0 && goal == Goal.WARN;
        if (!isReplayed || !isPlainResend(used)) return fetch(goal, used::contains);
        isResent = true;
        return pursue(goal);
    }

    /// Whether its id is used, and nothing else but what its own transfer would use.
    private boolean isPlainResend(Set<UUID> used) {
        if (!used.contains(plan.ids().getFirst())) return false;
        List<UUID> others = plan.ids().stream().skip(1).filter(used::contains).toList();
        return others.isEmpty() || plan.names().ids().containsAll(others);
    }

    private PaymentState searched(List<UUID> keys, Map<UUID, UUID> found) {
        if (!hasAny(keys, found.keySet())) return pursue(Goal.ACT);
        earlier = new HashMap<>(earlier);
        keys.stream().filter(found::containsKey).forEach(key -> earlier.put(key, found.get(key)));
        return fetch(Goal.ACT, _ -> true);
    }

    private PaymentState fetch(Goal goal, Predicate<UUID> mayBeUsed) {
        Settlement known = goal == Goal.WARN ? null : terms.finals().recall(sent);
        if (known != null) return end(known);
        stored = new HashMap<>();
        return seek(
                goal,
                Stream.concat(
                        plan.ids().stream().filter(mayBeUsed).flatMap(PaymentMachine::withEnded),
                        plan.earlierKeys().stream().filter(earlier::containsKey)));
    }

    /// A name counts as used if a payment has paid with it, or has ended with it.
    private static Stream<UUID> withEnded(UUID id) {
        return SealNames.isOfAName(id) ? Stream.of(id, SealNames.ended(id)) : Stream.of(id);
    }

    private PaymentState seek(Goal goal, Stream<UUID> keys) {
        sought = keys.distinct().toList();
        if (sought.isEmpty()) return decideAnew(goal);
        return new Fetching(goal, sought.stream().map(this::idUnder).distinct().toList());
    }

    /// What points to another id has that fetched too.
    private PaymentState fetched(Goal goal, Map<UUID, Stored> held) {
        var targets = new ArrayList<UUID>();
        for (UUID key : sought) {
            Stored found = held.get(idUnder(key));
            if (found != null && stored.put(key, found) == null && found.pointsTo() != null)
                targets.add(found.pointsTo());
        }
        return seek(goal, targets.stream().filter(id -> !stored.containsKey(id)));
    }

    private UUID idUnder(UUID key) {
        return earlier.getOrDefault(key, key);
    }

    private PaymentState decideAnew(Goal goal) {
        Decision anew = terms.decider().decide(sent, stored, terms.keys());
        decision = anew instanceof Decision.Pay && heard != null ? heard : anew;
        if (decision instanceof Decision.Close close) return close(close);
        if (!(decision instanceof Decision.Repeat(Settlement found))) return pursue(goal);
        // A respelled return or pacs.009 does not open its seal, so it cannot stand in for a message that was lost.
        Stored paid = stored.get(found.id());
        boolean isInDoubt =
                found.answer().isApplied() && found.salt().isEmpty() && paid != null && paid.announcesMessage();
        return isInDoubt ? new Doubting(found) : end(found);
    }

    private PaymentState close(Decision.Close close) {
        var write = SealedWrite.of(close, terms.decider(), plan.ids(), stored.keySet());
        if (waitsForItsOriginal(write)) return end(held());
        submissions++;
        return new Closing(close, write);
    }

    private PaymentState closed(Decision.Close close, Answer answer) {
        if (answer.reason().equals(Rival.REASON)) return unlessContended(Goal.GIVE_UP);
        if (answer.reason().equals(Rival.ON_OFFER)) return end(held());
        // Another text, or this one in another message, has been closed under its id.
        if (answer.status() == Status.CONFLICT) return close.isFurther() ? end(close.then()) : close(close.asFurther());
        return end(
                answer.status().isCertified()
                        ? close.then()
                        : Settlement.uncertified(close.id(), Status.PENDING, Finality.COPY_MAY_PAY));
    }

    private PaymentState unlessContended(Goal goal) {
        return submissions < MOST_SUBMISSIONS
                ? new Looking(goal)
                : end(Settlement.uncertified(decision.id(), Status.PENDING, CONTENDED));
    }

    /// A rejection would take the names that an earlier offer needs, if its payee accepts it.
    private boolean waitsForItsOriginal(SealedWrite ending) {
        return terms.gateway().offered().hasBefore(onOffer, decision.id(), ending.rivals());
    }

    private Settlement held() {
        verdict = null;
        return Settlement.uncertified(decision.id(), Status.INVALID, Obstacle.POSSIBLE_DUPLICATE.label());
    }

    private PaymentState holdBack() {
        verdict = null;
        return hear(new Decision.Wait(decision.id(), Obstacle.POSSIBLE_DUPLICATE));
    }

    private PaymentState pursue(Goal goal) {
        return switch (goal) {
            case SEARCH ->
                decision instanceof Decision.Write
                                && !isResent
                                && !plan.earlierKeys().isEmpty()
                        ? new Searching(plan.earlierKeys())
                        : act();
            case ACT -> act();
            case CONCLUDE -> new Looking(Goal.GIVE_UP);
            case GIVE_UP ->
                end(
                        decision instanceof Decision.Wait(UUID id, Obstacle why)
                                ? Settlement.uncertified(id, Status.INVALID, why.label())
                                : Settlement.uncertified(decision.id(), Status.PENDING, ID_FREED));
            case WARN -> end(requireNonNull(rejection));
        };
    }

    private PaymentState admitted(Debit debit) {
        admittedId = debit.id();
        return act();
    }

    private PaymentState act() {
        if (terms.spender() != null
                && decision instanceof Decision.Pay pay
                && !pay.id().equals(admittedId))
            return new Counting(pay, new Debit(pay.id(), requireNonNull(sent.from()), sent.amount()));
        if (isStale && !isResent && decision instanceof Decision.Accepted stale) {
            isStale = false;
            return new Asking(stale.pay(), requireNonNull(offered), deadlineMs);
        }
        if (heard != null || terms.isUnasked()) return submit();
        if (!(decision instanceof Decision.Pay pay)) return hear(decision);
        if (plan.text() != null) return plan.text().seemsSuspended() ? new Confirming(pay) : ask(pay);
        // A return whose id another copy has just pointed elsewhere has no claim there, so it waits for its resend.
        if (!pay.id().equals(sent.identity().uetr())) return without(pay, Obstacle.AMBIGUOUS_ORIGINAL);
        offered = terms.keys().seal(pay.content());
        return new Saving(new Decision.Accepted(pay, requireNonNull(sent.to()), sent.deadlineMs()), offered);
    }

    private PaymentState ask(Decision.Pay pay) {
        offered = terms.keys().seal(pay.content());
        if (onOffer == null) onOffer = terms.gateway().offered().open(pay.id(), plan.names()::ids);
        return new Asking(pay, offered, deadlineMs);
    }

    private PaymentState without(Decision.Pay pay, Obstacle given) {
        Obstacle why = verdict != null && given == Obstacle.TOO_LATE_TO_ASK ? Obstacle.NOT_PAID_IN_TIME : given;
        verdict = null;
        // The queue alone says when a payment that may wait has run out.
        boolean rejects = why.canReject() && !terms.way().mayWait();
        return hear(rejects ? new Decision.Reject(pay.id(), sent, why) : new Decision.Wait(pay.id(), why));
    }

    private PaymentState judged(Asking ask, Said said) {
        Decision.Pay pay = ask.pay();
        verdict = said.verdict();
        SignedVerdict.Word word = verdict.word();
        if (!word.accepts()) return hear(new Decision.Refused(pay.id(), sent, word.code()));
        deadlineMs = said.deadlineMs();
        long payByMs = Math.min(deadlineMs, word.payByMs());
        var transfer = new Decision.Accepted(pay, verdict.account(), payByMs, terms.isBankTransfer());
        if (word.sight() instanceof SignedVerdict.Sight(long seen, long branch))
            transfer = transfer.seenThrough(seen, branch);
        return terms.isBankTransfer() ? new Saving(transfer, ask.seal()) : hear(transfer);
    }

    private PaymentState hear(Decision inPlaceOfPaying) {
        heard = inPlaceOfPaying;
        decision = inPlaceOfPaying;
        return submit();
    }

    private PaymentState submit() {
        if (!(decision instanceof Decision.Write write)) return conclude();
        SealedWrite sealed = plan.write() != null && stored.isEmpty() ? plan.write() : sealed(write);
        if (write instanceof Decision.Rejection && waitsForItsOriginal(sealed)) return holdBack();
        submissions++;
        return new Submitted(sealed);
    }

    private SealedWrite sealed(Decision.Write write) {
        Seal seal = requireNonNullElseGet(offered, () -> terms.keys().seal(write.content()));
        return SealedWrite.of(write, seal, plan.names(), plan.ids(), stored.keySet());
    }

    private PaymentState answered(SealedWrite write, Answer answer) {
        if (answer.reason().equals(Rival.REASON)) return unlessContended(Goal.SEARCH);
        if (answer.reason().equals(Rival.ON_OFFER)) return holdBack();
        // A spare hears this of all that its writer had yet to answer, so the transfer may be on its way.
        if (answer.status() == Status.PENDING && Reasons.needsNewAcceptance(answer.reason())) {
            isStale = true;
            isResent = false;
            return new Looking(Goal.SEARCH);
        }
        boolean isAnothers = answer.status() == Status.CONFLICT
                || (answer.status() == Status.CANCELLED && !(decision instanceof Decision.Rejection));
        if (isAnothers) return conclude();
        if (!answer.status().isCertified()) return end(new Settlement(decision.id(), answer, ""));
        // An announcement's answer must say whether its UETR has paid, which only a look shows.
        if (decision instanceof Decision.Reject
                && decision.id().equals(sent.identity().announcementId())) return conclude();
        var settled = new Settlement(decision.id(), withOwnReason(answer), write.salt());
        // A spare may not have known of the first attempt, and a copy may have paid since that.
        boolean isUnseenResend = answer.replayed() && !hasLooked && plan.ids().size() > 1;
        if (!terms.isUnasked() || !isUnseenResend || answer.isApplied()) return end(settled);
        rejection = settled;
        return new Looking(Goal.WARN);
    }

    private Answer withOwnReason(Answer answer) {
        if (!(decision instanceof Decision.Rejection own)) return answer;
        return new Answer(
                answer.status(), own.reason(), answer.height(), answer.index(), answer.replayed(), answer.basis());
    }

    private PaymentState conclude() {
        return terms.isFile() ? new Behind() : new Looking(Goal.CONCLUDE);
    }

    /// A resend of a pacs.009 tells again, since the gateway that paid may have been lost.
    private PaymentState end(Settlement found) {
        Settlement kept = terms.finals().keep(sent, found);
        return terms.isBankTransfer() && kept.answer().isApplied() ? new Telling(kept) : new Ended(kept);
    }

    /// Only the bank's system could bring back a message that is lost, so it must not be told to stop.
    private static Settlement asTold(Settlement paid, boolean isSafe) {
        return isSafe ? paid : paid.stillPending(Settlement.NOT_SAVED);
    }

    private static boolean hasAny(List<UUID> ids, Set<UUID> used) {
        return !used.isEmpty() && ids.stream().anyMatch(used::contains);
    }
}
