package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.cli.cluster.ClusterFile.Entry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// After a blackout, the nodes that no payment waits for leave the CPU to the others.
class QuietRestartTest {
    private static final List<String> FOLLOWERS = List.of("standby-1", "watcher-1");

    @Test
    void followersLoadOnlyAfterTheirQuietStartAndDoSoThoughTheLedgerStaysDown(@TempDir Path dir) throws Exception {
        try (var cluster = LiveCluster.ofFour(dir.resolve("cluster"), 1, 1)) {
            cluster.run("pay B01-1 B02-1 1.00").succeeded();
            cluster.kill(cluster.files().processes().stream().map(Entry::name).toArray(String[]::new));
            for (String name : FOLLOWERS) Files.writeString(logOf(cluster, name), "");

            cluster.run("start core-1 core-2 standby-1 watcher-1").succeeded();

            for (String name : FOLLOWERS) {
                eventually(
                        name + " has its state",
                        () -> Files.readString(logOf(cluster, name)).contains("restored the state"));
                String log = Files.readString(logOf(cluster, name));
                assertTrue(log.substring(0, log.indexOf("loaded the state")).contains("quiet start is over"), log);
            }
            cluster.run("up").succeeded();
            cluster.run("pay B01-1 B02-1 1.00").succeeded();
        }
    }

    private static Path logOf(LiveCluster cluster, String name) {
        return cluster.files().logOf(cluster.files().process(name));
    }
}
