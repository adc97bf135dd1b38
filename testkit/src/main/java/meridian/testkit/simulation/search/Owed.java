package meridian.testkit.simulation.search;

import static java.util.Objects.requireNonNull;
import static meridian.testkit.invariant.Promise.CERTIFIED_IS_TRUE;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.protocol.chain.Block;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.Signed;
import meridian.replica.restart.Dropped;
import meridian.replica.restart.Plan;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;

/// What a restart must keep, judged by the results that members have sent and not by their disks.
public final class Owed {
    private final Consortium consortium;
    private final Map<Long, Committee> committees = new HashMap<>();
    private final Map<Result, Set<String>> signers = new LinkedHashMap<>();
    private final Set<String> lost = new HashSet<>();

    /// Counts what is sent from now on. A liar's real signature makes a certificate as well as any other.
    public Owed(Consortium consortium) {
        this.consortium = consortium;
        consortium.network().tap((machine, message) -> {
            boolean isHonest = consortium.checker().trusts(machine);
            message.statements().forEach(signed -> count(signed, isHonest));
        });
    }

    /// These members' disks are gone.
    public void lose(Collection<SimNode> members) {
        members.forEach(member -> lost.add(member.name()));
        members.forEach(SimNode::wipe);
    }

    /// The results of either kind that have enough signatures for a certificate.
    public List<Result> certified() {
        return signers.keySet().stream()
                .filter(result -> signersOf(result).size() >= result.signersNeeded(committeeOf(result)))
                .toList();
    }

    /// Fails unless the plan keeps what it owes, and says whether it keeps every certificate.
    ///
    /// @param played the blocks that the plan adds
    /// @param presented the results for which gateways have stored a certificate
    boolean judge(Plan plan, List<Block> played, Set<Commit> presented) {
        boolean keepsAll = true;
        for (Result result : certified()) {
            Hash block = result.commit().block();
            if (result.height() < played.getFirst().height()
                    || played.stream().map(Block::hash).anyMatch(block::equals)) continue;
            keepsAll = false;
            if (presented.contains(result.commit())) {
                CERTIFIED_IS_TRUE.require(
                        names(plan, block, Dropped.Reason.LOST) && !isReported(plan, block, played.getFirst()),
                        () -> "the ceremony drops " + result + ", which a gateway presented");
            }
            boolean isVoted = result instanceof Outcome outcome && outcome.grade() == Outcome.Grade.VOTED;
            CERTIFIED_IS_TRUE.require(
                    signersOf(result).stream().noneMatch(this::reports)
                            || (isVoted && names(plan, block, Dropped.Reason.DISPUTED) && hasLiar(result)),
                    () -> "the ceremony drops " + result + ", though a member that signed it reports");
        }
        return keepsAll;
    }

    private void count(Signed<?> signed, boolean isFromHonest) {
        Committee newest = consortium.committee();
        committees.putIfAbsent(newest.epoch(), newest);
        Committee committee = committees.get(signed.statement().epoch());
        if (committee == null || !(signed.statement() instanceof Result result)) return;
        if (isFromHonest || signed.isValid(consortium.domain(), committee))
            signers.computeIfAbsent(result, _ -> new HashSet<>())
                    .add(committee.member(signed.seat()).name());
    }

    private Set<String> signersOf(Result result) {
        return signers.getOrDefault(result, Set.of());
    }

    private Committee committeeOf(Result result) {
        return requireNonNull(committees.get(result.epoch()));
    }

    private boolean reports(String member) {
        var roster = consortium.roster();
        return !lost.contains(member)
                && consortium.checker().trusts(member)
                && !roster.bank(roster.requireNode(member).bank()).suspended();
    }

    private boolean hasLiar(Result result) {
        return committeeOf(result).members().stream()
                .anyMatch(member -> !consortium.checker().trusts(member.name()));
    }

    private static boolean names(Plan plan, Hash block, Dropped.Reason reason) {
        return plan.dropped().stream()
                .anyMatch(
                        dropped -> dropped.reason() == reason && dropped.block().equals(block));
    }

    /// Whether the reports have this block and all between it and the planner's own.
    private static boolean isReported(Plan plan, Hash block, Block firstPlayed) {
        var parents = new HashMap<Hash, Hash>();
        plan.reports().stream()
                .flatMap(signed -> signed.report().blocks())
                .forEach(held -> parents.put(held.hash(), held.header().parent()));
        Hash reached = block;
        while (reached != null && !reached.equals(firstPlayed.header().parent())) reached = parents.get(reached);
        return reached != null;
    }
}
