package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A new ledger has version 5 of the rules from its start. [FifthReleaseTest] switches an older one to it.
class NewestRulesTest {
    @Test
    void aNewLedgerIsFoundedOnFive(@TempDir Path root) throws Exception {
        assertTrue(Launcher.run("--version").succeeded().contains("versions 1 to 5 "));
        try (var ledger = LiveCluster.ofFour(root.resolve("ledger"), 0, 1)) {
            assertEquals(5, ledger.files().genesis().rulesVersion());

            ledger.run("propose quotas --credits 25 B02 --enact").succeeded();
            var credits = ledger.run("roster banks").succeeded().lines().map(row -> row.replaceAll(".*,", ""));
            assertEquals("recent_credits 165000 25 165000 165000", String.join(" ", credits.toList()));

            Path receipt = root.resolve("receipt.json");
            ledger.run("pay B01-1 B02-1 1.00 --receipt", receipt).succeeded();
            assertTrue(Files.readString(receipt).matches("(?s).*\"rules_version\" ?: ?5.*"));
            Launcher.run("verify", receipt, "--genesis", ledger.files().genesisFile())
                    .succeeded();
            ledger.run("down").succeeded();
            ledger.run("audit --node core-1").succeeded();
        }
    }
}
