package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/// Keeps a bank from paying or rejecting what another may pay.
///
/// Ids belong to banks, and a directory is each bank's own and can change. So the bank of a transaction follows from
/// its [Agent] and from what never changes: it is the bank that the spelling fixes, or else the one bank that has won
/// a [Claim] to it. `journal/bug-moved-debtor.md` has the argument.
final class AgentRegister {
    private static final int CLAIMS_AT_ONCE = 256;

    private final LedgerCalls ledger;
    private final Inheritance inheritance;
    private final Map<Agent, Claim.Result> results = new ConcurrentHashMap<>();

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
            if (each.agent() != null) isWanted.merge(each.agent(), takesId.test(each) && !each.isStandIn(), Boolean::logicalOr);
        }
        CompletableFuture<Void> done = CompletableFuture.allOf();
        for (List<Agent> some : isWanted.keySet().stream()
                .gather(Gatherers.windowFixed(CLAIMS_AT_ONCE))
                .toList()) {
            done = done.thenCompose(_ -> CompletableFuture.allOf(some.stream()
                    .map(agent -> decide(agent, Boolean.TRUE.equals(isWanted.get(agent)))
                            .thenAccept(result -> results.put(agent, result)))
                    .toArray(CompletableFuture<?>[]::new)));
        }
        return done.thenApply(
                _ -> instructions.stream().map(each -> guarded(each, takesId)).toList());
    }

    /// A bank that had the agent before the upgrade claims it for a mere question too, since it answers for what it
    /// settled then.
    CompletableFuture<Claim.Result> decide(Agent agent, boolean isWanted) {
        String fixed = agent.bankFixedBy(ledger.founders());
        if (fixed != null) return completedFuture(ledger.isCalled(fixed) ? Claim.Result.WON : Claim.Result.LOST);
        return ledger.isUsed(Claim.victoryOf(agent)).thenCompose(hasWon -> {
            if (hasWon) return completedFuture(Claim.Result.WON);
            return inheritance.recorded(ledger).thenCompose(isRecorded -> {
                if (!isRecorded) return completedFuture(Claim.Result.BLOCKED);
                return (isWanted ? completedFuture(true) : Inheritance.hasStoodHere(agent, ledger))
                        .thenCompose(claims -> claims ? new Claim(ledger, agent).make() : completedFuture(Claim.Result.LOST));
            });
        });
    }

    private Instruction guarded(Instruction sent, Predicate<Instruction> takesId) {
        if (sent.agent() == null) return sent;
        Claim.Result result = results.get(sent.agent());
        if (result == Claim.Result.WON) return sent.asOwn();
        if (sent.isStandIn()) return sent.withoutAgent();
        Obstacle why = result == Claim.Result.BLOCKED ? Obstacle.AGENT_NOT_REGISTERED : Obstacle.ASK_FORMER_BANK;
        return (takesId.test(sent) ? sent.asQuestion(why) : sent).apartFromEarlierTwins();
    }
}
