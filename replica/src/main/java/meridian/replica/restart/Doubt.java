package meridian.replica.restart;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;

/// Why a plan's reports cannot rule out a certificate that none of them shows.
///
/// Of 2f+1 members that report from whole disks, an honest one has signed any certificate, and the rest of the
/// committee can make no more. With f+1, a liar among them may hide one, so its holder must be there to show it.
/// With fewer, all its signers may be gone.
///
/// @param whole how many members report from whole disks
/// @param unheard the banks that have not reported, or not for all their gateways
/// @param atLarge the members whose banks have not reported, if they and f liars are a quorum
public record Doubt(int whole, int size, List<String> unheard, List<String> atLarge) {
    /// The plan's reports must have been verified.
    public static Optional<Doubt> about(Plan plan) {
        Roster roster = plan.banks().roster();
        Map<String, Memory> byBank = plan.reports().stream()
                .map(Report.Signed::report)
                .collect(Collectors.toMap(Report::bank, Report::memory));
        List<String> unheard = roster.banks().stream()
                .map(Bank::name)
                .filter(bank -> !byBank.getOrDefault(bank, Memory.NONE).hasGateways())
                .toList();
        Stream<Committee> swappedIn = plan.order().ends().stream()
                .filter(end -> !end.equals(plan.last()))
                .map(end -> requireNonNull(end.nextCommittee()));
        return Stream.concat(Stream.of(roster.committee()), swappedIn)
                .flatMap(committee -> about(committee, byBank, unheard).stream())
                .findFirst();
    }

    private static Optional<Doubt> about(Committee committee, Map<String, Memory> byBank, List<String> unheard) {
        int whole = (int) committee.members().stream()
                .filter(member -> byBank.getOrDefault(member.bankName(), Memory.NONE)
                        .votingKeys()
                        .contains(member.votingKey()))
                .count();
        if (whole >= committee.quorum() || (whole > committee.faults() && unheard.isEmpty())) return Optional.empty();
        List<String> absent = committee.members().stream()
                .filter(member -> !byBank.containsKey(member.bankName()))
                .map(Member::name)
                .toList();
        return Optional.of(
                new Doubt(whole, committee.size(), unheard, absent.size() > committee.faults() ? absent : List.of()));
    }

    public String describe() {
        String text = "only " + whole + " of " + size + " members report from whole disks";
        if (!unheard.isEmpty())
            text += ", and nothing shows what the gateways of " + String.join(", ", unheard) + " saw";
        text += ", so a certificate may be lost";
        return atLarge.isEmpty()
                ? text
                : text + ". If " + String.join(", ", atLarge)
                        + " ever come back with their disks, the old committee may certify more, which is void too";
    }
}
