package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import meridian.client.Status;
import meridian.protocol.roster.Bank;
import org.jspecify.annotations.Nullable;

/// Keeps a bank from paying or rejecting what another may pay.
///
/// Ids belong to banks, and a directory is each bank's own and can change. So the bank of a transaction follows from
/// its [Agent] and from what never changes: it is the bank that the spelling fixes, or else the one bank that has won
/// it by [Claims]. `journal/bug-moved-debtor.md` has the argument.
final class AgentRegister {
    private static final int CLAIMS_AT_ONCE = 256;

    private final LedgerCalls ledger;
    private final Inheritance inheritance;
    private final Map<Agent, Claims.Result> results = new ConcurrentHashMap<>();
    private volatile @Nullable Bank awaited;

    AgentRegister(LedgerCalls ledger, Inheritance inheritance) {
        this.ledger = ledger;
        this.inheritance = inheritance;
    }

    /// Afterwards only an instruction that is not this bank's has an agent, and it takes no id.
    ///
    /// @param takesId whether an instruction would use its id up. Such a one claims its agent
    CompletableFuture<List<Instruction>> guarded(List<Instruction> instructions, Predicate<Instruction> takesId) {
        var isWanted = new LinkedHashMap<Agent, Boolean>();
        for (Instruction each : instructions) {
            if (each.agent() != null)
                isWanted.merge(each.agent(), takesId.test(each) && !each.isStandIn(), Boolean::logicalOr);
        }
        return decide(isWanted)
                .thenApply(_ -> instructions.stream()
                        .map(each -> guarded(each, takesId))
                        .toList());
    }

    /// Says for which bank a transaction waits.
    Settlement explained(Settlement settlement) {
        Bank late = awaited;
        return late != null && settlement.answer().reason().equals(Obstacle.BANK_NOT_UPGRADED.label())
                ? Settlement.uncertified(Status.INVALID, LateBanks.reasonFor(late))
                : settlement;
    }

    CompletableFuture<Void> decide(Map<Agent, Boolean> isWanted) {
        var open = new ArrayList<Agent>();
        for (Agent agent : isWanted.keySet()) {
            String fixed = agent.bankFixedBy(ledger.founders());
            if (fixed == null) open.add(agent);
            else
                results.put(
                        agent,
                        ledger.isCalled(fixed) && !ledger.sharesBicOf(agent) ? Claims.Result.WON : Claims.Result.LOST);
        }
        return ledger.notes()
                .knownAmong(open.stream().map(Claims::victoryOf).toList())
                .thenCompose(victories -> {
                    var left = new ArrayList<Agent>();
                    for (Agent agent : open) {
                        if (victories.contains(Claims.victoryOf(agent))) results.put(agent, Claims.Result.WON);
                        else left.add(agent);
                    }
                    return left.isEmpty()
                            ? CompletableFuture.allOf()
                            : claim(left, agent -> Boolean.TRUE.equals(isWanted.get(agent)));
                });
    }

    /// A bank that had an agent before the upgrade claims it for a mere question too, since it answers for what it
    /// settled then. So does one whose claim was cut short, since its mark leaves the agent to no other.
    private CompletableFuture<Void> claim(List<Agent> agents, Predicate<Agent> isWanted) {
        CompletableFuture<Boolean> isReady =
                ledger.isSuspended() ? CompletableFuture.completedFuture(false) : inheritance.recorded(ledger);
        return isReady.thenCompose(canClaim -> {
            if (!canClaim) {
                agents.forEach(agent -> results.put(agent, Claims.Result.BLOCKED));
                return CompletableFuture.allOf();
            }
            List<Agent> askedAbout = agents.stream().filter(isWanted.negate()).toList();
            return Inheritance.thatStoodHere(askedAbout, ledger)
                    .thenCombine(
                            Claims.begunAmong(askedAbout, ledger),
                            (old, begun) -> isWanted.or(old::contains).or(begun::contains))
                    .thenCompose(isClaimed -> {
                        CompletableFuture<Void> done = CompletableFuture.allOf();
                        for (List<Agent> some : agents.stream()
                                .filter(isClaimed)
                                .gather(Gatherers.windowFixed(CLAIMS_AT_ONCE))
                                .toList()) {
                            done = done.thenCompose(
                                    _ -> new Claims(ledger, results, late -> awaited = late).make(some));
                        }
                        return done;
                    });
        });
    }

    private Instruction guarded(Instruction sent, Predicate<Instruction> takesId) {
        if (sent.agent() == null) return sent;
        Claims.Result result = results.get(sent.agent());
        if (result == Claims.Result.WON) return sent.asOwn();
        if (sent.isStandIn()) return sent.withoutAgent();
        return (takesId.test(sent) ? sent.asQuestion(whyNot(sent.agent(), result)) : sent).apartFromEarlierTwins();
    }

    private Obstacle whyNot(Agent agent, Claims.@Nullable Result result) {
        if (result == Claims.Result.BLOCKED) return Obstacle.AGENT_NOT_REGISTERED;
        if (result == Claims.Result.WAITING) return Obstacle.BANK_NOT_UPGRADED;
        String fixed = agent.bankFixedBy(ledger.founders());
        return fixed == null || ledger.knowsOf(fixed) ? Obstacle.ASK_FORMER_BANK : Obstacle.UNKNOWN_PAYER_BANK;
    }
}
