package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.Processes;
import meridian.testkit.TestPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoTest {
    @Test
    void theDemoRunsToItsEndAndLeavesNothingRunning(@TempDir Path dir) throws Exception {
        String story = Launcher.run("demo", "--small", "--base-port", TestPorts.freeBase(), "--dir", dir)
                .succeeded();

        assertTrue(story.contains("The demo is complete"), story);
        for (String line :
                List.of("B02 accepted it", "B02 rejected it with AC04", "RJCT,AM09", "B03-1,closing,,,,,,99970.00"))
            assertTrue(story.contains(line), story);
        Cluster cluster = Cluster.open(dir);
        assertTrue(cluster.processes().stream()
                .allMatch(process -> new Processes(cluster).find(process).isEmpty()));
    }
}
