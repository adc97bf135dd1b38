package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static meridian.testkit.live.LiveCluster.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.testkit.live.LiveCluster.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// One cluster loses two members, then its quorum, and then every process.
class OutageTest {
    /// Each moves 1.00 from B01-1.
    private final List<UUID> certified = new ArrayList<>();

    @Test
    void everyCertifiedTransferSurvivesOnceAndNoRefusedOneApplies(@TempDir Path dir) throws Exception {
        try (var cluster = new LiveCluster(dir.resolve("cluster"))) {
            payUntilCertified(cluster, UUID.randomUUID());
            cluster.kill("core-1", "core-2");
            payUntilCertified(cluster, UUID.randomUUID());

            cluster.kill("core-3");
            List<UUID> pending = payUntilRefused(cluster);
            for (UUID id : pending) assertEquals("pending", pay(cluster, id).text("status"));
            cluster.run("pay B01-1 B02-1 1.00").failedWith("refused (no_quorum)");
            assertTrue(cluster.run("status").succeeded().contains("STOPPED"));

            cluster.run("start core-2").succeeded();
            for (UUID id : pending) payUntilCertified(cluster, id);
            payUntilCertified(cluster, UUID.randomUUID());

            cluster.kill(cluster.files().processes().stream().map(Entry::name).toArray(String[]::new));
            refusesAnotherGenesis(cluster, dir.resolve("other"));
            cluster.run("up").succeeded();
            assertEachIsThereOnce(cluster);
            assertBenchmarkFindsNothingWrong(cluster);
        }
    }

    private static Reply pay(LiveCluster cluster, UUID id) throws Exception {
        return cluster.post("B01", "/v1/transfers?timeout_ms=500", transfer(id, "B01-1", "B02-1", "1.00"));
    }

    private void payUntilCertified(LiveCluster cluster, UUID id) throws Exception {
        eventually(
                "a transfer is applied", () -> pay(cluster, id).text("status").equals("applied"));
        certified.add(id);
    }

    /// Returns those that were sent before the gateway noticed that the quorum was gone.
    private static List<UUID> payUntilRefused(LiveCluster cluster) throws Exception {
        var pending = new ArrayList<UUID>();
        eventually("writes are refused", () -> {
            UUID id = UUID.randomUUID();
            Reply reply = pay(cluster, id);
            if (reply.code() == 503) return reply.text("reason").equals("no_quorum");
            assertEquals(202, reply.code(), reply::toString);
            pending.add(id);
            return false;
        });
        return pending;
    }

    private static void refusesAnotherGenesis(LiveCluster cluster, Path other) throws Exception {
        Launcher.run("layout", "--hosts", "127.0.0.1", "--watchers", 0, "--dir", other)
                .succeeded();
        Path genesis = cluster.files().genesisFile();
        byte[] own = Files.readAllBytes(genesis);
        Files.copy(other.resolve("genesis.json"), genesis, StandardCopyOption.REPLACE_EXISTING);
        cluster.run("start core-5").failedWith("genesis");
        Files.write(genesis, own);
    }

    private void assertEachIsThereOnce(LiveCluster cluster) throws Exception {
        for (UUID id : certified) {
            eventually(
                    "a retry gets the first outcome",
                    () -> pay(cluster, id).json().path("replayed").asBoolean());
        }
        assertEquals((100_000 - certified.size()) + ".00", cluster.balance("B01-1"));
        List<UUID> listed = cluster.run("export transfers --node core-7")
                .succeeded()
                .lines()
                .skip(1)
                .map(row -> UUID.fromString(row.split(",", -1)[2]))
                .toList();
        assertEquals(certified, listed);
    }

    private static void assertBenchmarkFindsNothingWrong(LiveCluster cluster) throws Exception {
        String out = cluster.run("bench --rate 100 --seconds 2 --reads 20 --warmup 0 --json")
                .succeeded();
        JsonNode result = JsonMapper.shared().readTree(out);
        assertTrue(result.path("checked").asBoolean(), out);
        assertEquals(200, result.path("certified").asLong(), out);
        assertTrue(result.path("stages_ms").path("notarize").asDouble(0) > 0, out);
        assertTrue(result.path("view_changes").isObject(), out);
        cluster.run("pay B03-1 B04-1 0.01").succeeded();
    }
}
