package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.cli.cluster.Cluster;
import meridian.cli.consortium.OwnNodes;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.roster.Node;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A node's new address or identity key is in force, and the command was cut short before the node had switched.
class InterruptedChangesTest extends CeremonySandbox {
    private final Path file = root.resolve("restart.json");
    private final Path identity = dir.resolve("core-3/identity.key");

    InterruptedChangesTest(@TempDir Path root) {
        super(root);
    }

    @BeforeEach
    void foundFourBanks() {
        found(4);
    }

    @Test
    void theMoveOfAMemberThatTheQuorumNeedsIsFinished() throws Exception {
        String move = interruptMove();
        run("down core-4");
        runWithOnlyCore3(move);
        awaitPayment();
    }

    @Test
    void aMoveThatIsInForceIsNotUndoneWhileTheLedgerStands() throws Exception {
        String move = interruptMove();
        run("down core-2 core-4");
        assertEquals(1, exitCode(move));
        run("start core-2");
        awaitPayment();
    }

    @Test
    void aRestartGivesTheNodeItsNewPort() throws Exception {
        interruptMove();
        run("down");
        report();
        run(plan(file));
        run("restart sign " + file);
        run("restart finish " + file);
        run("down core-4");
        awaitPayment();
    }

    @Test
    void theRotationOfABanksOnlyNodeIsFinished() throws Exception {
        interruptRotation();
        runWithOnlyCore3("bank rotate-node-key core-3");
        run("down core-4");
        awaitPayment();
    }

    @Test
    void aRestartGivesTheNodeItsNewKey() throws Exception {
        interruptRotation();
        PublicKey inForce =
                KeyFile.read(dir.resolve("core-3/identity.key.next")).key();
        run("down");
        report();
        run(plan(file));
        run("restart sign " + file);
        run("restart finish " + file);
        assertEquals(inForce, KeyFile.read(identity).key());
        awaitPayment();

        run("bank rotate-node-key core-3");
        assertNotEquals(inForce, KeyFile.read(identity).key());
    }

    /// Returns the command.
    private String interruptMove() throws Exception {
        int port = cluster().genesis().roster().nodes().getFirst().address().port() + 17;
        String move = "bank move core-3 127.0.0.1:" + port;
        interrupt(move, dir.resolve("core-3/settings.json"));
        return move;
    }

    private void interruptRotation() throws Exception {
        interrupt("bank rotate-node-key core-3", dir.resolve("core-3/identity.key.old"));
    }

    private void interrupt(String command, Path unwritable) throws Exception {
        Node before = cluster().genesis().roster().requireNode("core-3");
        Files.createDirectories(DurableFiles.draftOf(unwritable).resolve("full"));
        assertEquals(1, exitCode(command));
        DurableFiles.deleteTree(DurableFiles.draftOf(unwritable));
        eventually(
                "the act is in force",
                () -> !OwnNodes.bestKnownRoster(cluster()).requireNode("core-3").equals(before));
    }

    private void runWithOnlyCore3(String command) throws IOException {
        Cluster whole = cluster();
        var alone = whole.file();
        for (String other : List.of("core-1", "core-2", "core-4")) alone = alone.withoutNode(whole.node(other));
        new Cluster(dir, alone).save();
        try {
            run(command);
        } finally {
            whole.save();
        }
    }
}
