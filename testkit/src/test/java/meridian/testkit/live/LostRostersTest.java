package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import meridian.cli.Main;
import meridian.cli.cluster.Processes;
import meridian.cli.consortium.OwnNodes;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Bank;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The banks or their keys change, and then only a copy of core-1 from before is left.
class LostRostersTest extends CeremonySandbox {
    private final Path file = root.resolve("restart.json");
    private final Path key = dir.resolve("banks/B04/governance.key");

    LostRostersTest(@TempDir Path root) {
        super(root);
    }

    @BeforeEach
    void foundAndKeepACopy() throws IOException {
        found(4);
        keepACopy();
    }

    @Test
    void banksRestartWithTheKeysThatTheyHoldThoughNoCopyOfTheLedgerHasThem() throws Exception {
        for (String bank : List.of("B03", "B04", "B04")) rotate(bank);
        loseAllButTheCopy();

        report();
        run(plan(file));
        for (int round = 1; round <= 3; round++) {
            for (String bank : BANKS) run("restart sign " + file + as(bank) + " --node core-1");
        }
        run("restart finish " + file);
        awaitPayment();

        rotate("B04");
        assertEquals(
                KeyFile.read(key).key(),
                OwnNodes.bestKnownRoster(cluster()).requireBank("B04").governanceKey());
    }

    @Test
    void withNoBlockLeftTheBanksCanRestartAtTheGenesisButVoidNothingUnasked() throws Exception {
        awaitPayment();
        run("down");
        for (var node : cluster().nodes()) DurableFiles.deleteTree(dataOf(node.name()));

        run("restart report --out " + root);
        fails("--void-lost-blocks", plan(file));
        run(plan(file) + " --void-lost-blocks");
        run("restart sign --void-lost-blocks " + file);
        run("restart finish " + file);
        awaitPayment();
    }

    /// The thief has the plan's key and the next, but not the last.
    @Test
    void aBankThatHasLostItsDataRefusesAReportUnderAKeyThatItSawReplaced() throws Exception {
        rotate("B04");
        byte[] stolen = Files.readAllBytes(key);
        rotate("B04");
        byte[] own = Files.readAllBytes(key);
        loseAllButTheCopy();

        Files.write(key, stolen);
        report();
        run(plan(file));
        fails("the report of B04 is signed with a key that has been replaced", "restart sign " + file);

        // The bank's own report does not make the thief's votes count.
        Files.write(key, own);
        report();
        run(plan(file));
        Files.write(key, stolen);
        run("restart sign " + file + as("B04") + " --node core-1");
        run("restart sign " + file + as("B01", "B02", "B03"));
        fails("too few approvals", "restart finish " + file);
    }

    @Test
    void aRefusalUnderAReplacedKeyFreesNobody() throws Exception {
        byte[] stolen = Files.readAllBytes(key);
        rotate("B04");
        byte[] own = Files.readAllBytes(key);
        loseAllButTheCopy();
        report();
        run(plan(file));
        run("restart sign " + file + as("B01"));
        String refuse = "restart refuse " + file + " --out " + root + as("B02", "B03", "B04");
        String cancel = "restart cancel" + files(BANKS.subList(1, 4), "refusal");

        Files.write(key, stolen);
        run(refuse);
        fails("2 banks have refused", cancel);

        Files.write(key, own);
        run(refuse);
        fails("the plan is called off", cancel);
    }

    /// The signers have not seen the change of key, and the bank that finishes has.
    @Test
    void anApprovalUnderAReplacedKeyFinishesNothing() throws Exception {
        byte[] stolen = Files.readAllBytes(key);
        rotate("B04");
        byte[] own = Files.readAllBytes(key);
        Path note = dir.resolve("core-1/core-1.known-banks");
        eventually("core-1 has noted the key", () -> Files.exists(note));
        loseAllButTheCopy();
        byte[] noted = Files.readAllBytes(note);
        for (var node : cluster().nodes()) Files.deleteIfExists(dir.resolve(node.name(), node.name() + ".known-banks"));
        Files.write(key, stolen);
        report();
        run(plan(file));
        String sign = "restart sign --void-lost-blocks --node core-1 " + file;
        run(sign + as("B02", "B03", "B04"));

        Files.write(note, noted);
        fails("too few approvals: 2 of the 3", "restart finish " + file);

        Files.delete(note);
        Files.write(key, own);
        run(sign + as("B04"));
        Files.write(note, noted);
        run("restart finish " + file);
        awaitPayment();

        // Keys that came after the restart say nothing of its signatures.
        for (String bank : List.of("B02", "B03")) rotate(bank);
        run("down core-4");
        DurableFiles.deleteTree(dataOf("core-4"));
        run("restart finish " + file + as("B04"));
    }

    @Test
    void aGatewayThatSawTheNewGovernanceKeysFollowsARestartBelowThem() throws Exception {
        for (String bank : List.of("B03", "B04")) rotate(bank);
        awaitPayment();
        run("down");
        Path gateway = dir.resolve("gateway-1/data");
        Path kept = Files.move(gateway, root.resolve("gateway"));
        loseAllButTheCopy();
        Files.move(kept, gateway);

        report();
        run(plan(file) + " --void-lost-blocks");
        run("restart sign --void-lost-blocks " + file);
        run("restart finish " + file);
        awaitPayment();
    }

    @Test
    void anAbsentNodeFollowsARestartBelowAGovernanceKeyThatItHasExecuted() throws Exception {
        rotate("B03");
        eventually("core-4 has the key", () -> Files.exists(dir.resolve("core-4/core-4.known-banks")));
        awaitPayment();
        run("down");
        Path absent = Files.move(dataOf("core-4"), root.resolve("absent"));
        loseAllButTheCopy();
        String present = " --void-lost-blocks" + as("B01", "B02", "B03");
        run("restart report --out " + root + as("B01", "B02", "B03"));
        run("restart plan --one-seat --member core-1 --out " + file + present + files(BANKS.subList(0, 3), "report"));
        run("restart sign --one-seat " + file + present);
        run("restart finish " + file);
        awaitPayment();

        run("down core-4");
        DurableFiles.deleteTree(dataOf("core-4"));
        Files.move(absent, dataOf("core-4"));
        for (String ofSigners : List.of(
                "roster.json", "restarts.json", "core-4/signed-restart-of-epoch-1", "core-4.signed-restart-of-epoch-1"))
            Files.delete(dir.resolve(ofSigners));
        new Processes(cluster()).start(cluster().node("core-4"));
        eventually(
                "the absent node follows", () -> Files.exists(dataOf("core-4").resolve("abandoned-1")));
    }

    @Test
    void theCertificatesOfABankThatWasAdmittedInLostBlocksAreNotVoidedUnasked() throws Exception {
        Path oak = root.resolve("Oak");
        Path proposal = root.resolve("oak.json");
        int port = cluster().genesis().roster().nodes().getFirst().address().port() + 19;
        String node = "--node=standby-Oak=127.0.0.1:" + port;
        assertEquals(0, Main.run("genesis", "describe", "--bank=Oak", node, "--dir=" + oak));
        run("propose admit --out " + proposal + " " + oak.resolve("Oak.bank.json"));
        for (String bank : BANKS) run("approve " + proposal + as(bank));
        run("enact " + proposal);
        loseAllButTheCopy();

        report();
        fails("cannot ask Oak", plan(file));
        run(plan(file) + " --void-lost-blocks");
        fails("cannot ask Oak", "restart sign " + file);
        run("restart sign --void-lost-blocks " + file);
    }

    @Test
    void verifyRefusesAVoidedReceiptWithTheGenesisOfABankThatHasFinished() throws Exception {
        Path receipt = root.resolve("receipt.json");
        Object[] verify = {"verify", receipt, "--genesis", dir.resolve("genesis.json")};
        awaitPayment();
        run("pay B01-1 B02-1 1.00 --receipt " + receipt);
        run("down core-2");
        Path voided = Files.move(dataOf("core-2"), root.resolve("voided"));
        loseAllButTheCopy();
        Path own = Files.copy(dir.resolve("genesis.json"), dir.resolve("core-2/genesis.json"));
        Path settings = dir.resolve("core-2/settings.json");
        Files.write(
                settings,
                Json.toBytes(Json.parse(Files.readAllBytes(settings)).asObject().put("genesis", own.toString())));
        Launcher.run(verify).succeeded();

        report();
        run(plan(file));
        run("restart sign " + file);
        run("restart finish " + file);
        Launcher.run(verify).failedWith("proves nothing");
        Launcher.run("verify", receipt, "--genesis", own).failedWith("proves nothing");
        fails("a restart ceremony has voided", "audit --node core-2 --data " + voided);
    }

    @Test
    void anEarlierCeremonysFileLeavesTheLaterRestartOnRecord() throws Exception {
        Path second = root.resolve("second.json");
        for (Path each : List.of(file, second)) {
            run("down");
            report();
            run(plan(each));
            run("restart sign " + each);
            run("restart finish " + each);
            awaitPayment();
        }
        String restarts = Files.readString(dir.resolve("restarts.json"));

        assertEquals(1, exitCode("restart finish " + file));
        assertEquals(restarts, Files.readString(dir.resolve("restarts.json")));
    }

    @Test
    void nodesThatReplacedTheirIdentityKeysInLostBlocksTakeTheirSeats() throws Exception {
        for (String node : List.of("core-1", "core-3")) run("bank rotate-node-key " + node);
        loseAllButTheCopy();
        report();
        run(plan(file));

        Path identity = dir.resolve("core-3/identity.key");
        List<String> keys = Files.readAllLines(identity);
        Files.write(identity, keys.subList(0, 1));
        fails("core-3 lacks the identity key", "restart sign " + file);
        Files.write(identity, keys);
        // As if its rotation had been interrupted at the last step.
        Path old = Files.copy(identity, identity.resolveSibling("identity.key.old"));
        Files.write(old, keys.subList(1, 2));

        run("restart sign " + file);
        run("restart finish " + file);
        awaitPayment();

        run("bank rotate-node-key core-3");
        assertFalse(keys.contains(Files.readAllLines(identity).getFirst()));
    }

    /// No bank replays on another's node, so all but B01 must fetch the ledger from core-1 first.
    @Test
    void theOnlyCopyIsFetchedThoughItsNodeReplacedItsIdentityKeyInLostBlocks() throws Exception {
        for (String node : List.of("core-1", "core-2")) run("bank rotate-node-key " + node);
        loseAllButTheCopy();
        run("start core-1 core-2");
        report();
        run(plan(file));

        run("restart sign " + file + as("B01"));
        eventually("a second signature", () -> {
            boolean hasSigned = exitCode("restart sign " + file + as("B02")) == 0;
            // Each attempt restarts the node.
            if (!hasSigned) Thread.sleep(Duration.ofSeconds(15));
            return hasSigned;
        });
        run("restart sign " + file);
        run("restart finish " + file);
        awaitPayment();
    }

    @Test
    void aNodeThatWentBackComesForwardWhenTheLostBlocksReturn() throws Exception {
        int port = cluster().genesis().roster().nodes().getFirst().address().port();
        run("bank rotate-node-key core-2");
        run("bank move core-2 127.0.0.1:" + (port + 17));
        run("down");
        List<String> returning = List.of("core-1", "core-2", "core-3");
        for (String node : returning) Files.move(dataOf(node), root.resolve(node));
        loseAllButTheCopy();
        report();
        run(plan(file));
        fails("other banks must sign it first", "restart sign " + file + as("B02"));

        for (var node : cluster().nodes()) DurableFiles.deleteTree(dataOf(node.name()));
        for (String node : returning) Files.move(root.resolve(node), dataOf(node));
        run("start core-1 core-2 core-3");
        run("restart cancel");
        awaitPayment();
    }

    @Test
    void nodesThatMovedInLostBlocksGoBackToTheirPortsOrGetNoSeat() throws Exception {
        int port = cluster().genesis().roster().nodes().getFirst().address().port();
        run("bank move core-1 127.0.0.1:" + (port + 17));
        run("bank move core-3 127.0.0.1:" + (port + 19));
        int kept = cluster().genesis().roster().requireNode("core-4").address().port();
        run("bank move core-4 localhost:" + kept);
        loseAllButTheCopy();
        report();
        run(plan(file));

        fails("core-4 has moved to localhost:" + kept, "restart sign " + file);
        Files.delete(dir.resolve("core-4/moved"));
        run("restart sign " + file);
        run("restart finish " + file);
        awaitPayment();
    }

    @Test
    void oneRotationLetsABankPayAgainWhosePaymentAndGatewayKeysAreOfLostBlocks() throws Exception {
        for (String kind : List.of("payment", "gateway")) run("bank rotate-key " + kind + as("B01"));
        loseAllButTheCopy();
        report();
        run(plan(file));
        run("restart sign " + file);
        var finished = Launcher.run("restart", "finish", file, "--dir", dir);
        finished.succeeded();
        String notes = finished.err();
        assertTrue(notes.contains("The payment key of B01 is not in force"), notes);

        eventually("a payment of another bank", () -> exitCode("pay B02-1 B01-1 1.00") == 0);
        run("bank rotate-key payment" + as("B01"));
        awaitPayment();
        Bank bank = OwnNodes.bestKnownRoster(cluster()).requireBank("B01");
        assertEquals(List.of(KeyFile.read(dir.resolve("banks/B01/payment.key")).key()), bank.paymentKeys());
        assertEquals(List.of(KeyFile.read(dir.resolve("banks/B01/gateway.key")).key()), bank.gatewayKeys());
    }

    private void rotate(String bank) {
        run("bank rotate-key governance" + as(bank));
    }
}
