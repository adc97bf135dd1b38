package meridian.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.node.NodeSettings;
import meridian.protocol.roster.Address;
import meridian.server.http.HttpSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnSettingsTest {
    @Test
    void aProcessThatWasGivenTlsIsCalledWhereItListens(@TempDir Path dir) throws IOException {
        var entry = new Entry("core-1", "B01", "127.0.0.1", "data", "pid", "http://127.0.0.1:9", "secret");
        var file = new ClusterFile(
                ClusterFile.VERSION,
                "genesis.json",
                1,
                1,
                false,
                null,
                "127.0.0.1",
                List.of(entry),
                List.of(),
                List.of());
        new Cluster(dir, file).save();
        Path any = Path.of("file");
        var http = new HttpSettings(new Address("0.0.0.0", 10), new HttpSettings.Tls(any, any));
        Files.write(
                Files.createDirectory(dir.resolve("core-1")).resolve(Cluster.SETTINGS),
                new NodeSettings("core-1", any, any, any, any, null, http, any, any).toJson());

        assertEquals("https://127.0.0.1:10", Cluster.open(dir).node("core-1").url());
    }
}
