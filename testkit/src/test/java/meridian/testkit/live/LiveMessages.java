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
import meridian.gateway.json.Vocabulary;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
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

    void awaitMarksOf(String... banks) throws Exception {
        for (String bank : banks)
            LiveCluster.eventually(bank + " has marked", () -> timesLogged(bank + " has marked the agents") > 0);
    }

    long timesLogged(String words) throws IOException {
        return Files.readAllLines(cluster.files().dir().resolve("gateway-1/log")).stream()
                .filter(line -> line.contains(words))
                .count();
    }

    /// Returns the port of its watcher.
    int admit(String bank, String... moreApprovers) throws Exception {
        int port = TestPorts.freeBase();
        runAt(bank, "genesis describe --bank %s --node watcher-%s=127.0.0.1:%d".formatted(bank, bank, port));
        enact("admit " + dir.resolve(bank, bank + ".bank.json"), moreApprovers);
        return port;
    }

    /// Starts the processes of a bank that has been admitted.
    LiveCluster join(String bank, int watchersPort) throws Exception {
        Path roster = dir.resolve(bank + "-roster.json");
        cluster.run("roster export", roster).succeeded();
        runAt(
                bank,
                "genesis join --genesis %s --opening-balances %s --roster %s --gateway-port %d"
                        .formatted(
                                cluster.files().genesisFile(),
                                cluster.files().dir().resolve("opening.balances"),
                                roster,
                                watchersPort + 2));
        return LiveCluster.reopen(dir.resolve(bank));
    }

    private void runAt(String bank, String words) throws Exception {
        Launcher.run((Object[]) (words + " --dir " + dir.resolve(bank)).split(" ", -1))
                .succeeded();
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
        return send(cluster, bank, id, to, agent);
    }

    static String send(LiveCluster at, String bank, UUID id, String to, String agent) throws Exception {
        String body = """
                [{"id":"%s","content":"%s","from":"%s-1","to":"%s","amount":"1.00"%s}]
                """.formatted(id, "ab".repeat(32), bank, to, agent);
        return at.post(bank, "/v1/pacs.008/transactions?timeout_ms=50000", body)
                .json()
                .toString();
    }

    static String memberId(String id) {
        return ",\"agent_member_id\":\"" + id + '"';
    }

    /// As `docs/formats/gateway.md` derives it, for an agent that has only a member id.
    static UUID registerId(String meaning, String member, String step) {
        Hash hash = Sha256.of(
                "pacs.008-agent/1",
                out -> out.text(meaning).text("").text(member).text("").text(step));
        return Vocabulary.reserved(new UUID(hash.a(), (hash.b() & ~(1L << 62)) | Long.MIN_VALUE));
    }

    static UUID waiverOf(String lateBank) {
        return registerId("recorded", "", "heard " + lateBank);
    }

    static String waitsFor(String lateBank) {
        return "bank_not_upgraded: " + lateBank + "; waiver " + waiverOf(lateBank);
    }

    static void assertSays(String word, String answer) {
        assertTrue(answer.contains('"' + word + '"'), answer);
    }
}
