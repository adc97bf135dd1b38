package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import meridian.protocol.json.Json;
import meridian.testkit.live.Launcher.Result;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/// Banks sign where their keys are, which may be far from any running node.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class SignedElsewhereTest {
    private Path root;
    private LiveCluster ledger;
    private int files;

    @BeforeAll
    void start(@TempDir Path folder) throws Exception {
        root = folder;
        ledger = LiveCluster.ofFour(root.resolve("ledger"));
    }

    @AfterAll
    void stop() throws Exception {
        ledger.close();
    }

    @Test
    void aBankWhoseNodeIsDownSeesTheLedgerRunAndReplacesAKeyThatStillPays() throws Exception {
        Path bank = OwnFolder.of(ledger.files(), "B04", root);
        String stolen = keyIn(bank.resolve("banks/B04/payment.key"));
        ledger.run("down core-4").succeeded();
        try {
            at(bank, "pay B04-1 B01-1 1.00").succeeded();
            String status = at(bank, "status").succeeded();
            assertFalse(status.contains("STOPPED"), status);
            assertTrue(status.contains("no_node_follows"), status);
            assertTrue(at(bank, "roster banks").succeeded().contains(stolen));

            at(bank, "bank revoke-key " + stolen).failedWith("--out");
            enact(bank, "bank revoke-key " + stolen);
            assertFalse(ledger.run("roster banks").succeeded().contains(stolen));

            Path addition = signed(bank, "bank rotate-key payment");
            at(bank, "bank rotate-key payment --enacted").failedWith("does not show that act");
            ledger.run("enact", addition).succeeded();
            at(bank, "bank rotate-key payment --enacted").succeeded();
            assertNotEquals(stolen, keyIn(bank.resolve("banks/B04/payment.key")));
            at(bank, "pay B04-1 B01-1 1.00").succeeded();

            enact(bank, "bank rotate-node-key core-4");
            at(bank, "bank rotate-node-key core-4 --enacted").succeeded();
        } finally {
            ledger.run("up").succeeded();
        }
        assertTrue(ledger.run("roster nodes").succeeded().contains(keyIn(bank.resolve("core-4/identity.key"))));
    }

    @Test
    void aBankThatHasRevokedBothItsKeysIsToldThatItsGatewayNeedsBothAnew() throws Exception {
        Path bank = OwnFolder.of(ledger.files(), "B02", root);
        enact(bank, "bank revoke-key " + keyIn(bank.resolve("banks/B02/payment.key")));
        enact(bank, "bank revoke-key " + keyIn(bank.resolve("banks/B02/gateway.key")));

        enact(bank, "bank rotate-key payment");
        Result halfway = at(bank, "bank rotate-key payment --enacted");
        enact(bank, "bank rotate-key gateway");
        at(bank, "bank rotate-key gateway --enacted").succeeded();

        at(bank, "pay B02-1 B01-1 1.00").succeeded();
        halfway.failedWith("if the gateway key is out of force too, replace it in the same way");
    }

    @Test
    void theGenesisAndTheKeyAreEnoughToApproveAndToReplaceThatKey() throws Exception {
        Path safe = Files.createDirectory(root.resolve("safe"));
        Path key = Files.move(fileOf("banks/B03/governance.key"), safe.resolve("governance.key"));
        Files.createSymbolicLink(fileOf("banks/B03/governance.key"), key);
        Files.copy(fileOf("genesis.json"), safe.resolve("genesis.json"));
        String old = keyIn(key);

        enact(safe, "bank rotate-key governance");
        at(safe, "bank rotate-key governance --enacted").succeeded();
        assertNotEquals(old, keyIn(key));

        Path proposal = proposal();
        Launcher.run("approve", "--genesis", fileOf("genesis.json"), "--key", key, proposal)
                .succeeded();
        at(safe, "approve --bank B02 " + proposal).failedWith("is the key of B03");
        for (String bank : List.of("B01", "B02"))
            ledger.run("approve --bank " + bank, proposal).succeeded();
        ledger.run("enact", proposal).succeeded();
    }

    @Test
    void aLinkedPaymentKeyIsRotatedInItsVault() throws Exception {
        Path vault = Files.createDirectory(root.resolve("vault"));
        Path link = fileOf("banks/B01/payment.key");
        Path key = Files.move(link, vault.resolve("payments"));
        Files.createSymbolicLink(link, key);
        String old = keyIn(key);

        ledger.run("bank rotate-key payment --bank B01").succeeded();

        assertTrue(Files.isSymbolicLink(link));
        assertNotEquals(old, keyIn(key));
        assertFalse(ledger.run("roster banks").succeeded().contains(old));
        ledger.run("pay B01-1 B02-1 1.00").succeeded();
    }

    @Test
    void approvalsGivenAtOnceAreAllKept() throws Exception {
        Path proposal = proposal();
        var approvals = Stream.of("B01", "B02", "B03", "B04")
                .<Callable<Result>>map(bank -> () -> ledger.run("approve --bank " + bank, proposal))
                .toList();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (var approval : threads.invokeAll(approvals)) approval.get().succeeded();
        }
        assertEquals(
                4, Json.parse(Files.readAllBytes(proposal)).path("approvals").size());
    }

    private Path proposal() throws Exception {
        return signed(ledger.files().dir(), "propose set silence_millis 10000");
    }

    private void enact(Path folder, String words) throws Exception {
        ledger.run("enact", signed(folder, words)).succeeded();
    }

    private Path signed(Path folder, String words) throws Exception {
        Path file = root.resolve("act-" + files++ + ".json");
        at(folder, words + " --out " + file).succeeded();
        return file;
    }

    private static Result at(Path folder, String words) throws Exception {
        var arguments = new ArrayList<Object>(List.of(words.split(" ", -1)));
        arguments.addAll(List.of("--dir", folder));
        return Launcher.run(arguments.toArray());
    }

    private Path fileOf(String name) {
        return ledger.files().dir().resolve(name);
    }

    private static String keyIn(Path file) {
        return KeyFile.read(file).key().toString();
    }
}
