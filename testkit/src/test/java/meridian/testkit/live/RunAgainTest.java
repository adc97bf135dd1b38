package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.cli.Main;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.Processes;
import meridian.cli.consortium.OwnNodes;
import meridian.node.NodeSettings;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Roster;
import meridian.testkit.TestPorts;
import meridian.transport.process.DurableFiles;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    private static void enact(String change) {
        Path file = dir.resolve(change.substring(0, 6) + ".json");
        run("propose " + change + " --out " + file);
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
