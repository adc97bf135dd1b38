package meridian.testkit.live;

import static java.util.UUID.randomUUID;
import static meridian.testkit.live.LiveCluster.eventually;
import static meridian.testkit.live.LiveCluster.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.Processes;
import meridian.testkit.iso.IsoDocuments;
import meridian.transport.process.DurableFiles;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A bank with two gateway processes limits a token and signs off, by the commands.
class LimitedTwinsTest {
    private static final int CALLERS = 16;

    @TempDir
    Path dir;

    private LiveCluster cluster;
    private List<Entry> twins;

    @BeforeEach
    void start() throws Exception {
        cluster = LiveCluster.ofFour(dir.resolve("cluster"));
        int port =
                URI.create(cluster.files().gatewayOf("B01").orElseThrow().url()).getPort();
        cluster.run("gateway add-spare B01 --port", port + 2).succeeded();
        twins = Cluster.open(cluster.files().dir()).gatewaysOf("B01");
    }

    @AfterEach
    void stop() throws Exception {
        // Closing stops only the processes that it began with.
        cluster.run("down");
        cluster.close();
    }

    @Test
    void callersAtBothGatewaysGetNoMoreThanTheSumThoughTheWriterIsKilledAndWiped() throws Exception {
        BigDecimal before = new BigDecimal(cluster.balance("B01-1"));
        cluster.run("gateway limit B01 payments --max-amount 1,00").failedWith("nothing was changed");
        cluster.run("gateway limit B01 payments --accounts B01-1 --max-amount 1.00")
                .succeeded();
        cluster.run("gateway limit B01 payments --max-per-day 30.00").succeeded();
        cluster.run("pay B01-1 B02-1 1.01").failedWith("above_max_amount");
        Path file = Files.writeString(
                dir.resolve("file.csv"),
                "id,from,to,amount\n%s,B01-2,B02-1,1.00\n%s,B01-1,B02-1,1.00\n".formatted(randomUUID(), randomUUID()));
        assertTrue(cluster.run("submit", file).out().contains("account_not_allowed"));

        var applied = new AtomicInteger();
        try (var threads = Executors.newFixedThreadPool(CALLERS)) {
            List<Future<Boolean>> callers = IntStream.range(0, CALLERS)
                    .mapToObj(caller -> threads.submit(() -> payUntilRefused(caller, applied)))
                    .toList();
            eventually("a third is paid", () -> applied.get() > 1000);
            cluster.kill("gateway-1");
            DurableFiles.deleteTree(cluster.files().dir().resolve("gateway-1/data"));
            cluster.run("start gateway-1").succeeded();
            for (Future<Boolean> caller : callers) assertTrue(caller.get());
        }

        eventually(
                "the writer serves",
                () -> cluster.get("B01", "/v1/accounts/B01-1").code() == 200);
        BigDecimal paid = before.subtract(new BigDecimal(cluster.balance("B01-1")));
        assertTrue(paid.compareTo(new BigDecimal("30.00")) <= 0, paid + " is paid");
        assertTrue(paid.compareTo(new BigDecimal("28.00")) >= 0, "only " + paid + " is paid");
        assertTrue(cluster.run("gateway limits B01").succeeded().contains("max_amount 1.00, max_per_day 30.00"));
        cluster.run("gateway limit B01 payments --max-per-day none").succeeded();
        cluster.run("pay B01-1 B02-1 1.00").succeeded();
    }

    /// It takes each transfer from one gateway to the other until that has an outcome.
    private boolean payUntilRefused(int caller, AtomicInteger applied) throws InterruptedException {
        String body = transfer(randomUUID(), "B01-1", "B02-1", "0.01");
        for (int call = caller; applied.get() <= 3000; call++) {
            try {
                var reply = cluster.post(twins.get(call % 2), "/v1/transfers", body);
                if (reply.text("reason").equals("above_daily_sum")) return true;
                if (!reply.text("status").equals("applied")) continue;
                applied.incrementAndGet();
                body = transfer(randomUUID(), "B01-1", "B02-1", "0.01");
            } catch (IOException _) {
                // That gateway is down.
            }
        }
        return false;
    }

    @Test
    void signingOffAtOneGatewayHoldsAtTheOtherThroughItsRestart() throws Exception {
        cluster.kill("gateway-1");
        assertEquals(
                "B01 is signed off",
                cluster.run("gateway sign-off B01").succeeded().strip());
        cluster.run("start gateway-1").succeeded();
        awaitAtTheFirst("true");
        new Processes(Cluster.open(cluster.files().dir())).kill(twins.getLast());
        cluster.run("down gateway-1").succeeded();
        cluster.run("start gateway-1").succeeded();

        awaitAtTheFirst("true");
        String offer = IsoDocuments.pacs008("M", IsoDocuments.transaction(randomUUID(), "B02-1", "B01-1", "1.00"))
                .replace("2027-01-05T09:00:00Z", Instant.now().plusSeconds(50).toString());
        assertEquals(
                List.of("RJCT AB08"),
                IsoDocuments.statusesWithReasons(cluster.postForText("B02", "/v1/messages?timeout_ms=60000", offer)));

        cluster.run("gateway sign-on B01").succeeded();
        awaitAtTheFirst("false");
    }

    private void awaitAtTheFirst(String isOff) throws Exception {
        eventually(
                "signed_off is " + isOff,
                () -> cluster.get("B01", "/v1/status").text("signed_off").equals(isOff));
    }
}
