package meridian.gateway.iso.legacy;

import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.gateway.iso.Agent;
import meridian.gateway.iso.EarlierReleases;
import meridian.gateway.iso.Identity;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Kin;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Stored;
import meridian.protocol.agent.CutOver;
import meridian.protocol.roster.Bank;
import org.jspecify.annotations.Nullable;

/// What the releases up to 5.0.0 can have settled at one bank. Only [LostDates] is about version 4 of the rules, and
/// all else about earlier ones. On a ledger that was founded on version 5, it finds and holds nothing.
///
/// @param hasWon see [WonAgents]
/// @param zone of a `CreDtTm` that has no offset, if it is known
public record Legacy(
        Payers payers,
        int bank,
        Predicate<Agent> hasWon,
        @Nullable ZoneId zone) implements EarlierReleases {
    private static final long DAY_MS = Duration.ofDays(1).toMillis();

    /// For a rehearsal, which asks no gateway.
    public static Legacy assumed(Payers payers, int bank, @Nullable ZoneId zone) {
        return new Legacy(payers, bank, _ -> true, zone);
    }

    @Override
    public List<UUID> formerIdsOf(Identity identity) {
        return payers.isUpgraded() ? List.of(identity.formerId(), identity.tidyId()) : List.of();
    }

    @Override
    public List<Kin> kinInIndex(Instruction sent) {
        List<Kin> undated = LostDates.kinOf(sent, payers);
        if (!mayHaveKin(sent)) return undated;
        List<Kin> all = new FormerKin(sent, payers).inIndex();
        return undated.isEmpty()
                ? all
                : Stream.concat(all.stream(), undated.stream()).toList();
    }

    @Override
    public List<Kin> kinInFeed(Instruction sent) {
        return mayHaveKin(sent) ? new FormerKin(sent, payers).inFeed() : List.of();
    }

    private boolean mayHaveKin(Instruction sent) {
        CutOver fourth = payers.view().fourth();
        return (fourth == null || !fourth.isNone())
                && !sent.identity().identifiers().isEmpty();
    }

    @Override
    public boolean mayHavePaidUnseen(Identity identity) {
        CutOver cutOver = payers.view().cutOver();
        // Only a rehearsal can lack it, since nothing is settled with no proof of the switch.
        if (cutOver == null || cutOver.isNone()) return false;
        boolean keepsIdAndBank = identity.hasUetr() && wasPayer(identity);
        if (keepsIdAndBank && isFounder(identity.debtorAgent())) return false;
        Age age = Age.of(identity, zone);
        return keepsIdAndBank ? age.mayBeStampedBy(cutOver.timeMillis()) : age.mayBeOlderThan(cutOver.timeMillis());
    }

    @Override
    public boolean isOld(Stored stored) {
        CutOver cutOver = payers.view().cutOver();
        return cutOver == null || stored.outcome().height() <= cutOver.height();
    }

    @Override
    public boolean upholds(Stored rejection, Identity identity, boolean isSealed, boolean isPayer) {
        if (isSealed && (isPayer || wasPayer(identity))) return true;
        boolean wasAlone =
                wasPayer(identity) && (!payers.genesis().admitsEarlierReleases() || isFounder(identity.debtorAgent()));
        return isPayer && wasAlone && rejection.id().equals(identity.formerId());
    }

    /// Release 1.0.0 stored no more of a transaction than its accounts and its amount. Any later one would have sealed
    /// it.
    @Override
    public boolean paidWithNoSeal(Instruction sent, Stored transfer) {
        // One that was made much later may be next month's order.
        boolean isOfItsTime = Age.of(sent.identity(), null).earliestMs() <= transfer.timeMs() + DAY_MS;
        // Twins with equal accounts and amounts differ only in their ids.
        boolean mayBeItsTwins =
                sent.twins().byTidyId() && !transfer.id().equals(sent.identity().formerId());
        return transfer.isOfFirstRelease() && isOfItsTime && !mayBeItsTwins;
    }

    @Override
    public boolean restsOnClaim(Identity identity) {
        return payers.isUpgraded()
                && neededClaim(identity.debtorAgent())
                && Age.mayPredateCutOver(identity, payers, zone);
    }

    /// Whether release 3.0.0 paid for this spelling of the debtor's agent here, and nowhere else.
    private boolean wasPayer(Identity identity) {
        Agent agent = identity.debtorAgent();
        return neededClaim(agent) ? hasWon.test(agent) : bankFixedBy(agent) == bank;
    }

    /// Whether release 3.0.0 left this agent to whichever bank claimed it first.
    private boolean neededClaim(Agent agent) {
        return agent.bankFixedBy(payers.genesis().roster()) == null;
    }

    /// The bank that an agent's spelling fixed in release 3.0.0, or a negative number.
    private int bankFixedBy(Agent agent) {
        String name = agent.bankFixedBy(payers.genesis().roster());
        if (name == null || agent.restsOnSharedBic(payers.genesis().roster(), payers.roster())) return -1;
        Bank fixed = payers.roster().bankNamed(name);
        return fixed == null ? -1 : fixed.index();
    }

    /// Whether it is a founder by its own name or BIC, which every release has paid at that bank alone.
    private boolean isFounder(Agent agent) {
        return bankFixedBy(agent) >= 0
                && agent.members().stream().allMatch(member -> Agent.bankNamedBy(member.id()) == null);
    }
}
