package meridian.cli.payment;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ConfirmedRoster;
import meridian.gateway.iso.AgentsJson;
import meridian.protocol.agent.AgentView;
import meridian.protocol.json.Json;

/// The register of agents by which `submit` picks each row's bank. That bank's gateway checks the choice.
final class KnownAgents {
    private KnownAgents() {}

    /// That of a gateway here, or else of the genesis. It counts as of tomorrow, since a gateway brings its own up to
    /// date before it decides.
    ///
    /// @param isNeeded whether the genesis will not do, since rows that the register may overrule would pick payees
    static AgentView within(Duration limit, Cluster cluster, boolean isNeeded) throws IOException {
        Optional<byte[]> body = ConfirmedRoster.firstAnswer(cluster, "/v1/agents", limit);
        if (body.isEmpty() && isNeeded) {
            throw new CommandFailure("no gateway here gave the ledger's register of agents, so nothing was sent;"
                    + " submit the file again once one of this release sees a quorum");
        }
        AgentView known = body.isEmpty() ? AgentView.of(cluster.genesis()) : AgentsJson.read(Json.parse(body.get()));
        if (body.isPresent() && known.cutOver() == null)
            throw new CommandFailure(
                    "payment messages need version 4 of the rules, to which this ledger has not switched; nothing was sent");
        long tomorrow = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
        return new AgentView(known.register(), known.cutOver(), tomorrow);
    }
}
