package meridian.cli.restart;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.consortium.Approvals;
import meridian.cli.consortium.OwnBank;
import meridian.cli.restart.RestartFiles.PlanFile;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import meridian.replica.restart.Ballot;
import meridian.replica.restart.Doubt;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Report;
import meridian.replica.restart.Voter;

/// The valid signatures of one ballot, to which banks add theirs. They accept the plan, then confirm it, then approve
/// it, and each round begins once the consortium has signed in the one before.
final class Rounds {
    private enum Step {
        ACCEPT,
        CONFIRM,
        APPROVE
    }

    /// What a bank confirms a plan in spite of.
    ///
    /// @param absentBanks that some have not accepted it, and so may hold certificates above it
    /// @param oldCommittee that the old committee may go on
    record Waivers(boolean absentBanks, boolean oldCommittee) {}

    private final Plan plan;
    private final Roster roster;
    private final Ballot ballot;
    private final Waivers waivers;
    private final LaterKeys later;
    private final Set<Approval> countersignatures = new LinkedHashSet<>();
    private final long carried;
    private final List<Approval> carriedBy;
    private final Votes given;
    private List<Approval> accepted;
    private List<Approval> confirmed;
    private List<Approval> approvals;

    /// @param copies the first says which ballot it is. Its plan must have passed [Plan#check]
    Rounds(List<PlanFile> copies, EpochChain founding, Waivers waivers, LaterKeys later) {
        given = copies.getFirst().votes();
        SigningDomain domain = founding.domain();
        this.waivers = waivers;
        this.later = later;
        copies.forEach(copy -> countersignatures.addAll(copy.votes().countersignatures()));
        plan = copies.getFirst().plan();
        roster = plan.banks().roster();
        ballot = plan.ballot(given.number(), founding);
        accepted = pooled(copies, copy -> copy.votes().accepted(), ballot.acceptance(), domain);
        confirmed = pooled(copies, copy -> copy.votes().confirmed(), ballot.confirmation(), domain);
        approvals = pooled(copies, PlanFile::approvals, plan.order(), domain);
        carried = given.carried();
        carriedBy = trusted(given.carriedBy().stream(), ballot.numbered(carried).acceptance());
        for (Report.Signed signed : plan.reports()) {
            String bank = signed.report().bank();
            if (!later.trusts(bank, signed.report(), countersignatures))
                throw new CommandFailure("the report of " + bank + " is signed with a key that has been replaced");
        }
        if (carried == 0) return;
        Approval.requireConsortium(ballot.numbered(carried).acceptance(), carriedBy, roster, domain);
        Signable first = ballot.numbered(given.first()).acceptance();
        if (!seatAQuorum(pooled(copies.subList(0, 1), copy -> copy.votes().firstBy(), first, domain)))
            throw new CommandFailure(
                    "too few of the plan's seats accepted the ballot that it is carried from: plan again");
    }

    /// Adds what other banks have signed meanwhile. Returns false, with nothing added, if it is of another ballot.
    boolean pool(PlanFile other, EpochChain founding) {
        if (!other.plan().ballot(other.votes().number(), founding).equals(ballot)) return false;
        countersignatures.addAll(other.votes().countersignatures());
        accepted = joined(accepted, other.votes().accepted(), ballot.acceptance(), founding.domain());
        confirmed = joined(confirmed, other.votes().confirmed(), ballot.confirmation(), founding.domain());
        approvals = joined(approvals, other.approvals(), plan.order(), founding.domain());
        return true;
    }

    private List<Approval> joined(List<Approval> round, List<Approval> more, Signable subject, SigningDomain domain) {
        var added = trusted(more.stream().filter(each -> !round.contains(each)), subject);
        return Approvals.merged(
                Stream.concat(Approvals.valid(added, subject, roster, domain).stream(), round.stream()));
    }

    private List<Approval> pooled(
            List<PlanFile> copies, Function<PlanFile, List<Approval>> part, Signable subject, SigningDomain domain) {
        return Approvals.valid(
                trusted(copies.stream().map(part).flatMap(List::stream), subject), subject, roster, domain);
    }

    private List<Approval> trusted(Stream<Approval> all, Signable subject) {
        return all.distinct()
                .filter(each -> later.trusts(each.bank(), subject, countersignatures))
                .toList();
    }

    Plan plan() {
        return plan;
    }

    Ballot ballot() {
        return ballot;
    }

    PlanFile file() {
        return new PlanFile(
                plan,
                approvals,
                new Votes(
                        ballot.number(),
                        accepted,
                        confirmed,
                        carried,
                        carriedBy,
                        given.first(),
                        given.firstBy(),
                        List.copyOf(countersignatures)));
    }

    /// Whether the consortium and a quorum of the new committee have accepted the plan, here or earlier. Banks may then
    /// be locked on it. Until then a bank accepts only if its member can take its seat.
    boolean wasAccepted() {
        return carried != 0 || (isEnough(accepted) && seatAQuorum(accepted));
    }

    private boolean seatAQuorum(List<Approval> acceptances) {
        return seatsNotTaken(acceptances).size()
                <= requireNonNull(plan.last().nextCommittee()).faults();
    }

    private List<String> seatsNotTaken(List<Approval> acceptances) {
        return plan.members().stream()
                .filter(member ->
                        acceptances.stream().noneMatch(each -> each.bank().equals(member.bankName())))
                .map(Member::name)
                .toList();
    }

    /// How many banks are known to have checked the plan.
    int vouchers() {
        return Math.max(accepted.size(), carried == 0 ? 0 : carriedBy.size());
    }

    /// Refuses, with nothing changed, unless the bank may sign.
    void requireOpenTo(OwnBank bank) {
        var _ = after(nextStep(), bank);
    }

    /// Signs for each bank in every round that is open, or that their signatures open. Each must have checked the
    /// plan, and its nodes must abstain.
    void sign(List<OwnBank> banks) throws IOException {
        for (int before = -1; before != signatures(); ) {
            before = signatures();
            for (OwnBank bank : banks) sign(bank, nextStep());
        }
    }

    private void sign(OwnBank bank, Step step) throws IOException {
        var promises = new Promises(bank);
        Voter voter = after(step, bank);
        promises.keep(voter, ballot, file());
        if (step == Step.APPROVE) {
            promises.keepApproval(plan.order());
            approvals = with(approvals, bank, plan.order());
        }
        // A bank that is past this ballot may approve what was chosen in it, but not vote.
        if (!ballot.equals(voter.last()) || voter.refused() >= ballot.number()) return;
        accepted = with(accepted, bank, ballot.acceptance());
        if (step != Step.ACCEPT) confirmed = with(confirmed, bank, ballot.confirmation());
    }

    private Step nextStep() {
        if (!isEnough(accepted)) return Step.ACCEPT;
        if (isEnough(confirmed)) return Step.APPROVE;
        return obstacle().isEmpty() ? Step.CONFIRM : Step.ACCEPT;
    }

    private Voter after(Step step, OwnBank bank) {
        var promises = new Promises(bank);
        promises.requireNoOtherApproval(plan.order());
        try {
            Voter voter = promises.voter().in(ballot.ceremony());
            return switch (step) {
                case ACCEPT -> voter.accept(ballot, carried);
                case CONFIRM -> voter.confirm(ballot);
                case APPROVE -> voter.approve(ballot);
            };
        } catch (MalformedException e) {
            throw new CommandFailure(bank.name() + " cannot sign: " + e.getMessage(), e);
        }
    }

    /// How far the ballot has come, and what is to be done next.
    String describe() {
        String counts = "Ballot " + ballot.number() + " is accepted by " + accepted.size() + " banks, confirmed by "
                + confirmed.size() + " and approved by " + approvals.size() + ", of the " + Approval.needed(roster)
                + " needed. ";
        if (isEnough(approvals)) return counts + "Next: every bank runs 'meridian restart finish'";
        if (isEnough(accepted) && nextStep() == Step.ACCEPT)
            return counts + obstacle().orElseThrow();
        return counts + "Next: the other banks sign this file, and then you sign it again";
    }

    /// Why an accepted plan is not to be confirmed yet. A bank's report may be one that it has since cancelled, so
    /// only its acceptance shows that the plan covers its books and that its gateways are held.
    private Optional<String> obstacle() {
        if (!wasAccepted()) {
            return Optional.of("The new committee has no quorum without " + String.join(", ", seatsNotTaken(accepted))
                    + ". Next: their banks sign, or one bank plans again with other members");
        }
        Doubt doubt = Doubt.of(plan, accepted.stream().map(Approval::bank).toList(), later.admitted(), List.of());
        if (!doubt.unsigned().isEmpty() && !waivers.absentBanks()) {
            return Optional.of(
                    "Next: " + String.join(", ", doubt.unsigned()) + " must sign too. To go on without them, all"
                            + " add --void-lost-blocks, and any certificate of theirs above the plan is void");
        }
        if (doubt.atLarge().isEmpty() || waivers.oldCommittee()) return Optional.empty();
        return Optional.of("The old committee could go on with " + String.join(", ", doubt.atLarge())
                + ", and all that it certified would be void. Next: their banks sign, or all add --members-gone");
    }

    private boolean isEnough(List<Approval> round) {
        return round.size() >= Approval.needed(roster);
    }

    private int signatures() {
        return accepted.size() + confirmed.size() + approvals.size();
    }

    private List<Approval> with(List<Approval> round, OwnBank bank, Signable subject) {
        Approval own = bank.approve(subject, roster);
        if (bank.hasReplacedKeyOf(roster)) {
            countersignatures.addAll(bank.approveWithEveryKey(subject));
            countersignatures.remove(own);
        }
        return Approvals.merged(Stream.concat(round.stream(), Stream.of(own)));
    }
}
