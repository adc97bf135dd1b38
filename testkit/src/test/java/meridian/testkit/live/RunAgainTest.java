package meridian.testkit.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import meridian.cli.Main;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.Processes;
import meridian.cli.cluster.Startup;
import meridian.cli.consortium.OwnNodes;
import meridian.node.NodeSettings;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Roster;
import meridian.testkit.TestPorts;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// An operator's commands after an interruption or a mistake, on one sandbox. None may strand the bank.
class RunAgainTest {
    private static Path dir;
    private static int basePort;

    @BeforeAll
    static void start(@TempDir Path folder) {
        dir = folder.resolve("cluster");
        basePort = TestPorts.freeBase();
        run("up --banks 5 --cores 4 --standbys 0 --watchers 1 --gateways 1 --accounts 100 --base-port " + basePort);
    }

    @AfterAll
    static void stop() throws Exception {
        for (var process : cluster().processes()) new Processes(cluster()).kill(process);
    }

    @Test
    void keepOldFinishesTheLastRotationAndRevokesNothing() throws Exception {
        Files.createFile(dir.resolve("banks/B02/payment.key.next"));
        PublicKey old = roster().requireBank("B02").paymentKeys().getFirst();
        run("bank rotate-key payment --keep-old --bank B02");
        List<PublicKey> both = roster().requireBank("B02").paymentKeys();
        run("bank rotate-key payment --keep-old --bank B02");
        assertEquals(old, both.getFirst());
        assertEquals(both, roster().requireBank("B02").paymentKeys());
    }

    @Test
    void upPassesOverAProposedNodeAndRemovingItFreesItsName() throws Exception {
        String propose = "propose add-node watcher-new=127.0.0.1:" + (basePort + 24) + " --bank B01 --out ";
        run(propose + dir.resolve("first.json"));
        run(propose + dir.resolve("again.json"));
        run("up");
        run("bank remove-node watcher-new");
        run("down watcher-new");
        assertTrue(cluster().nodes().stream().noneMatch(node -> node.name().equals("watcher-new")));
    }

    @Test
    void aMoveThatFailedAfterItsActIsFinishedByRunningItAgain() throws Exception {
        Path settings = cluster().settingsOf(cluster().node("core-3"));
        Path inTheWay = Files.createDirectories(DurableFiles.draftOf(settings).resolve("full"));
        var to = new Address("127.0.0.1", basePort + 28);
        assertEquals(1, exitCode("bank move core-3 " + to));
        Files.delete(inTheWay);
        Files.delete(DurableFiles.draftOf(settings));
        run("bank move core-3 " + to);
        assertEquals(to, NodeSettings.read(settings).listen());
        run("up");
    }

    @Test
    void aReportIsRefusedWhileAGatewaySeesProgressAndCanBeCalledOff() throws Exception {
        Cluster whole = cluster();
        var blind = whole.file();
        for (var node : whole.nodes()) blind = blind.withoutNode(node);
        String report = "restart report --bank B05 --out " + dir;
        new Cluster(dir, blind).save();
        try {
            assertEquals(1, exitCode(report));
            run("down gateway-1");
            run(report);
        } finally {
            whole.save();
        }
        assertEquals(1, exitCode("start gateway-1"));
        run("restart cancel");
        assertFalse(Files.exists(dir.resolve("banks/B05/restart.salvaged")));
        run("up");
    }

    @Test
    void theConsortiumRevokesAKeyOfASuspendedBank() throws Exception {
        PublicKey stolen = roster().requireBank("B05").paymentKeys().getFirst();
        run("bank rotate-key payment --keep-old --bank B05");
        enact("suspend B05");
        enact("revoke-key B05 " + stolen);
        enact("reinstate B05");
        assertFalse(roster().requireBank("B05").mayPay(stolen));
    }

    @Test
    void aRotationRevokesNothingWhileARunningGatewayHasNotHeardOfIt() throws Exception {
        Cluster whole = cluster();
        PublicKey old = roster().requireBank("B03").paymentKeys().getFirst();
        Path layout = dir.resolve("cluster.json");
        Files.writeString(
                layout,
                Files.readString(layout)
                        .replace(whole.gateways().getFirst().url(), "http://127.0.0.1:" + (basePort + 30)));
        try {
            assertEquals(1, exitCode("bank rotate-key payment --bank B03"));
        } finally {
            whole.save();
        }
        assertTrue(roster().requireBank("B03").mayPay(old));
    }

    @Test
    void aRotationRevokesNoKeyThatAGatewayReadsFromAnotherFile() throws Exception {
        PublicKey old = roster().requireBank("B04").paymentKeys().getFirst();
        Path settings = cluster().settingsOf(cluster().process("gateway-1"));
        String usual = Files.readString(settings);
        DurableFiles.copy(dir.resolve("banks/B04/payment.key"), dir.resolve("copy.key"));
        Files.writeString(settings, usual.replace("banks/B04/payment.key", "copy.key"));
        try {
            assertEquals(1, exitCode("bank rotate-key payment --bank B04"));
        } finally {
            Files.writeString(settings, usual);
        }
        assertEquals(List.of(old), roster().requireBank("B04").paymentKeys());
    }

    @Test
    void aRotationRevokesNoKeyThatAGatewayStillReadsFromItsFormerFile() throws Exception {
        PublicKey held = KeyFile.read(dir.resolve("banks/B04/payment.key")).key();
        Path settings = cluster().settingsOf(cluster().process("gateway-1"));
        String usual = Files.readString(settings);
        DurableFiles.copy(dir.resolve("banks/B04/payment.key"), dir.resolve("former.key"));
        Files.writeString(settings, usual.replace("banks/B04/payment.key", "former.key"));
        try {
            restartGateway();
            Files.writeString(settings, usual);
            assertEquals(1, exitCode("bank rotate-key payment --bank B04"));
            assertTrue(roster().requireBank("B04").mayPay(held), "it revoked the key that the gateway signs with");
        } finally {
            Files.writeString(settings, usual);
            restartGateway();
        }
        run("bank rotate-key payment --bank B04");
        assertEquals(
                List.of(KeyFile.read(dir.resolve("banks/B04/payment.key")).key()),
                roster().requireBank("B04").paymentKeys());
    }

    @Test
    void aNodeThatListensOnOneInterfaceMovesToItsNewPortThere() throws Exception {
        run("bank move core-2 localhost:" + (basePort + 32));
        listenOn("core-2", new Address("127.0.0.1", basePort + 32));
        run("bank move core-2 localhost:" + (basePort + 34));
        assertEquals(
                new Address("127.0.0.1", basePort + 34),
                NodeSettings.read(cluster().settingsOf(cluster().node("core-2")))
                        .listen());
    }

    @Test
    void aNodeThatNeverHeardOfItsMoveIsMovedBack() throws Exception {
        moveAwayUnheardAndBack(false);
    }

    @Test
    void aNodeThatNeverHeardOfAnUnfinishedMoveIsMovedBack() throws Exception {
        moveAwayUnheardAndBack(true);
    }

    private static void moveAwayUnheardAndBack(boolean isUnfinished) throws Exception {
        Address right = roster().requireNode("watcher-1").address();
        run("down watcher-1");
        listenOn("watcher-1", new Address("127.0.0.1", basePort + 36));
        run("bank move watcher-1 127.0.0.1:" + (basePort + 38));
        listenOn("watcher-1", right);
        run("start watcher-1");

        Cluster whole = cluster();
        Path moving = whole.settingsOf(whole.node("watcher-1")).resolveSibling("moving");
        if (isUnfinished) Files.writeString(moving, right + " " + right);
        var alone = whole.file();
        for (var node : whole.nodes()) alone = node.name().equals("watcher-1") ? alone : alone.withoutNode(node);
        new Cluster(dir, alone).save();
        try {
            eventually("the move exits with 0", () -> exitCode("bank move watcher-1 " + right) == 0);
        } finally {
            whole.save();
        }
        assertEquals(right, roster().requireNode("watcher-1").address());
    }

    @Test
    void aSpareThatCannotStartIsNotLeftInTheLayout() throws Exception {
        try (var taken = new ServerSocket(basePort + 40, 1, InetAddress.getLoopbackAddress())) {
            assertEquals(1, exitCode("gateway add-spare B01 --port " + taken.getLocalPort()));
        }
        assertEquals(List.of(), cluster().file().spares());
    }

    @Test
    void aSpareReadsTheFilesThatItsWriterHasBesideItsSettings() throws Exception {
        Cluster whole = cluster();
        Path settings = whole.settingsOf(whole.process("gateway-1"));
        String usual = Files.readString(settings);
        DurableFiles.copy(dir.resolve("banks/B01/token"), settings.resolveSibling("own.token"));
        Files.writeString(settings, usual.replace("../banks/B01/token", "own.token"));
        String add = "gateway add-spare B01 --port " + (basePort + 44);
        try {
            run(add);
            run(add);
            assertEquals(1, cluster().file().spares().size());
        } finally {
            for (var spare : cluster().file().spares()) new Processes(cluster()).kill(spare);
            Files.writeString(settings, usual);
            whole.save();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRotationDoesNotBringBackAKeyThatWasRevokedAfterAnInterruptedOne(boolean isByProposal) throws Exception {
        Path file = dir.resolve("banks/B01/gateway.key");
        byte[] old = Files.readAllBytes(file);
        run("bank rotate-key gateway --keep-old --bank B01");
        PublicKey leaked = roster().requireBank("B01").gatewayKeys().getLast();
        DurableFiles.copy(file, file.resolveSibling("gateway.key.next"));
        Files.write(file, old);

        if (isByProposal) enact("revoke-key B01 " + leaked);
        else run("bank revoke-key " + leaked + " --bank B01");
        run("bank rotate-key gateway --bank B01");
        assertFalse(roster().requireBank("B01").gatewayKeys().contains(leaked));
    }

    @Test
    void aNodeThatHasRunIsNotProposedAgainWithItsFirstKeys() throws Exception {
        String propose = "propose add-node watcher-old=127.0.0.1:" + (basePort + 42) + " --bank B01 --out ";
        run(propose + dir.resolve("once.json"));
        run("start watcher-old");
        try {
            assertEquals(1, exitCode(propose + dir.resolve("twice.json")));
        } finally {
            run("bank remove-node watcher-old");
        }
    }

    @Test
    void theOnlyNodeOfAFolderIsRemovedInOneRun() throws Exception {
        Path file = dir.resolve("late.json");
        run("propose add-node watcher-late=127.0.0.1:" + (basePort + 46) + " --bank B01 --out " + file);
        approveAndEnact(file);
        run("up");
        Cluster whole = cluster();
        var alone = whole.file();
        for (var node : whole.nodes()) {
            if (!node.name().equals("watcher-late")) alone = alone.withoutNode(node);
        }
        new Cluster(dir, alone).save();
        try {
            run("bank remove-node watcher-late");
        } finally {
            new Cluster(dir, whole.file().withoutNode(whole.node("watcher-late"))).save();
            new Processes(whole).kill(whole.node("watcher-late"));
        }
        assertNull(roster().node("watcher-late"));
    }

    @Test
    void aNodeIsNotSetAsideOnTheWordOfNodesThatMayBeBehind() throws Exception {
        run("propose add-node watcher-maybe=127.0.0.1:" + (basePort + 48) + " --bank B01 --out "
                + dir.resolve("maybe.json"));
        run("down");
        try {
            new Startup(cluster()).startListening(List.of(cluster().node("watcher-1")));
            awaitHealth("watcher-1", "isolated");
            assertEquals(1, exitCode("bank remove-node watcher-maybe"));
        } finally {
            run("up");
        }
        run("bank remove-node watcher-maybe");
    }

    @Test
    void nobodyGetsThePortOfANodeThatIsStopped() throws Exception {
        int port = roster().requireNode("watcher-1").address().port();
        run("down watcher-1");
        try {
            assertEquals(1, exitCode("gateway add-spare B01 --port " + port));
            assertEquals(1, exitCode("bank move core-1 127.0.0.1:" + port));
        } finally {
            run("start watcher-1");
        }
    }

    private static void awaitHealth(String name, String code) throws Exception {
        Entry node = cluster().node(name);
        try (var http = new ClusterHttp(cluster())) {
            for (int tries = 0; tries < 600; tries++) {
                var answer = http.probe(node, "/health", Duration.ofSeconds(2)).join();
                if (answer.filter(response -> new String(response.body(), UTF_8).contains(code))
                        .isPresent()) return;
                Thread.sleep(100);
            }
        }
        fail(node + " does not say " + code);
    }

    private static void restartGateway() {
        run("down gateway-1");
        run("start gateway-1");
    }

    private static void listenOn(String node, Address address) throws IOException {
        Path settings = cluster().settingsOf(cluster().node(node));
        Files.write(
                settings,
                Json.toBytes(Json.parse(Files.readAllBytes(settings)).asObject().put("listen", address.toString())));
    }

    private static void enact(String change) {
        Path file = dir.resolve(change.replace(' ', '-') + ".json");
        run("propose " + change + " --out " + file);
        approveAndEnact(file);
    }

    private static void approveAndEnact(Path file) {
        for (String bank : List.of("B01", "B02", "B03", "B04")) run("approve " + file + " --bank " + bank);
        run("enact " + file);
    }

    private static Roster roster() throws IOException {
        return OwnNodes.bestKnownRoster(cluster());
    }

    private static Cluster cluster() throws IOException {
        return Cluster.open(dir);
    }

    private static void run(String words) {
        assertEquals(0, exitCode(words), words);
    }

    private static int exitCode(String words) {
        return Main.run((words + " --dir " + dir).split(" ", -1));
    }
}
