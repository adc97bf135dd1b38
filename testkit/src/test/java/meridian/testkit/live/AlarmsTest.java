package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.cli.Main;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.Survey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Green means that a bank can pay.
class AlarmsTest {
    @Test
    void statusAndHealthShowASuspendedBankARevokedKeyAndTheLastSpareMember(@TempDir Path dir) throws Exception {
        try (var cluster = LiveCluster.ofFour(dir.resolve("cluster"));
                var http = new ClusterHttp(cluster.files())) {
            eventually("nothing is wrong", () -> alarmsOf(cluster, http).isEmpty());

            Path proposal = dir.resolve("suspend.json");
            run(cluster, "propose", "suspend", "B01", "--out", proposal);
            for (String bank : List.of("B02", "B03", "B04")) run(cluster, "approve", proposal, "--bank", bank);
            run(cluster, "enact", proposal);
            var key = cluster.files()
                    .genesis()
                    .roster()
                    .requireBank("B02")
                    .paymentKeys()
                    .getFirst();
            run(cluster, "bank", "revoke-key", key, "--bank", "B02");
            cluster.kill("core-4");

            List<String> expected = List.of(
                    "B01 is suspended",
                    "B02 has no payment key in force",
                    "B01 cannot pay: bank_suspended",
                    "B02 cannot pay: key_not_in_force",
                    "one more failure stops payments; missing: core-4",
                    "the seat of core-1 is not refilled");
            eventually("every alarm is raised", () -> expected.stream().allMatch(alarmsOf(cluster, http)::contains));
            String status = cluster.run("status").succeeded();
            expected.forEach(alarm -> assertTrue(status.contains(alarm), status));
            assertFalse(status.contains("B03 cannot pay"), status);
            assertEquals(503, cluster.get("B03", "/health").code());
            assertEquals(503, cluster.get("B03", "/health/B01").code());
            assertEquals(200, cluster.get("B03", "/health/B03").code());
            assertEquals(404, cluster.get("B03", "/health/B99").code());
            assertEquals("true", cluster.get("B03", "/v1/status").text("can_pay"));

            var restarted = cluster.run("up");
            assertEquals(0, restarted.exitCode(), restarted::err);
            assertTrue(restarted.err().contains("B01 cannot pay: bank_suspended"), restarted::err);
        }
    }

    private static String alarmsOf(LiveCluster cluster, ClusterHttp http) {
        var alarms = new Survey(cluster.files(), http).toJson().path("alarms");
        return alarms.isEmpty() ? "" : alarms.toString();
    }

    private static void run(LiveCluster cluster, Object... words) {
        var arguments = Stream.concat(
                Stream.of(words), Stream.of("--dir", cluster.files().dir()));
        assertEquals(0, Main.run(arguments.map(Object::toString).toArray(String[]::new)));
    }
}
