package meridian.testkit.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Executors;
import meridian.cli.cluster.Cluster;
import meridian.client.ClientSettings;
import meridian.client.host.GatewayConfig;
import meridian.client.host.GatewayHost;
import meridian.client.host.HostedGateway;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Signer;
import meridian.protocol.json.Json;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// What the commands do while a bank's listed writer is frozen or down.
class FailedGatewayTest {
    @Test
    void noCommandWaitsForAnAnswerThatComesLongAfterItsTimeout(@TempDir Path dir) throws Exception {
        try (var cluster = LiveCluster.ofFour(dir.resolve("cluster"))) {
            cluster.kill("gateway-1");
            var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), portOfWriter(cluster));
            HttpServer frozen = HttpServer.create(address, 0);
            frozen.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
            frozen.createContext("/", FailedGatewayTest::answerLate);
            frozen.start();
            try {
                Path file = Files.writeString(
                        dir.resolve("file.csv"), "id,from,to,amount\n" + UUID.randomUUID() + ",B01-1,B02-1,1.00\n");
                cluster.run("pay B01-1 B02-1 1.00 --timeout 1").failedWith("pending");
                cluster.run("submit --timeout 1", file).failedWith("pending");
                cluster.run("account freeze B01-1 --timeout 1").failedWith("pending");
            } finally {
                frozen.stop(0);
            }
        }
    }

    @Test
    void aStatedNumberOfGatewaysIsIgnored(@TempDir Path dir) throws Exception {
        try (var cluster = LiveCluster.ofFour(dir.resolve("cluster"))) {
            Path writer = dir.resolve("cluster/gateway-1");
            cluster.run("down gateway-1").succeeded();
            stateGateways(writer, 1);
            try {
                cluster.run("up").succeeded();
                cluster.run("gateway add-spare B01 --port", portOfWriter(cluster) + 2)
                        .succeeded();
                cluster.run("pay B01-1 B02-1 1.00").succeeded();
            } finally {
                cluster.run("down");
            }
        }
    }

    private static void stateGateways(Path process, int count) throws IOException {
        Path file = process.resolve(Cluster.SETTINGS);
        var settings = Json.parse(Files.readAllBytes(file));
        settings.path("banks").path(0).asObject().put("gateways", count);
        settings.asObject().putObject("floors").put("B01-1", "1.00").put("B02-1", "1.00");
        Files.write(file, Json.toBytes(settings));
    }

    @Test
    void aBackupComesFromTheSpareWhileTheWriterIsDown(@TempDir Path dir) throws Exception {
        try (var cluster = LiveCluster.ofFour(dir.resolve("cluster"))) {
            cluster.run("gateway add-spare B01 --port", portOfWriter(cluster) + 2)
                    .succeeded();
            try {
                cluster.kill("gateway-1");
                String pay = "pay B01-1 B02-1 1.00 --id " + UUID.randomUUID();
                eventually("the spare pays", () -> cluster.run(pay).exitCode() == 0);

                assertTrue(cluster.run("gateway backup B01", dir.resolve("copy"))
                        .succeeded()
                        .contains(" ids, through"));
            } finally {
                // Closing stops only the processes that it began with.
                cluster.run("down");
            }
        }
    }

    @Test
    void whoeverWaitsForAGatewayToOpenIsToldWhenItIsClosed(@TempDir Path dir) throws Exception {
        try (var cluster = LiveCluster.ofFour(dir.resolve("cluster"));
                var host = new GatewayHost()) {
            Signer unlisted = Ed25519.SCHEME.signer(new byte[32]);
            HostedGateway gateway = host.open(new GatewayConfig(
                    cluster.files().genesis(), 0, unlisted, unlisted, dir.resolve("data"), ClientSettings.DEFAULT));
            var opened = gateway.opened();

            gateway.close();

            assertTrue(opened.isCompletedExceptionally());
        }
    }

    @Test
    void aGatewayThatIsSetUpAsASpareOpensWithoutACall(@TempDir Path dir) throws Exception {
        try (var cluster = LiveCluster.ofFour(dir.resolve("cluster"));
                var host = new GatewayHost()) {
            Path keys = dir.resolve("cluster/banks/B01");
            HostedGateway spare = host.open(new GatewayConfig(
                    cluster.files().genesis(),
                    0,
                    KeyFile.read(keys.resolve("payment.key")),
                    KeyFile.read(keys.resolve("gateway.key")),
                    dir.resolve("data"),
                    ClientSettings.DEFAULT.withSpare(true)));

            eventually("it has proven a roster", spare.gateway()::hasProvenRoster);
            // A call on its loop ends after the turn that proved it.
            spare.gateway().epochs(Duration.ofMinutes(1)).join();
            assertTrue(spare.opened().isDone());
        }
    }

    private static int portOfWriter(LiveCluster cluster) {
        return URI.create(cluster.files().process("gateway-1").url()).getPort();
    }

    private static void answerLate(HttpExchange exchange) throws IOException {
        try (exchange) {
            Thread.sleep(Duration.ofSeconds(9));
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("[{\"status\": \"applied\", \"height\": 1}]".getBytes(UTF_8));
        } catch (InterruptedException e) {
            throw new IOException(e);
        }
    }
}
