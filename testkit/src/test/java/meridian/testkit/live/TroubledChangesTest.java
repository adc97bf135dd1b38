package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import meridian.cli.cluster.Processes;
import meridian.node.OfferedChange;
import meridian.protocol.crypto.PublicKey;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A node's identity key is replaced while something else is amiss.
class TroubledChangesTest extends CeremonySandbox {
    private static final String ROTATE = "bank rotate-node-key core-3";

    private final Path identity = dir.resolve("core-3/identity.key");

    TroubledChangesTest(@TempDir Path root) {
        super(root);
    }

    @BeforeEach
    void foundFourBanks() {
        found(4);
    }

    /// With a new key from an earlier run, the command offers its act although the ledger stands.
    @Test
    void aMemberThatTheQuorumNeedsKeepsItsKeyUntilTheOthersHaveTheNewOne() throws Exception {
        rotateInAStall("core-2");
    }

    @Test
    void soDoesOneThatReachesNoOtherMember() throws Exception {
        rotateInAStall("core-1 core-2");
    }

    private void rotateInAStall(String returning) throws Exception {
        KeyFile.create(identity.resolveSibling("identity.key.next"));
        ProcessHandle member = member().orElseThrow();
        run("down core-4 " + returning);
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Integer> command = threads.submit(() -> exitCode(ROTATE));
            try {
                Thread.sleep(Duration.ofSeconds(10));
                assertTrue(member.isAlive(), "it was switched to a key that nobody knows");
                var _ = exitCode("start " + returning);
                assertEquals(0, command.get(5, TimeUnit.MINUTES));
            } finally {
                command.cancel(true);
            }
        }
        awaitPayment();
    }

    @Test
    void aRunThatCannotSignLeavesTheKeyOnTrialInItsFile() throws Exception {
        DurableFiles.copy(identity, root.resolve("replaced.key"));
        run(ROTATE);
        PublicKey inForce = KeyFile.read(identity).key();
        Files.move(root.resolve("replaced.key"), identity.resolveSibling("identity.key.old"));
        Files.delete(dir.resolve("banks/B03/governance.key"));

        assertEquals(1, exitCode(ROTATE));
        assertEquals(inForce, KeyFile.read(identity).key());
    }

    @Test
    void aMemberTakesUpItsNewKeyThoughTheCommandEndsBeforeTheSwitch() throws Exception {
        Path unwritable = DurableFiles.draftOf(identity.resolveSibling("identity.key.old"));
        Files.createDirectories(unwritable.resolve("full"));
        assertEquals(1, exitCode(ROTATE));
        awaitPayment();
        run("down core-4");

        assertEquals(0, exitCode("pay B01-1 B02-1 1.00 --timeout 15"), "the member stays cut off");

        DurableFiles.deleteTree(unwritable);
        run(ROTATE);
        awaitPayment();
    }

    @Test
    void aMoveDoesNotOverwriteAnUnfinishedChangeOfKey() throws Exception {
        Path next = identity.resolveSibling("identity.key.next");
        KeyFile.create(next);
        Path settings = cluster().settingsOf(cluster().node("core-3"));
        new OfferedChange(next, null).note(settings).close();

        int port = URI.create(cluster().node("core-1").url()).getPort() + 39;
        assertEquals(1, exitCode("bank move core-3 127.0.0.1:" + port));
        assertEquals(next, OfferedChange.beside(settings).orElseThrow().key());
    }

    @Test
    void aRunThatFollowsOneKilledInItsRestartStartsTheNodeFirst() throws Exception {
        run("down");
        Files.createFile(dir.resolve("core-3/restarting"));

        assertEquals(1, exitCode(ROTATE), "there is no quorum");

        assertTrue(member().isPresent());
    }

    @Test
    void andItsNewAddress() throws Exception {
        Path unwritable = DurableFiles.draftOf(cluster().settingsOf(cluster().node("core-3")));
        Files.createDirectories(unwritable.resolve("full"));
        String move = "bank move core-3 127.0.0.1:"
                + (URI.create(cluster().node("core-1").url()).getPort() + 39);
        assertEquals(1, exitCode(move));
        awaitPayment();
        run("down core-4");

        awaitPayment();

        DurableFiles.deleteTree(unwritable);
        run(move);
        awaitPayment();
    }

    @Test
    void aKeyThatIsLostOrDamagedIsReplaced() throws Exception {
        run("down core-3");
        Files.delete(identity);
        run(ROTATE);
        Files.writeString(identity, "");
        run(ROTATE);

        run("start core-3");
        run("down core-4");
        awaitPayment();
    }

    @Test
    void aNodeThatOneRunLeftStoppedIsStartedByTheNext() throws Exception {
        Path log = cluster().logOf(cluster().node("core-3"));
        Files.delete(log);
        Files.createDirectory(log);
        assertEquals(1, exitCode(ROTATE));
        Files.delete(log);
        eventually("the member is down", () -> member().isEmpty());

        run(ROTATE);
        assertTrue(member().isPresent(), "the member is still down");
    }

    private Optional<ProcessHandle> member() throws IOException {
        return new Processes(cluster()).find(cluster().node("core-3"));
    }
}
