package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static meridian.testkit.live.LiveCluster.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import meridian.cli.cluster.Processes;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/// Real processes, treated as a container platform treats them.
@EnabledOnOs(OS.LINUX)
class OrdinaryHostsTest {
    private static final int ENDED_BY_SIGTERM = 143;

    @AutoClose
    private final HttpClient http = HttpClient.newHttpClient();

    @TempDir
    Path dir;

    @Test
    void aLedgerRunsThroughWhatHostsDoToIt() throws Exception {
        try (var live = LiveCluster.ofFour(dir)) {
            commandsPrintAsciiDigitsInAnyLocale();
            live.run("down gateway-1").succeeded();
            Process gateway = runWithAFullLog("gateway-1");
            eventually("it serves", () -> statusOf(live, "gateway-1", "/health") == 200);

            aMemberLogsItsStop(live, "core-4");
            assertEquals("applied", pay(live).text("status"));

            live.kill("core-3");
            eventually("the quorum is gone", () -> statusOf(live, "core-1", "/health") == 503);
            assertEquals(200, statusOf(live, "core-1", "/livez"));
            assertEquals(200, statusOf(live, "gateway-1", "/livez"));

            // Its own timeout is far off, so only the stop can end this call.
            try (var caller = Executors.newVirtualThreadPerTaskExecutor()) {
                var open = caller.submit(
                        () -> live.get("B01", "/v1/accounts/B01-1?min_height=999999999&timeout_ms=30000"));
                Thread.sleep(500);
                gateway.toHandle().destroy();
                assertEquals(503, open.get().code());
            }
            assertTrue(gateway.waitFor(1, TimeUnit.MINUTES), "its log keeps it from ending");
            assertEquals(ENDED_BY_SIGTERM, gateway.exitValue());
        }
    }

    private void commandsPrintAsciiDigitsInAnyLocale() throws Exception {
        var arabic = Map.of("JAVA_TOOL_OPTIONS", "-Duser.language=ar -Duser.country=EG");
        assertTrue(Launcher.runWith(arabic, "status", "--dir", dir).succeeded().contains("epoch 1"));
    }

    /// Nobody reads its pipe, which is full from the start. It has another collector, and a Turkish locale.
    private Process runWithAFullLog(String name) throws IOException {
        var builder = new ProcessBuilder(
                "sh",
                "-c",
                "head -c 65536 /dev/zero >&2; exec ../meridian run \"$@\"",
                "sh",
                name,
                "--console",
                "--dir",
                dir.toString());
        builder.environment().put("MERIDIAN_NO_BUILD", "1");
        builder.environment().put("MERIDIAN_GATEWAY_OPTS", "-XX:+UseParallelGC -Duser.language=tr -Xmx300m");
        return builder.start();
    }

    private static void aMemberLogsItsStop(LiveCluster live, String name) throws Exception {
        live.run("down " + name).succeeded();
        var member = live.files().process(name);
        assertTrue(Files.readString(live.files().logOf(member)).contains("asked to stop"));
        assertTrue(new Processes(live.files()).find(member).isEmpty());
    }

    private static LiveCluster.Reply pay(LiveCluster live) throws Exception {
        return live.post(
                "B01", "/v1/transfers?timeout_ms=30000", transfer(UUID.randomUUID(), "B01-1", "B02-1", "0.01"));
    }

    private int statusOf(LiveCluster live, String name, String path) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(
                        URI.create(live.files().process(name).url() + path))
                .version(HttpClient.Version.HTTP_1_1)
                .timeout(Duration.ofSeconds(30));
        try {
            return http.send(request.build(), BodyHandlers.discarding()).statusCode();
        } catch (ConnectException _) {
            return 0;
        }
    }
}
