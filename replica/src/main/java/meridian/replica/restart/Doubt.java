package meridian.replica.restart;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;

/// How a plan may void a certificate that none of its reports shows. Nothing here rests on what a disk holds or
/// lacks, since a disk may be new or an old copy. The reports must have been verified.
public final class Doubt {
    private Doubt() {}

    /// The banks that have not given their word that the plan covers their books. Only certified heights count,
    /// since the blocks above those may be rivals of a lost one. A participant is not awaited, but one that reports
    /// counts as a governor does.
    public static List<String> unheard(Plan plan) {
        long proved = plan.banks().certificate().statement().height();
        Set<String> covered = reportsOf(plan)
                .filter(report -> report.highestSeen().orElse(Long.MAX_VALUE)
                        <= Math.max(proved, report.certifiedSince(plan.order().epoch())))
                .map(Report::bank)
                .collect(Collectors.toSet());
        return awaited(plan).stream().filter(bank -> !covered.contains(bank)).toList();
    }

    /// The governors, and the participants that have reported.
    private static List<String> awaited(Plan plan) {
        Set<String> reporters = reportsOf(plan).map(Report::bank).collect(Collectors.toSet());
        return plan.banks().roster().banks().stream()
                .filter(bank -> bank.governs() || reporters.contains(bank.name()))
                .map(Bank::name)
                .toList();
    }

    /// How many participants have not reported. The newest certificate of such a one is kept if a bank that did report
    /// saw one as high, or if one honest signer's disk is among those reported and is no old copy.
    public static int silentParticipants(Plan plan) {
        return plan.banks().roster().banks().size() - awaited(plan).size();
    }

    /// The nodes that may still vote, if they and f liars are a quorum. Standbys count, since blocks that no
    /// report has may have seated them. A report does not disarm a node, since its disk may come back. Its bank's
    /// signature does, if the report shows that the bank has the node at hand.
    ///
    /// @param signers the banks whose nodes abstain
    public static List<String> atLarge(Plan plan, Collection<String> signers) {
        Roster roster = plan.banks().roster();
        Set<String> disarmed = reportsOf(plan)
                .filter(report -> signers.contains(report.bank()))
                .flatMap(report -> report.offers().stream().map(offer -> report.bank() + "/" + offer.node()))
                .collect(Collectors.toSet());
        List<Node> free = roster.nodes().stream()
                .filter(node -> roster.isSeated(node.name()) || roster.mayHoldSeat(node.withResting(false)))
                .filter(node -> !disarmed.contains(roster.bank(node.bank()).name() + "/" + node.name()))
                .toList();
        long seats = free.stream().map(Node::bank).distinct().count();
        return seats > roster.committee().faults()
                ? free.stream().map(Node::name).toList()
                : List.of();
    }

    private static Stream<Report> reportsOf(Plan plan) {
        return plan.reports().stream().map(Report.Signed::report);
    }
}
