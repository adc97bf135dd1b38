package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import meridian.protocol.genesis.FifthRules;
import meridian.server.metrics.Build;
import meridian.testkit.TestPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Only tests reach version 5 of the rules, and real processes pay under it.
class FifthRulesGateTest {
    private static final Map<String, String> TESTING = Map.of(Build.TEST_RULES, "5");

    @Test
    void aLedgerIsFoundedOnFourAndSwitchesOnlyForATest(@TempDir Path root) throws Exception {
        Path dir = root.resolve("ledger");
        assertTrue(Launcher.run("--version").succeeded().contains("versions 1 to 4 "));
        try (var ledger = LiveCluster.ofFour(dir)) {
            assertEquals(4, ledger.files().genesis().rulesVersion());
            ledger.run("propose rules 5 --enact").failedWith("version 5 of the rules is not released yet");
            ledger.run("propose rules 5 1000000 --enact").failedWith("not released yet");
            ledger.run("propose quotas --credits 25 B02 --enact").failedWith("not released yet");
            pay(ledger, 1);
            assertFalse(isMarked(dir));
        }
        try (var ledger = new LiveCluster(dir, "up", TESTING)) {
            ledger.run("propose rules 5 --enact --in 2s").succeeded();
            LiveCluster.eventually("the switch", () -> isMarked(dir));
            assertVerifiesUnderFive(ledger, root);
        }
    }

    @Test
    void aTestFoundsALedgerOnFive(@TempDir Path root) throws Exception {
        String up = "up --cores 4 --banks 4 --accounts 400 --standbys 0 --watchers 1 --gateways 1 --base-port ";
        try (var ledger = new LiveCluster(root.resolve("ledger"), up + TestPorts.freeBase(), TESTING)) {
            assertEquals(5, ledger.files().genesis().rulesVersion());
            assertVerifiesUnderFive(ledger, root);
        }
    }

    private static void assertVerifiesUnderFive(LiveCluster ledger, Path root) throws Exception {
        Path receipt = root.resolve("receipt.json");
        ledger.run("pay B01-1 B02-1 1.00 --receipt", receipt).succeeded();
        assertTrue(Files.readString(receipt).matches("(?s).*\"rules_version\" ?: ?5.*"));
        Launcher.run("verify", receipt, "--genesis", ledger.files().dir().resolve("genesis.json"))
                .succeeded();
        ledger.run("down").succeeded();
        ledger.run("audit --node core-1").succeeded();
    }

    private static void pay(LiveCluster ledger, int amount) throws Exception {
        ledger.run("pay B01-1 B02-1 " + amount).succeeded();
    }

    private static boolean isMarked(Path dir) {
        return Files.exists(dir.resolve("core-1/data").resolve(FifthRules.FOLDER_MARK));
    }
}
