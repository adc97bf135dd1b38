package meridian.cli.consortium;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Roster;

/// The roster by which a command reads accounts. It never comes from `roster.json`, which nothing proves.
///
/// @param isCurrent whether a quorum has just confirmed it. If not, a bank that it lacks may still exist
public record KnownRoster(Roster roster, boolean isCurrent) {
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    /// Where the folder is a whole sandbox.
    private static final int MAX_ASKED = 4;

    /// That of a gateway here, or else of a node here, or else of the genesis.
    public static KnownRoster of(Cluster cluster) throws IOException {
        Optional<RosterFile> confirmed = confirmedByAGateway(cluster);
        if (confirmed.isPresent()) return new KnownRoster(confirmed.get().roster(), true);
        return new KnownRoster(OwnNodes.bestKnownRoster(cluster), false);
    }

    /// Empty unless a gateway here sees a quorum.
    public static Optional<RosterFile> confirmedByAGateway(Cluster cluster) throws IOException {
        Genesis genesis = cluster.genesis();
        var first = new CompletableFuture<Optional<RosterFile>>();
        try (var http = new ClusterHttp(cluster)) {
            var answers = cluster.gatewayProcesses().stream()
                    .limit(MAX_ASKED)
                    .map(gateway -> http.probe(gateway, "/v1/roster", TIMEOUT)
                            .thenAccept(answer -> answer.filter(response -> response.statusCode() == 200)
                                    .ifPresent(response -> first.complete(
                                            Optional.of(RosterFile.fromJson(response.body(), genesis))))))
                    .toArray(CompletableFuture<?>[]::new);
            var _ = CompletableFuture.allOf(answers).whenComplete((_, _) -> first.complete(Optional.empty()));
            return first.join();
        }
    }
}
