package meridian.testkit.chaos.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.testkit.chaos.history.Gateways;
import meridian.testkit.chaos.history.RecordFolder;
import meridian.testkit.chaos.history.Recorder;
import meridian.testkit.chaos.history.Status;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApiTest {
    @ParameterizedTest
    @CsvSource({"429, overloaded, UNKNOWN", "503, unavailable, FAILED", "500, internal_error, FAILED"})
    void onlyARequestThatIsRefusedAsAWholeIsRecordedAsNotSent(int code, String error, Status status, @TempDir Path dir)
            throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(code, 0);
                exchange.getResponseBody().write(("{\"error\":\"" + error + "\"}").getBytes(UTF_8));
            }
        });
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        var gateway = new Entry("gateway-1", "B01", "here", "data", "pid", url, "token");
        var cluster = new Cluster(
                dir,
                new ClusterFile(1, "genesis.json", 1, 1, false, null, null, List.of(), List.of(gateway), List.of()));
        server.start();
        try (var http = new ClusterHttp(cluster);
                var recorder = new Recorder(new RecordFolder(dir))) {
            var gateways = new Gateways(0, List.of(gateway), recorder);
            var api = new Api(cluster, http, gateways, gateways::any, Duration.ofMinutes(1));

            assertEquals(status, api.post("/v1/transfers", "[]").otherwise());
        } finally {
            server.stop(0);
        }
    }
}
