package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// In an upgrade the writer is stopped as soon as `up` has brought its spare back.
class WarmSpareTest {
    @Test
    void upReturnsOnlyOnceASpareThatItHasStartedIsWarm(@TempDir Path dir) throws Exception {
        try (var cluster = LiveCluster.ofFour(dir.resolve("cluster"))) {
            int port = URI.create(cluster.files().gateways().getFirst().url()).getPort() + 2;
            Path log = dir.resolve("cluster/gateway-2/log");
            try {
                cluster.run("gateway add-spare B01 --port", port).succeeded();
                cluster.run("down gateway-2").succeeded();
                Files.delete(log);

                cluster.run("up").succeeded();

                assertTrue(Files.readString(log).contains("rehearsed"), Files.readString(log));
            } finally {
                cluster.run("down");
            }
        }
    }
}
