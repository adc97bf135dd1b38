package meridian.gateway.iso;

import java.time.ZoneId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.client.Status;
import meridian.protocol.agent.CutOver;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Decides whether a bank pays a transaction, rejects it, repeats an answer or waits. It asks nobody and changes
/// nothing. `docs/resends.md` has the rules, and `model/identity.py` checks them.
public record Decider(Payers payers, int bank, Rejecting rejecting, Past past) {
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

    /// What counts only on a ledger that an earlier release has run.
    ///
    /// @param hasWon see [WonAgents]
    /// @param startedMs a time after all that releases before 3.0.0 paid
    /// @param zone of a `CreDtTm` that has no offset, if it is known
    public record Past(
            Predicate<Agent> hasWon,
            long startedMs,
            @Nullable ZoneId zone) {
        /// For a rehearsal, which asks no gateway.
        public static final Past ASSUMED = new Past(_ -> true, 0, null);
    }

    /// For a transaction none of whose [#idsOf] is used.
    public Decision decide(Instruction sent) {
        return decide(sent, ownId(sent.identity()));
    }

    /// Given what the ledger holds under its [#idsOf], and where those point.
    public Decision decide(Instruction sent, Map<UUID, Stored> stored, SaltKeys keys) {
        Identity identity = sent.identity();
        Set<UUID> kindred = Set.copyOf(kindredIds(identity));
        List<Stored> found = idsOf(sent).stream()
                .map(id -> stored.get(followed(id, stored)))
                .filter(each -> each != null && (!kindred.contains(each.id()) || hasPaidAsMuch(each, sent)))
                .toList();
        UUID own = followed(ownId(identity), stored);
        if (found.isEmpty()) return decide(sent, own);
        Settlement best = found.stream()
                .map(each -> answerFrom(each, sent, Likeness.judge(sent, each, keys)))
                .map(each -> kindred.contains(each.id()) ? besideAnother(own, each) : each)
                .min(Comparator.comparingInt(each -> rank(each, identity)))
                .orElseThrow();
        // The cover shares an announcement's identifiers, so its use of them is no reuse.
        if (announcementId(sent) != null
                && rank(best, identity) == ANOTHERS
                && !best.id().equals(announcementId(sent))) return decide(sent, own);
        return new Decision.Repeat(found.stream()
                .filter(each -> each.outcome().isApplied() && !best.answer().isApplied())
                .findFirst()
                .map(paid -> kindred.contains(paid.id()) ? best.thoughSimilar(paid) : best.thoughApplied(paid))
                .orElse(best));
    }

    /// Its own first, and then every other under which this bank may have settled it.
    public List<UUID> idsOf(Instruction sent) {
        UUID aside = announcementId(sent);
        List<UUID> ids = idsOf(sent.identity());
        return aside == null
                ? ids
                : Stream.concat(Stream.of(aside), ids.stream()).toList();
    }

    private @Nullable UUID announcementId(Instruction sent) {
        return sent.obstacle() == Obstacle.SETTLED_ELSEWHERE && payers.hasSwitched()
                ? sent.identity().announcementId()
                : null;
    }

    private List<UUID> idsOf(Identity identity) {
        if (identity.uetr() != null)
            return Stream.concat(Stream.of(identity.uetr()), kindredIds(identity).stream())
                    .toList();
        Stream<UUID> former = payers.isUpgraded() ? Stream.of(identity.formerId(), identity.tidyId()) : Stream.of();
        return Stream.of(Stream.of(ownId(identity)), former, kindredIds(identity).stream())
                .flatMap(ids -> ids)
                .distinct()
                .toList();
    }

    /// Whether it matters that this bank has won the debtor's agent.
    boolean restsOnClaim(Identity identity) {
        CutOver cutOver = payers.view().cutOver();
        return payers.isUpgraded()
                && payers.neededClaim(identity.debtorAgent())
                && (cutOver == null || ageOf(identity).mayBeOlderThan(cutOver.timeMillis()));
    }

    /// Before the switch, the ledger time that must be proven first. A gateway may not know yet that the cut-over has
    /// come, so it settles only what any that does know will hold, or will settle under the same id at the same
    /// bank.
    long provenMsNeededBy(Identity identity) {
        boolean neverChanges = identity.hasUetr()
                && payers.isWhollyFixedAt(bank, identity.debtorAgent())
                && payers.isWhollyFixedAt(bank, identity.payerAgent());
        // With no stamp it waits for any proof at all. So does one whose transfer has a short name after the switch.
        if (!neverChanges) return Math.max(1, ageOf(identity).earliestMs());
        return identity.withoutUetr().isNamed() ? 1 : Long.MIN_VALUE;
    }

    private Decision decide(Instruction sent, UUID id) {
        Obstacle why = whyOnlyLooks(sent);
        if (why == null && sent.identity().isFlagged() && !sent.identity().isNamed()) why = Obstacle.POSSIBLE_DUPLICATE;
        if (why != null) return new Decision.Wait(id, why);
        Hash content = payers.hasSwitched() ? sent.content() : sent.formerContent();
        why = payers.hasSwitched() && sent.twins().byId() ? Obstacle.IDENTIFIERS_NOT_UNIQUE : sent.obstacle();
        if (why == null)
            return new Decision.Pay(
                    id, content, sent, payers.hasSwitched() ? sent.identity().alias(founders()) : null);
        return rejecting.rejects(why)
                ? new Decision.Reject(Objects.requireNonNullElse(announcementId(sent), id), content, why)
                : new Decision.Wait(id, why);
    }

    /// Null if this bank alone settles it, and no earlier release can have paid it in a way that it would miss.
    private @Nullable Obstacle whyOnlyLooks(Instruction sent) {
        Obstacle why = whyNotPayer(sent.identity());
        if (why != null) return sent.obstacle() != null && sent.obstacle().isAboutPayer() ? sent.obstacle() : why;
        if (isHeld(sent.identity())) return Obstacle.BEFORE_CUT_OVER;
        // A gateway of 3.0.0 may yet pay them.
        return !payers.hasSwitched() && sent.twins().byTidyId() ? Obstacle.IDENTIFIERS_NOT_UNIQUE : null;
    }

    private @Nullable Obstacle whyNotPayer(Identity identity) {
        if (!payers.hasSwitched()) {
            if (!wasPayer(identity)) return Obstacle.AGENT_NOT_REGISTERED;
            return provenMsNeededBy(identity) > payers.view().timeMillis() ? Obstacle.NOT_YET_DUE : null;
        }
        int payer = payers.bankOf(identity);
        if (payer != bank) return payer < 0 ? Obstacle.AGENT_NOT_REGISTERED : Obstacle.OTHER_PAYER;
        return payers.isDue(identity) ? null : Obstacle.NOT_YET_DUE;
    }

    /// Whether release 3.0.0 paid for this spelling of the debtor's agent here, and nowhere else.
    private boolean wasPayer(Identity identity) {
        Agent agent = identity.debtorAgent();
        return payers.neededClaim(agent) ? past.hasWon.test(agent) : payers.bankFixedBy(agent) == bank;
    }

    private boolean isHeld(Identity identity) {
        if (!payers.isUpgraded()) return false;
        boolean keepsIdAndBank = identity.hasUetr() && wasPayer(identity);
        if (keepsIdAndBank && payers.isFounder(identity.debtorAgent())) return false;
        CutOver cutOver = payers.view().cutOver();
        Age age = ageOf(identity);
        if (cutOver == null) return payers.genesis().admitsEarlierReleases() && age.isOlderThan(past.startedMs);
        return keepsIdAndBank ? age.isOlderThan(cutOver.timeMillis()) : age.mayBeOlderThan(cutOver.timeMillis());
    }

    /// No bank calls a transaction rejected that another bank, or another of its own ids, may have paid.
    private Settlement answerFrom(Stored stored, Instruction sent, Settlement judged) {
        if (!Verdict.of(judged.answer()).isRejection()) return judged;
        Identity identity = sent.identity();
        CutOver cutOver = payers.view().cutOver();
        boolean isOld = cutOver == null || stored.outcome().height() <= cutOver.height();
        boolean isPayer = whyNotPayer(identity) == null;
        if (!judged.salt().isEmpty() && (!isOld || isPayer || wasPayer(identity))) return judged;
        boolean wasAlone = wasPayer(identity)
                && (!payers.genesis().admitsEarlierReleases() || payers.isFounder(identity.debtorAgent()));
        if (isOld && isPayer && wasAlone && stored.id().equals(identity.formerId())) return judged;
        Obstacle why = whyOnlyLooks(sent);
        if (why == null && kindredIds(identity).contains(stored.id())) why = whyOwnIdMayYetPay(identity);
        return why == null ? judged : Settlement.uncertified(stored.id(), Status.INVALID, why.label());
    }

    /// What a kindred id has paid may be another payment, unless its seal shows otherwise. So the answer speaks of
    /// this one's own id, which has not applied.
    private static Settlement besideAnother(UUID own, Settlement judged) {
        if (judged.answer().isApplied()) return judged;
        return judged.answer().reason().startsWith(Settlement.CONTENT_NOT_COMPARED)
                ? Settlement.uncertified(own, Status.INVALID, Obstacle.POSSIBLE_DUPLICATE.label())
                : Settlement.uncertified(
                        own, judged.answer().status(), judged.answer().reason());
    }

    /// A copy with another header, or a gateway of 3.0.0, would not find the kindred id that has paid.
    private @Nullable Obstacle whyOwnIdMayYetPay(Identity identity) {
        if (identity.hasUetr() || identity.isFlagged()) return Obstacle.POSSIBLE_DUPLICATE;
        return payers.hasSwitched() ? null : Obstacle.BEFORE_CUT_OVER;
    }

    /// A payment comes first, then its own rejection, then a doubt, and last what is another's. If an earlier release
    /// paid it under two ids, it hears of the one that it had then.
    private static int rank(Settlement settlement, Identity identity) {
        if (settlement.answer().isApplied()) return settlement.id().equals(identity.formerId()) ? -1 : 0;
        if (!settlement.salt().isEmpty()) return 1;
        return Verdict.of(settlement.answer()).isRejection() ? ANOTHERS : 2;
    }

    private UUID ownId(Identity identity) {
        return payers.hasSwitched() ? presentId(identity) : identity.tidyId();
    }

    private UUID presentId(Identity identity) {
        return identity.id(founders());
    }

    /// Before the switch, another gateway may already have used its present id. After it, one that has gained a
    /// UETR may have been paid under its tidy id.
    private List<UUID> kindredIds(Identity identity) {
        if (!payers.hasSwitched() && !identity.hasUetr())
            return identity.isNamed() ? List.of(presentId(identity)) : List.of();
        List<UUID> ids = identity.kindredIds(founders());
        if (ids.isEmpty() || !identity.hasUetr() || !payers.isUpgraded()) return ids;
        return Stream.concat(ids.stream(), Stream.of(identity.withoutUetr().tidyId()))
                .toList();
    }

    private static boolean hasPaidAsMuch(Stored stored, Instruction sent) {
        return stored.outcome().isApplied()
                && stored.operation() instanceof Operation.Transfer transfer
                && transfer.amount() == sent.amount();
    }

    private static UUID followed(UUID id, Map<UUID, Stored> stored) {
        Stored held = stored.get(id);
        return held == null ? id : Objects.requireNonNullElse(held.pointsTo(), id);
    }

    private Age ageOf(Identity identity) {
        return Age.of(identity, past.zone);
    }

    private Roster founders() {
        return payers.genesis().roster();
    }
}
