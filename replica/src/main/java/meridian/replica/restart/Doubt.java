package meridian.replica.restart;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.roster.Bank;

/// How a plan may void a certificate that none of its reports shows. Nothing here rests on what a disk holds or
/// lacks, since a disk may be new or an old copy. The reports must have been verified.
public final class Doubt {
    private Doubt() {}

    /// The banks that have not given their word that the plan covers their books. Only certified heights count,
    /// since the blocks above those may be rivals of a lost one.
    public static List<String> unheard(Plan plan) {
        long proved = plan.banks().certificate().statement().height();
        Set<String> covered = reportsOf(plan)
                .filter(report -> report.highestSeen().orElse(Long.MAX_VALUE)
                        <= Math.max(proved, report.certifiedSince(plan.order().epoch())))
                .map(Report::bank)
                .collect(Collectors.toSet());
        return plan.banks().roster().banks().stream()
                .map(Bank::name)
                .filter(bank -> !covered.contains(bank))
                .toList();
    }

    /// The members that may still vote, if they and f liars are a quorum. A report does not disarm a member, since
    /// its disk may come back. Its bank's signature does, if the report shows that the bank has the node at hand.
    ///
    /// @param signers the banks whose nodes abstain
    public static List<String> atLarge(Plan plan, Collection<String> signers) {
        Set<String> disarmed = reportsOf(plan)
                .filter(report -> signers.contains(report.bank()))
                .flatMap(report -> report.offers().stream().map(offer -> report.bank() + "/" + offer.node()))
                .collect(Collectors.toSet());
        Stream<Committee> swappedIn = plan.order().ends().stream()
                .filter(end -> !end.equals(plan.last()))
                .map(end -> requireNonNull(end.nextCommittee()));
        for (Committee committee : Stream.concat(Stream.of(plan.banks().roster().committee()), swappedIn)
                .toList()) {
            List<String> free = committee.members().stream()
                    .filter(member -> !disarmed.contains(member.bankName() + "/" + member.name()))
                    .map(Member::name)
                    .toList();
            if (free.size() > committee.faults()) return free;
        }
        return List.of();
    }

    private static Stream<Report> reportsOf(Plan plan) {
        return plan.reports().stream().map(Report.Signed::report);
    }
}
