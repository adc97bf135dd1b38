package meridian.testkit.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import meridian.protocol.json.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MessageBenchTest {
    /// On a slow machine some may time out, which fails the command and is not wrong.
    @Test
    void theBenchmarkPaysByMessageAndBothSidesAgreeWithTheLedger(@TempDir Path dir) throws Exception {
        try (var cluster = LiveCluster.ofFour(dir, 1, 0)) {
            var run = cluster.run("bench --via messages --rate 50 --plain 100 --seconds 3 --warmup 0 --json");
            var report = Json.parse(run.out().getBytes(UTF_8));
            assertTrue(report.has("timed_out"), run.err());
            assertEquals(0, Json.integer(report, "wrong") + Json.integer(report, "unfinished"), run.err());
            assertEquals(100, report.at("/plain/offered").asDouble(), 1);
            assertEquals(0, report.at("/plain/unfinished").asLong());
            String accepted = ".*,payee,.*,0c00\\p{XDigit}{60}a\\p{XDigit}+,.*";
            assertTrue(cluster.run("feed B01").succeeded().lines().anyMatch(row -> row.matches(accepted)));
        }
    }
}
