package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.cli.Main;
import meridian.cli.consortium.OwnNodes;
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
    void keepACopy() throws IOException {
        found(4);
        run("down core-1");
        DurableFiles.copy(dataOf("core-1"), root.resolve("before"));
        run("up");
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
        loseAllButTheCopy();
        Launcher.run(verify).succeeded();

        report();
        run(plan(file));
        run("restart sign " + file);
        run("restart finish " + file);
        Launcher.run(verify).failedWith("proves nothing");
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

        run("restart sign " + file);
        run("restart finish " + file);
        awaitPayment();
    }

    private void rotate(String bank) {
        run("bank rotate-key governance" + as(bank));
    }

    private void loseAllButTheCopy() throws IOException {
        run("down");
        for (var node : cluster().nodes()) DurableFiles.deleteTree(dataOf(node.name()));
        DurableFiles.deleteTree(dir.resolve("gateway-1/data"));
        Files.move(root.resolve("before"), dataOf("core-1"));
    }
}
