package meridian.gateway.iso.legacy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.Status;
import meridian.gateway.iso.Agent;
import meridian.gateway.iso.Ids;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.json.Vocabulary;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;

/// Reads which spellings of an agent a bank won under release 3.0.0, so that no other bank paid for them. That release
/// noted each in a cancel with a reference of its own. Where something else held the id, it took the next of a series.
public final class WonAgents {
    private static final Reference NOTE = new Reference("6d61726b");

    private WonAgents() {}

    public static CompletableFuture<Set<Agent>> among(Collection<Agent> agents, LedgerCalls ledger) {
        var byId = new HashMap<UUID, List<Agent>>();
        // Agents that differ only in a clearing system were one.
        for (Agent agent : agents)
            byId.computeIfAbsent(idOf("claim", agent, "won"), _ -> new ArrayList<>())
                    .add(agent);
        return noted(byId, new HashSet<>(), ledger);
    }

    /// The gateway's index answers for a used id, so this needs no archive. A plain cancel goes ahead of each, so that
    /// asking makes no note if an id was only open, and has become free again.
    private static CompletableFuture<Set<Agent>> noted(
            Map<UUID, List<Agent>> byId, Set<Agent> won, LedgerCalls ledger) {
        if (byId.isEmpty() || ledger.isSuspended()) return completedFuture(won);
        return ledger.usedAmong(List.copyOf(byId.keySet()), LedgerCalls.ANY_HEIGHT)
                .thenCompose(used -> {
                    var questions = new ArrayList<Operation>();
                    for (UUID id : used)
                        questions.addAll(List.of(new Operation.Cancel(id), new Operation.Cancel(id, NOTE)));
                    return ledger.certified(questions).thenCompose(answers -> {
                        var further = new HashMap<UUID, List<Agent>>();
                        for (int i = 1; i < questions.size(); i += 2) {
                            UUID id = questions.get(i).id();
                            List<Agent> agents = byId.getOrDefault(id, List.of());
                            if (answers.get(i).status() != Status.CONFLICT) won.addAll(agents);
                            else further.put(idOf("next", new Agent("", "", ""), id.toString()), agents);
                        }
                        return noted(further, won, ledger);
                    });
                });
    }

    private static UUID idOf(String meaning, Agent agent, String step) {
        return Vocabulary.reserved(Ids.derived(Sha256.of(
                "pacs.008-agent/1",
                out -> out.text(meaning)
                        .text(agent.bic())
                        .text(agent.memberId())
                        .text(agent.otherId())
                        .text(step))));
    }
}
