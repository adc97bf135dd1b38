package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.SealNames;
import org.jspecify.annotations.Nullable;

/// Decides whether a bank pays a transaction, rejects it, repeats an answer or waits. It asks nobody and changes
/// nothing. `docs/resends.md` has the rules, and `model/identity.py` and `model/fates.py` check them.
public record Decider(Payers payers, int bank, Rejecting rejecting, EarlierReleases earlier) {
    private static final int ANOTHERS = 3;

    /// Which transactions with an obstacle are rejected. The rest are answered `invalid`, and keep their ids.
    public enum Rejecting {
        /// Also those that another directory or header would let through.
        ALL,
        PERMANENT;

        boolean rejects(Obstacle obstacle) {
            return obstacle.isPermanent()
                    || (this == ALL && obstacle.canReject() && obstacle != Obstacle.UNKNOWN_PAYER_BANK);
        }
    }

    /// For a transaction none of whose [#idsOf] is used.
    public Decision decide(Instruction sent) {
        return decide(sent, ownId(sent.identity()));
    }

    /// Given what the ledger holds under its [#idsOf] and where those point, and what has its [#earlierKeysOf].
    public Decision decide(Instruction sent, Map<UUID, Stored> stored, SaltKeys keys) {
        Identity identity = sent.identity();
        UUID own = followed(ownId(identity), stored);
        List<UUID> ownIds = ownIdsOf(sent);
        List<Stored> underOwnIds = ownIds.stream()
                .map(id -> stored.get(followed(id, stored)))
                .filter(Objects::nonNull)
                .toList();
        var answers = new ArrayList<Settlement>();
        for (Stored each : underOwnIds) answers.add(answerFrom(each, sent, Likeness.judge(sent, each, keys, earlier)));
        var kinship = new Kinship(sent, payers);
        Stored similar = null;
        Stored rejected = null;
        var weighed = new HashSet<>(underOwnIds.stream().map(Stored::id).toList());
        List<Kin> inIndex = kinship.inIndex();
        List<Kin> underOtherUetrs = kinship.underOtherUetrs();
        var sharingItsFate = new ArrayList<>(inIndex);
        // With no flag, it is the new try of what was rejected under another UETR.
        if (identity.isFlagged()) sharingItsFate.addAll(underOtherUetrs);
        for (Kin kin : sharingItsFate) {
            Stored ended = SealNames.isOfAName(kin.id()) ? stored.get(SealNames.ended(kin.id())) : null;
            if (rejected == null && ended != null && !weighed.contains(ended.paymentId())) rejected = ended;
        }
        // A new try under another UETR may pay, and this may be its copy too. So it is not rejected itself.
        if (rejected != null) answers.add(held(own, sent));
        for (Kin kin : Stream.of(inIndex, underOtherUetrs, earlier.kinInIndex(sent), earlier.kinInFeed(sent))
                .flatMap(List::stream)
                .sorted(Comparator.comparing(each -> !each.isSure()))
                .toList()) {
            UUID holder = followed(kin.id(), stored);
            if (kinship.isItsCrowd(holder)) continue;
            Stored paid = stored.get(holder);
            if (paid == null || !hasPaidAsMuch(paid, sent)) {
                // A pointer keeps a name though its transfer has not paid, and so hides any later one that has.
                boolean mayHideOne = !kin.needsItsDebtor()
                        && !holder.equals(kin.id())
                        && SealNames.isOfAName(kin.id())
                        && !ownIds.contains(holder);
                if (mayHideOne) answers.add(held(own, sent));
                continue;
            }
            if (kin.needsItsDebtor() && !hasItsDebtor(paid, sent)) continue;
            if (kin.needsAShortSeal() && hasALongSeal(paid)) continue;
            if (paid.timeMs() < kin.sinceMs() || !weighed.add(paid.id())) continue;
            answers.add(besideKin(own, sent, Likeness.judge(sent, paid, keys, earlier)));
            if (similar == null) similar = paid;
        }
        if (answers.isEmpty()) return decide(sent, own);
        Settlement best = Collections.min(answers, Comparator.comparingInt(each -> rank(each, identity)));
        // The cover shares an announcement's identifiers, so its use of them is no reuse.
        if (announcementId(sent) != null
                && rank(best, identity) == ANOTHERS
                && !best.id().equals(announcementId(sent))) return decide(sent, own);
        if (best.answer().isApplied()) return new Decision.Repeat(best);
        Stored applied = underOwnIds.stream()
                .filter(each -> each.outcome().isApplied())
                .findFirst()
                .orElse(null);
        var others = new Others(applied, similar, rejected);
        Stored holder = stored.get(best.id());
        return holder == null || announcementId(sent) != null
                ? new Decision.Repeat(others.notedIn(best))
                : unpaid(sent, best, holder, others, keys);
    }

    /// What else bears on a transaction that is not shown to be paid.
    ///
    /// @param applied under one of its own ids
    /// @param similar what has paid as much under another of its names
    /// @param rejected what has ended unpaid under one
    private record Others(
            @Nullable Stored applied,
            @Nullable Stored similar,
            @Nullable Stored rejected) {
        boolean mayHavePaid(Instruction sent) {
            return similar != null || (applied != null && hasPaidAsMuch(applied, sent));
        }

        Settlement notedIn(Settlement answer) {
            if (applied != null) return answer.thoughApplied(applied);
            if (similar != null) return answer.thoughSimilar(similar);
            return rejected == null || isRejection(answer) ? answer : answer.besideRejected(rejected);
        }
    }

    /// What its id holds rejects it only if no name of it has paid, and none can.
    private Decision unpaid(Instruction sent, Settlement ofItsId, Stored holder, Others others, SaltKeys keys) {
        Finality own = Finality.of(holder, keys, false);
        boolean isFurther = ofItsId.answer().status() == Status.CONFLICT
                || new Kinship(sent, payers).lacksItsMessageNameIn(holder.operation());
        boolean lacksNames = isFurther || own instanceof Finality.Unclosed;
        boolean restsWithACopy = others.mayHavePaid(sent)
                || own instanceof Finality.AsAnother
                || (lacksNames && others.rejected != null);
        if (restsWithACopy)
            return new Decision.Repeat(others.notedIn(isRejection(ofItsId) ? held(ofItsId.id(), sent) : ofItsId));
        boolean closes = lacksNames && isRejection(ofItsId) && whyNotEnded(sent, holder) == null;
        Settlement answer = others.notedIn(ofItsId);
        return closes ? new Decision.Close(answer, sent, isFurther) : new Decision.Repeat(answer);
    }

    private static boolean isRejection(Settlement settlement) {
        return Verdict.of(settlement.answer()).isRejection();
    }

    /// Its own first, and then every other under which this bank may have settled it.
    public List<UUID> idsOf(Instruction sent) {
        return idsOf(sent, new Kinship(sent, payers));
    }

    public List<UUID> idsOf(Instruction sent, Kinship its) {
        List<Kin> inIndex = its.inIndex();
        var all = new ArrayList<UUID>(inIndex.size() + 2);
        all.addAll(ownIdsOf(sent));
        addIds(all, inIndex);
        addIds(all, its.underOtherUetrs());
        addIds(all, earlier.kinInIndex(sent));
        return all;
    }

    /// Names never repeat, and are too many to compare.
    private static void addIds(List<UUID> all, List<Kin> kin) {
        for (Kin each : kin) {
            if (SealNames.isOfAName(each.id()) || !all.contains(each.id())) all.add(each.id());
        }
    }

    /// What goes to the ledger once for its whole crowd: see [Crowds].
    public Optional<Operation> claimOfCrowd(Instruction sent) {
        return sent.twins().crowd() == Crowds.NONE ? Optional.empty() : new Kinship(sent, payers).claimOfItsCrowd();
    }

    /// Under which the bank's feed may have what an earlier release paid.
    public List<UUID> earlierKeysOf(Instruction sent) {
        List<Kin> kin = earlier.kinInFeed(sent);
        return kin.isEmpty() ? List.of() : kin.stream().map(Kin::id).toList();
    }

    /// Under which any release has settled this very text.
    private List<UUID> ownIdsOf(Instruction sent) {
        var all = new ArrayList<UUID>();
        UUID aside = announcementId(sent);
        if (aside != null) all.add(aside);
        all.add(ownId(sent.identity()));
        for (UUID former : earlier.formerIdsOf(sent.identity())) {
            if (!all.contains(former)) all.add(former);
        }
        return all;
    }

    private @Nullable UUID announcementId(Instruction sent) {
        return sent.obstacle() == Obstacle.SETTLED_ELSEWHERE ? sent.identity().announcementId() : null;
    }

    /// Whether it matters that this bank has won the debtor's agent.
    public boolean restsOnClaim(Identity identity) {
        return earlier.restsOnClaim(identity);
    }

    private Decision decide(Instruction sent, UUID id) {
        Obstacle why = whyOnlyLooks(sent);
        if (why == null && cannotFindItsOriginal(sent.identity())) why = Obstacle.POSSIBLE_DUPLICATE;
        if (why != null) return new Decision.Wait(id, why);
        Hash content = sent.content();
        why = sent.twins().byId() ? Obstacle.IDENTIFIERS_NOT_UNIQUE : sent.obstacle();
        if (why == null) return new Decision.Pay(id, content, sent);
        return rejecting.rejects(why)
                ? new Decision.Reject(Objects.requireNonNullElse(announcementId(sent), id), sent, why)
                : new Decision.Wait(id, why);
    }

    private static boolean cannotFindItsOriginal(Identity identity) {
        return (identity.isFlagged() && !identity.isNamed()) || identity.lacksTheDayOfItsTxId();
    }

    /// Null if this bank alone settles it, and no earlier release can have paid it in a way that it would miss.
    private @Nullable Obstacle whyOnlyLooks(Instruction sent) {
        Obstacle why = whyNotPayer(sent.identity());
        if (why != null) return sent.obstacle() != null && sent.obstacle().isAboutPayer() ? sent.obstacle() : why;
        return earlier.mayHavePaidUnseen(sent.identity()) ? Obstacle.BEFORE_CUT_OVER : null;
    }

    private @Nullable Obstacle whyNotPayer(Identity identity) {
        int payer = payers.bankOf(identity);
        if (payer != bank) return payer < 0 ? Obstacle.AGENT_NOT_REGISTERED : Obstacle.OTHER_PAYER;
        if (!payers.agreeOnBothDays(identity)) return Obstacle.OTHER_PAYER;
        return payers.isDue(identity) ? null : Obstacle.NOT_YET_DUE;
    }

    /// No bank calls a transaction rejected that another bank, or another of its own ids, may have paid.
    private Settlement answerFrom(Stored stored, Instruction sent, Settlement judged) {
        if (!isRejection(judged)) return judged;
        Identity identity = sent.identity();
        boolean isSealed = !judged.salt().isEmpty();
        if (earlier.isOld(stored)
                ? earlier.upholds(stored, identity, isSealed, whyNotPayer(identity) == null)
                : isSealed) return judged;
        Obstacle why = whyNotEnded(sent, stored);
        return why == null ? judged : Settlement.uncertified(stored.id(), Status.INVALID, why.label());
    }

    /// No bank pays a transaction before its date, so its payer may call it off until then.
    private @Nullable Obstacle whyNotEnded(Instruction sent, Stored holder) {
        Obstacle why = whyOnlyLooks(sent);
        boolean isCalledOff = holder.operation() instanceof Operation.Cancel cancel
                && cancel.reference().isEmpty();
        return why == Obstacle.NOT_YET_DUE && isCalledOff ? null : why;
    }

    /// What its kin has paid is this very transaction only if the seal shows it. Otherwise a person must look.
    private Settlement besideKin(UUID own, Instruction sent, Settlement judged) {
        Answer answer = judged.answer();
        if (answer.isApplied() && !answer.reason().equals(Settlement.CONTENT_NOT_COMPARED)) return judged;
        return answer.status() == Status.PENDING
                ? Settlement.uncertified(own, Status.PENDING, answer.reason())
                : held(own, sent);
    }

    private Settlement held(UUID own, Instruction sent) {
        Obstacle why = Objects.requireNonNullElse(whyOnlyLooks(sent), Obstacle.POSSIBLE_DUPLICATE);
        return Settlement.uncertified(own, Status.INVALID, why.label());
    }

    /// A payment comes first, then its own rejection, then a doubt, and last what is another's. If an earlier release
    /// paid it under two ids, it hears of the one that it had then.
    private int rank(Settlement settlement, Identity identity) {
        List<UUID> former = earlier.formerIdsOf(identity);
        UUID first = former.isEmpty() ? ownId(identity) : former.getFirst();
        if (settlement.answer().isApplied()) return settlement.id().equals(first) ? -1 : 0;
        if (!settlement.salt().isEmpty()) return 1;
        return isRejection(settlement) ? ANOTHERS : 2;
    }

    private UUID ownId(Identity identity) {
        return identity.id(payers.genesis().roster());
    }

    private static boolean hasPaidAsMuch(Stored stored, Instruction sent) {
        return stored.outcome().isApplied()
                && stored.operation() instanceof Operation.Transfer transfer
                && transfer.amount() == sent.amount();
    }

    private static boolean hasItsDebtor(Stored paid, Instruction sent) {
        return paid.operation() instanceof Operation.Transfer transfer
                && (sent.from() == null || transfer.from().equals(sent.from()));
    }

    private static boolean hasALongSeal(Stored paid) {
        return paid.operation() instanceof Operation.Transfer transfer
                && transfer.reference().isLongSeal();
    }

    private static UUID followed(UUID id, Map<UUID, Stored> stored) {
        Stored held = stored.get(id);
        return held == null ? id : Objects.requireNonNullElse(held.pointsTo(), id);
    }
}
