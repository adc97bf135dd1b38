package meridian.testkit.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import meridian.replica.membership.RulesVersion;
import meridian.server.metrics.Build;
import meridian.testkit.live.Launcher.Result;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/// Operators see who runs what, and steer the rules and the register of agents.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class SteeringTest {
    private static final int UNKNOWN_RULES = RulesVersion.KNOWN + 1;

    private Path root;
    private LiveCluster ledger;

    @BeforeAll
    void start(@TempDir Path folder) throws Exception {
        root = folder;
        ledger = LiveCluster.ofFour(root.resolve("ledger"), 1, 0);
    }

    @AfterAll
    void stop() throws Exception {
        ledger.close();
    }

    @Test
    void everyProcessTellsItsBuild() throws Exception {
        String release = Build.THIS.release();
        assertTrue(release.matches("[0-9]+\\.[0-9]+\\.[0-9]+"), release);
        assertTrue(Launcher.run("--version").succeeded().contains(release));
        JsonNode status = Json.parse(ledger.run("status --json").succeeded().getBytes(UTF_8));
        for (String kind : List.of("nodes", "gateways")) {
            assertEquals(release, status.at("/" + kind + "/0/build").asString());
            assertEquals(
                    Genesis.LATEST_RULES,
                    status.at("/" + kind + "/0/rules_known").asInt());
        }
        try (var http = new ClusterHttp(ledger.files())) {
            for (Entry process : ledger.files().processes()) {
                byte[] metrics =
                        http.exchange(process, ClusterHttp.request(process, "/metrics", Duration.ofSeconds(30)));
                assertTrue(new String(metrics, UTF_8).contains("\nmeridian_build_info{build=\"" + release + "\""));
            }
        }
    }

    @Test
    void aSwitchNeedsAQuorumOfReadySeatsAndNamesWhoIsLeftBehind() throws Exception {
        Path file = root.resolve("switch.json");
        ledger.run("propose rules " + UNKNOWN_RULES + " --in 24h --out", file).succeeded();
        for (String bank : List.of("B01", "B04"))
            ledger.run("approve --bank " + bank, file).succeeded();
        for (String bank : List.of("B02", "B03"))
            ledger.run("approve --ready --bank " + bank, file).succeeded();
        Path alone = OwnFolder.of(ledger.files(), "B01", root);

        ledger.run("enact", file).failedWith("Not ready: core-1, core-2, core-3, core-4");
        Launcher.run("enact", file, "--dir", alone).failedWith("Not ready: core-1, core-4");

        ledger.run("approve --ready --bank B04", file).succeeded();
        Result enacted = Launcher.run("enact", file, "--dir", alone);
        enacted.succeeded();
        for (String behind : List.of("core-1", "standby-1 (no word from B05)", "gateway-1"))
            assertTrue(enacted.err().contains(behind), enacted.err());
        assertTrue(ledger.run("roster parameters").succeeded().contains("rules_version," + UNKNOWN_RULES));

        ledger.run("propose rules " + Genesis.LATEST_RULES + " --enact --in 2h").succeeded();
        assertFalse(ledger.run("roster parameters").succeeded().contains("rules_version," + UNKNOWN_RULES));
    }

    @Test
    void aLargeDirectoryIsEnteredInPartsAndUpKeepsUpWithASandboxsOwn() throws Exception {
        String rows = IntStream.range(100_000, 105_000)
                .mapToObj(code -> "member," + code + ",B02\n")
                .collect(Collectors.joining());
        Path large = Files.writeString(root.resolve("large.csv"), "type,identifier,target\n" + rows);
        Path file = root.resolve("agents.json");
        ledger.run("propose agents " + large + " --out", file).succeeded();
        for (String bank : List.of("B01", "B02", "B03", "B04"))
            ledger.run("approve --bank " + bank, file).succeeded();
        assertTrue(ledger.run("enact", file).succeeded().lines().count() > 1);

        Files.writeString(
                ledger.files().dir().resolve("directory.csv"),
                "type,identifier,target\nbic,AAAADEFF,B01\nmember,100000,B03\nmember,100001,B02\n");
        ledger.run("up").succeeded();

        List<String> register = ledger.run("roster agents").succeeded().lines().toList();
        assertEquals(
                5000,
                register.stream()
                        .filter(row -> row.matches("member,10[0-9]{4},,B02,"))
                        .count());
        assertTrue(register.contains("bic,AAAADEFFXXX,,B01,"));
        assertTrue(register.stream().anyMatch(row -> row.matches("member,100000,,B03,[0-9-]{10}")));
        assertTrue(ledger.run("propose agents --enact").err().contains("nothing to propose"));
    }
}
