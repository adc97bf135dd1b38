package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import meridian.cli.restart.RestartFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The step of a restart ceremony that cannot be undone.
class FirstReportTest extends CeremonySandbox {
    FirstReportTest(@TempDir Path root) {
        super(root);
    }

    /// The commands call a port on which nothing of this cluster listens, while the ledger runs.
    @Test
    void noReportIsMadeWhileARunningProcessCannotBeAsked() throws Exception {
        found(4);
        Path layout = dir.resolve("cluster.json");
        String whole = Files.readString(layout);
        int unused = cluster().genesis().roster().nodes().getFirst().address().port() + 19;
        Files.writeString(layout, whole.replaceAll("(http://[^:]+:)[0-9]+", "$1" + unused));

        fails("runs and cannot be asked", "restart report --out " + root);
        Files.writeString(layout, whole);
        awaitPayment();
    }

    @Test
    void anAbandonedBranchIsStillReportedAfterACallOff() throws Exception {
        found(4);
        String report = "restart report --out " + root + as("B02");
        run("down");
        run(report + " --abandon-branch");
        run("start core-1 core-3 core-4");
        eventually("the ledger advances", () -> exitCode("restart cancel") == 0);

        run("down");
        run(report);
        var again = new RestartFiles(cluster().genesis().hash()).readReport(root.resolve("B02.report.json"));
        assertFalse(again.report().rivals().abandoned().isEmpty());
    }

    @Test
    void anAbandonedBranchLeavesTheNodeOnItsVolume() throws Exception {
        found(4);
        run("down");
        Path volume = Files.move(dataOf("core-2"), root.resolve("volume"));
        Files.createSymbolicLink(dataOf("core-2"), volume);

        run("restart report --abandon-branch --out " + root + as("B02"));
        assertEquals(volume.toRealPath(), dataOf("core-2").toRealPath());
        assertTrue(Files.exists(volume.resolve("abandoned-1/blocks")));
        assertFalse(Files.exists(volume.resolve("abandoned-1/lock")));
        var files = new RestartFiles(cluster().genesis().hash());
        assertEquals(
                0, files.readReport(root.resolve("B02.report.json")).report().height());
    }
}
