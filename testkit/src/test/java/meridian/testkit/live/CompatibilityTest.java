package meridian.testkit.live;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.client.ClientSettings;
import meridian.gateway.GatewayProcess;
import meridian.gateway.GatewaySettings;
import meridian.node.NodeProcess;
import meridian.node.NodeSettings;
import meridian.node.Ports;
import meridian.protocol.json.Json;
import meridian.protocol.proof.Handover;
import meridian.protocol.wire.Reader;
import meridian.testkit.live.Launcher.Result;
import meridian.testkit.live.LiveCluster.Reply;
import meridian.transport.process.SecretFiles;
import meridian.transport.process.StartupException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// What release 1.0.0 wrote must open in every later one. `scripts/make-fixture` recorded the archive, whose keys
/// guard nothing. Its genesis fixes the cluster's ports, from 13400 on, so test runs on one loopback take turns.
class CompatibilityTest {
    static final Path ARCHIVE = Path.of("src/test/fixtures/1.0.0.zip");
    private static final Path KILLED_ARCHIVE = Path.of("src/test/fixtures/1.0.0-killed.zip");
    static final Path PORTS_LOCK = Path.of(
            System.getProperty("java.io.tmpdir"),
            "meridian-ports-" + loopback() + "-" + System.getProperty("user.name"));
    static final UUID PAID = UUID.fromString("00000000-0000-4000-8000-000000000001");

    @TempDir
    Path dir;

    private Cluster cluster;

    @BeforeEach
    void unpack() throws IOException {
        cluster = unpack(ARCHIVE, dir);
    }

    /// Linux names the network that a process sees. Other systems have only one.
    private static String loopback() {
        try {
            return Files.readSymbolicLink(Path.of("/proc/self/ns/net"))
                    .toString()
                    .replaceAll("\\D", "");
        } catch (IOException _) {
            return "0";
        }
    }

    static Cluster unpack(Path archive, Path dir) throws IOException {
        try (var zip = FileSystems.newFileSystem(archive);
                var entries = Files.walk(zip.getPath(""))) {
            for (Path entry : entries.toList()) {
                Path copy = dir.resolve(entry.toString());
                if (Files.isDirectory(entry)) {
                    SecretFiles.createFolder(copy);
                } else {
                    Files.createFile(copy, SecretFiles.ownerOnly());
                    Files.write(copy, Files.readAllBytes(entry));
                }
            }
        }
        return Cluster.open(dir.resolve("cluster"));
    }

    @Test
    void aClusterGoesOnFromTheDataOfTheFirstRelease() throws Exception {
        try (var turns = FileChannel.open(PORTS_LOCK, CREATE, WRITE);
                var _ = turns.lock();
                var live = LiveCluster.reopen(cluster.dir())) {
            assertEquals("98750.00", live.balance("B01-1"));
            assertEquals("applied", pay(live, PAID).text("status"));
            assertEquals("98750.00", live.balance("B01-1"), "the recorded id paid twice");
            assertEquals("applied", pay(live, UUID.randomUUID()).text("status"));
            assertEquals("97500.00", live.balance("B01-1"));
            // It is still on version 1 of the rules, and its banks have yet to make their treasury keys.
            String unsigned =
                    "funding approve-issue B01-1 1.00 --reference 03 --bank B02 --timeout 60 --id " + UUID.randomUUID();
            String answer = live.run(unsigned).out();
            assertTrue(answer.contains("not_signed"), answer);
            for (String bank : List.of("B02", "B03", "B05"))
                live.run("bank rotate-key treasury --bank " + bank).succeeded();
            assertEquals(answer, live.run(unsigned).out(), "a repeat must send what the first run did");
            live.run("funding approve-issue B01-1 5.00 --reference 02 --bank B02,B03,B05 --timeout 60")
                    .succeeded();
            live.run("funding issue B01-1 5.00 --reference 02 --timeout 60").succeeded();
            assertEquals("97505.00", live.balance("B01-1"));
            assertEquals(403, live.post("B01", "/v1/snapshot", "").code(), "the recorded token only reads and pays");
            live.run("gateway backup B01 " + dir.resolve("by-the-new-token")).succeeded();
        }
        assertNothingWasRepaired(cluster);
    }

    /// `scripts/make-killed-fixture` recorded it. Three of the four members had locked height 105, and none knew it to
    /// be final. So that block must be kept, and the next ends the epoch.
    @Test
    void whatTheFirstReleaseHadCertifiedOrLockedWhenItWasKilledUnderLoadCarriesOver() throws Exception {
        Path home = dir.resolve("killed");
        Cluster killed = unpack(KILLED_ARCHIVE, home);
        Path receipt = home.resolve("receipt.json");
        try (var turns = FileChannel.open(PORTS_LOCK, CREATE, WRITE);
                var _ = turns.lock();
                var live = LiveCluster.reopen(killed.dir())) {
            assertEveryAnswerStands(live, home);
            live.run("pay B03-1 B02-2 1.00 --receipt", receipt).succeeded();
            live.run("down").succeeded();
            assertTrue(live.run("audit --node core-2").succeeded().contains("are sound"));
        }
        List<Long> epochEnds = Json.texts(
                Json.parse(Files.readAllBytes(receipt)),
                "handovers",
                1,
                hex -> Reader.decode(HexFormat.of().parseHex(hex), Handover::read)
                        .last()
                        .height());
        assertEquals(List.of(106L), epochEnds);
        assertNothingWasRepaired(killed);
    }

    /// Sends the recorded transfers again. Each pays once, and at the height that the release had answered.
    static void assertEveryAnswerStands(LiveCluster live, Path home) throws Exception {
        long sent = Files.readAllLines(home.resolve("sent.csv")).size() - 1L;
        live.run("submit", home.resolve("sent.csv")).succeeded();
        assertEquals((100_000 - sent) + ".00", live.balance("B01-1"));
        for (JsonNode answer : JsonMapper.shared().readTree(home.resolve("answers.json"))) {
            Reply now = live.get("B01", "/v1/transfers/" + Json.text(answer, "id"));
            assertEquals(Json.integer(answer, "height"), Json.integer(now.json(), "height"));
        }
    }

    /// A process that cannot read its data repairs it from the others, which the balances would not show.
    static void assertNothingWasRepaired(Cluster cluster) throws IOException {
        for (Entry process : cluster.processes()) {
            String log = Files.readString(cluster.logOf(process));
            assertFalse(log.contains("damage") || log.contains("fenced: ") || log.contains("cheated"), log);
        }
    }

    @ParameterizedTest
    @CsvSource({"receipt, 1250.00", "balance, 98750.00", "misbehaviour, core-4"})
    void aProofOfTheFirstReleaseVerifiesAndOneOfANewerVersionIsRefused(String kind, String proven) throws Exception {
        Path proof = dir.resolve(kind + ".json");
        String verdict = verify(proof).succeeded();
        assertTrue(verdict.contains(proven), verdict);

        Files.writeString(proof, Files.readString(proof).replace(kind + "/1", kind + "/9"));
        verify(proof).failedWith("its version is unknown");
    }

    /// `{}` stands for the folder of the archive. A command that can go no further here says why in `outcome`.
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        cluster/genesis.json | genesis/1 | verify {}/receipt.json --genesis {}/cluster/genesis.json | applied
        cluster/roster.json | roster/1 | gateway check-backup B01 {}/gateway --dir {}/cluster | holds 2 ids
        cluster/opening.balances | opening/1 | audit --node core-1 --dir {}/cluster | are sound
        cluster/core-1/settings.json | node/1 | node check-backup core-1 {}/node --dir {}/cluster | the state at height
        node/backup.txt | node-backup/1 | node check-backup core-1 {}/node --dir {}/cluster | the state at height
        cluster/banks/B01/governance.key | key/1 | approve {}/proposal.json --bank B01 --dir {}/cluster | proposal.json
        proposal.json | proposal/1 | approve {}/proposal.json --bank B01 --dir {}/cluster | proposal.json
        Oak/Oak.bank.json | bank/1 | propose admit {}/Oak/Oak.bank.json --out {}/new.json --dir {}/cluster | admit Oak
        Oak/Oak.endorsement.json | endorsement/1 | genesis accept {}/Oak/Oak.endorsement.json --dir {}/Oak | is ready
        restart.json | restart/1 | restart sign {}/restart.json --dir {}/cluster | must first run
        reports/B01.report.json | restart-report/1 | restart plan {}/reports/B01.report.json --dir {}/cluster | too few reports
        """)
    void aFileOfTheFirstReleaseIsReadAndOneOfANewerVersionIsRefused(
            String name, String format, String command, String outcome) throws Exception {
        Object[] words = command.replace("{}", dir.toString()).split(" ", -1);
        Path file = dir.resolve(name);
        String recorded = Files.readString(file, ISO_8859_1);
        Files.writeString(
                file, recorded.replace("meridian-" + format, "meridian-" + format.replace('1', '9')), ISO_8859_1);
        Launcher.run(words).failedWith("meridian-" + format.replace("1", ""));

        Files.writeString(file, recorded, ISO_8859_1);
        Result read = Launcher.run(words);
        assertTrue((read.out() + read.err()).contains(outcome), read::toString);
    }

    @Test
    void aGatewaysBackupOfTheFirstReleaseIsSound() throws Exception {
        String found = Launcher.run("gateway", "check-backup", "B01", dir.resolve("gateway"), "--dir", cluster.dir())
                .succeeded();
        assertTrue(found.contains("holds 2 ids"), found);
    }

    @Test
    void aNodeRefusesTheDataOfANewerRelease() throws IOException {
        var settings = NodeSettings.read(cluster.settingsOf(cluster.node("core-1")));
        assertRefusedOnceNewer(
                settings.data(),
                () -> NodeProcess.start(settings, cluster.genesis(), new Ports() {}, _ -> {})
                        .close());
    }

    @Test
    void aGatewayRefusesTheDataOfANewerRelease() throws IOException {
        Entry gateway = cluster.gatewayOf("B01").orElseThrow();
        assertRefusedOnceNewer(
                GatewaySettings.read(cluster.settingsOf(gateway)).data().resolve("B01"),
                () -> GatewayProcess.start(cluster.settingsOf(gateway), ClientSettings.DEFAULT)
                        .close());
    }

    private static void assertRefusedOnceNewer(Path data, Executable start) throws IOException {
        Files.createFile(data.resolve("format-9"));
        assertEquals("newer_data", assertThrows(StartupException.class, start).code());
    }

    static Reply pay(LiveCluster live, UUID id) throws Exception {
        return live.post("B01", "/v1/transfers", LiveCluster.transfer(id, "B01-1", "B02-2", "1250.00"));
    }

    private Result verify(Path proof) throws Exception {
        return Launcher.run("verify", proof, "--genesis", cluster.genesisFile());
    }
}
