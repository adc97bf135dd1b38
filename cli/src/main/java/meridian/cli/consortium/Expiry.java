package meridian.cli.consortium;

import static java.time.temporal.ChronoUnit.DAYS;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.protocol.json.Json;

/// When a new proposal or approval expires. The ledger judges that by its own time, which may be far from this
/// machine's.
public final class Expiry {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_ASKED = 14;

    /// For nodes that lag a little, and for the trip to a block.
    private static final long SLACK_MILLIS = 60_000;

    private Expiry() {}

    /// Asks the folder's own nodes, and goes by the clock alone if none answers.
    static long after(Duration life, Duration longest, Cluster cluster) throws IOException {
        return after(life, longest, System.currentTimeMillis(), ledgerMillis(cluster));
    }

    /// By the clock, as far as the ledger would accept that. After an outage ledger time is about to catch up with it.
    static long after(Duration life, Duration longest, long clockMillis, OptionalLong ledgerMillis) {
        long byClock = clockMillis + life.toMillis();
        if (ledgerMillis.isEmpty()) return byClock;
        long nowMillis = ledgerMillis.getAsLong();
        return Math.clamp(byClock, nowMillis + life.toMillis(), nowMillis + longest.toMillis() - SLACK_MILLIS);
    }

    /// The seventh midnight in UTC, by the ledger's time if that is ahead of the clock.
    public static Instant ofApproval(Cluster cluster) throws IOException {
        return ofApproval(System.currentTimeMillis(), ledgerMillis(cluster));
    }

    static Instant ofApproval(long clockMillis, OptionalLong ledgerMillis) {
        return Instant.ofEpochMilli(Math.max(clockMillis, ledgerMillis.orElse(0)))
                .truncatedTo(DAYS)
                .plus(7, DAYS);
    }

    private static OptionalLong ledgerMillis(Cluster cluster) throws IOException {
        try (var http = new ClusterHttp(cluster)) {
            var answers = cluster.nodes().stream()
                    .limit(MAX_ASKED)
                    .map(node -> http.probe(node, "/v1/status", TIMEOUT))
                    .toList();
            return answers.stream()
                    .flatMap(answer -> answer.join().stream())
                    .filter(answer -> answer.statusCode() == 200)
                    .mapToLong(answer ->
                            Json.parse(answer.body()).path("ledger_time_ms").asLong(0))
                    .filter(millis -> millis > 0)
                    .max();
        }
    }
}
