package meridian.replica.restart;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.Finding;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;

/// How a plan may void a certificate that none of its reports shows, or leave a second committee at work. Nothing here
/// rests on what a disk holds or lacks, since a disk may be new or an old copy.
///
/// @param unheard the banks, participants too, that have not given their word that the plan covers their books
/// @param unsigned the banks with a vote that have not accepted the plan. A report may be one that its bank has
///     since cancelled
/// @param atLarge the nodes that may still vote, if they and the liars may be a quorum of any committee. A governor
///     with no known node stands for one that it may have gained
public record Doubt(List<String> unheard, List<String> unsigned, List<String> atLarge) {
    /// That of four seats. Blocks which no report holds may have shrunk any committee to those.
    private static final int FEWEST_FAULTS = 1;

    /// The reports must have been verified.
    ///
    /// @param signers the banks that have accepted the plan, and whose nodes abstain
    /// @param admittedSince the banks that are known to have joined in blocks that the plan lacks
    /// @param hindsight each signed by the bank whose report it is of
    public static Doubt of(
            Plan plan, Collection<String> signers, Collection<String> admittedSince, Collection<Hindsight> hindsight) {
        List<String> unsigned = plan.banks().roster().governors().stream()
                .filter(Doubt::hasVote)
                .map(Bank::name)
                .filter(bank -> !signers.contains(bank))
                .toList();
        return new Doubt(unheard(plan, hindsight), unsigned, atLarge(plan, signers, admittedSince));
    }

    public static boolean hasVote(Bank bank) {
        return bank.governs() && !bank.suspended();
    }

    /// Only certified heights count, since the blocks above those may be rivals of a lost one.
    private static List<String> unheard(Plan plan, Collection<Hindsight> hindsight) {
        long proved = plan.banks().certificate().statement().height();
        Predicate<Report> isOfVoter = report -> hasVote(plan.banks().roster().requireBank(report.bank()));
        // Nothing was certified once the voters had reported, and their reports have fresh keys that nobody could
        // foresee.
        List<Hash> ofVoters =
                reportsOf(plan).filter(isOfVoter).map(Hindsight::hashOf).toList();
        Set<Hash> heldSince = hindsight.stream()
                .filter(word -> word.others().containsAll(ofVoters))
                .map(Hindsight::own)
                .collect(Collectors.toSet());
        Set<String> covered = reportsOf(plan)
                .filter(isOfVoter.or(report -> heldSince.contains(Hindsight.hashOf(report))))
                .filter(report -> report.highestSeen().orElse(Long.MAX_VALUE)
                        <= Math.max(proved, report.certifiedSince(plan.order().epoch())))
                .map(Report::bank)
                .collect(Collectors.toSet());
        return banksOf(plan, bank -> !covered.contains(bank.name()));
    }

    /// Neither seats nor standing count, since lost blocks may have changed both. A report does not disarm a node,
    /// since
    /// its disk may come back. Its bank's signature does, if the report shows that the bank has the node at hand.
    private static List<String> atLarge(Plan plan, Collection<String> signers, Collection<String> admittedSince) {
        Set<String> disarmed = reportsOf(plan)
                .filter(report -> signers.contains(report.bank()))
                .flatMap(report -> report.offers().stream().map(offer -> report.bank() + "/" + offer.node()))
                .collect(Collectors.toSet());
        var freeByBank = new LinkedHashMap<String, Set<String>>();
        for (Roster roster : rostersOf(plan)) {
            for (Node node : roster.nodes()) {
                String bank = roster.bank(node.bank()).name();
                if (!node.isWatcher() && !disarmed.contains(bank + "/" + node.name()))
                    freeByBank.computeIfAbsent(bank, _ -> new LinkedHashSet<>()).add(node.name());
            }
        }
        for (String bank : banksOf(plan, each -> each.governs() && !signers.contains(each.name())))
            freeByBank.putIfAbsent(bank, Set.of(bank));
        for (String bank : admittedSince) freeByBank.putIfAbsent(bank, Set.of(bank));
        int faults = Math.min(FEWEST_FAULTS, plan.banks().roster().committee().faults());
        return freeByBank.size() > faults
                ? freeByBank.values().stream().flatMap(Set::stream).toList()
                : List.of();
    }

    private static List<String> banksOf(Plan plan, Predicate<Bank> wanted) {
        return rostersOf(plan).stream()
                .flatMap(roster -> roster.banks().stream())
                .filter(wanted)
                .map(Bank::name)
                .distinct()
                .toList();
    }

    /// Where the plan begins and ends.
    private static List<Roster> rostersOf(Plan plan) {
        return Stream.concat(
                        Stream.of(plan.banks().roster()),
                        Stream.ofNullable(plan.ending()).map(Finding.Members::roster))
                .toList();
    }

    private static Stream<Report> reportsOf(Plan plan) {
        return plan.reports().stream().map(Report.Signed::report);
    }
}
