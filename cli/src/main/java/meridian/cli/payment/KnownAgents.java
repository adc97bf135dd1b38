package meridian.cli.payment;

import java.io.IOException;
import java.time.Duration;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ConfirmedRoster;
import meridian.gateway.iso.AgentsJson;
import meridian.protocol.agent.AgentView;
import meridian.protocol.json.Json;

/// The register of agents by which `submit` picks each row's bank. That bank's gateway checks the choice.
final class KnownAgents {
    private KnownAgents() {}

    /// That of a gateway here, or else of the genesis. It counts as of tomorrow, since a gateway brings its own up to
    /// date before it decides, and waits for the ledger's clock.
    static AgentView within(Duration limit, Cluster cluster) throws IOException {
        AgentView known = ConfirmedRoster.firstAnswer(cluster, "/v1/agents", limit)
                .map(body -> AgentsJson.read(Json.parse(body)))
                .orElse(AgentView.of(cluster.genesis()));
        long tomorrow = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
        return new AgentView(known.register(), known.cutOver(), tomorrow);
    }
}
