package meridian.cli.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.proof.RosterFile;

/// Asks the gateways of a folder for the roster, as a quorum confirms it now.
public final class ConfirmedRoster {
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    /// Where the folder is a whole sandbox.
    private static final int MAX_ASKED = 4;

    private ConfirmedRoster() {}

    /// Empty unless a gateway here sees a quorum.
    public static Optional<RosterFile> ask(Cluster cluster) throws IOException {
        return ask(cluster, TIMEOUT);
    }

    /// The same, and empty too once `limit` has passed.
    public static Optional<RosterFile> ask(Cluster cluster, Duration limit) throws IOException {
        Genesis genesis = cluster.genesis();
        return firstAnswer(cluster, "/v1/roster", limit).map(body -> RosterFile.fromJson(body, genesis));
    }

    /// The body with which any gateway here first serves this path.
    public static Optional<byte[]> firstAnswer(Cluster cluster, String path, Duration limit) throws IOException {
        Duration timeout = Duration.ofMillis(Math.clamp(limit.toMillis(), 1, TIMEOUT.toMillis()));
        var first = new CompletableFuture<Optional<byte[]>>();
        try (var http = new ClusterHttp(cluster)) {
            var answers = cluster.gatewayProcesses().stream()
                    .limit(MAX_ASKED)
                    .map(gateway -> http.probe(gateway, path, timeout)
                            .thenAccept(answer -> answer.filter(response -> response.statusCode() == 200)
                                    .ifPresent(response -> first.complete(Optional.of(response.body())))))
                    .toArray(CompletableFuture<?>[]::new);
            var _ = CompletableFuture.allOf(answers).whenComplete((_, _) -> first.complete(Optional.empty()));
            return first.join();
        }
    }
}
