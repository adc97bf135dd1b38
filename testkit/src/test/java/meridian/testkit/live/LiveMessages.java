package meridian.testkit.live;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.UUID.randomUUID;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import meridian.testkit.TestPorts;
import meridian.transport.process.FolderLock;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/// Tests that send pacs.008 to one cluster of real processes, which they share.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class LiveMessages {
    LiveCluster cluster;
    Path dir;
    private @Nullable FileChannel turn;

    @BeforeAll
    void start(@TempDir Path folder) throws Exception {
        dir = folder;
        cluster = open();
    }

    @AfterAll
    void stop() throws IOException {
        try (var _ = turn) {
            cluster.close();
        }
    }

    LiveCluster open() throws Exception {
        return LiveCluster.ofFour(dir.resolve("cluster"));
    }

    /// Returns the folder of a cluster that a release has recorded, once its ports are free.
    Path unpack(Path archive) throws IOException {
        turn = FileChannel.open(CompatibilityTest.PORTS_LOCK, CREATE, WRITE);
        var _ = turn.lock();
        return CompatibilityTest.unpack(archive, dir).dir();
    }

    void list(String rows) throws IOException {
        Files.writeString(cluster.files().dir().resolve("directory.csv"), "type,identifier,target\n" + rows + "\n");
    }

    /// Starts the gateway again with these rows, on folders of these banks that look like an earlier release's.
    void upgrade(String rows, String... banks) throws Exception {
        cluster.kill("gateway-1");
        Path data = cluster.files().dir().resolve("gateway-1/data");
        for (String bank : banks) Files.delete(data.resolve(bank).resolve(FolderLock.FORMAT));
        list(rows);
        cluster.run("start gateway-1").succeeded();
    }

    void enact(String change, String... moreApprovers) throws Exception {
        Path proposal = dir.resolve(randomUUID() + ".json");
        cluster.run("propose " + change + " --out", proposal).succeeded();
        for (List<String> banks : List.of(List.of("B01", "B02", "B03"), List.of(moreApprovers))) {
            for (String bank : banks)
                cluster.run("approve --bank " + bank, proposal).succeeded();
        }
        cluster.run("enact", proposal).succeeded();
    }

    void admit(String bank) throws Exception {
        Path own = dir.resolve(bank);
        String node = "watcher-" + bank + "=127.0.0.1:" + TestPorts.freeBase();
        Launcher.run("genesis", "describe", "--bank", bank, "--node", node, "--dir", own)
                .succeeded();
        enact("admit " + own.resolve(bank + ".bank.json"));
    }

    String reportOn(String message) throws Exception {
        return reportOn(cluster, message);
    }

    /// Pays by `submit`, and returns the pacs.002 whatever the exit code.
    String reportOn(LiveCluster at, String message) throws Exception {
        Path report = dir.resolve(randomUUID() + ".xml");
        at.run("submit --timeout 60 --report", report, Files.writeString(dir.resolve("message.xml"), message));
        return Files.readString(report);
    }

    /// Sends a transaction that is translated already. One with no agent claims nothing, like those of earlier
    /// releases.
    ///
    /// @param agent its fields, each behind a comma
    String send(String bank, UUID id, String to, String agent) throws Exception {
        String body = """
                [{"id":"%s","content":"%s","from":"%s-1","to":"%s","amount":"1.00"%s}]
                """.formatted(id, "ab".repeat(32), bank, to, agent);
        return cluster.post(bank, "/v1/pacs.008/transactions?timeout_ms=50000", body)
                .json()
                .toString();
    }

    static String memberId(String id) {
        return ",\"agent_member_id\":\"" + id + '"';
    }

    static void assertSays(String word, String answer) {
        assertTrue(answer.contains('"' + word + '"'), answer);
    }
}
