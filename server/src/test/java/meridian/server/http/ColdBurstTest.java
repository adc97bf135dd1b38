package meridian.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import meridian.server.http.Routes.Handler;
import meridian.server.process.Resources;
import meridian.transport.FreePorts;
import meridian.transport.io.IoThreads;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;

/// A server that has just started meets many calls at once, which are the first to use its classes.
class ColdBurstTest {
    private static final CompletableFuture<Integer> WHAT_THE_CLASS_NEEDS = new CompletableFuture<>();

    private static final class Unused {
        static final int STATUS = WHAT_THE_CLASS_NEEDS.join();
    }

    @AutoClose
    private final Resources resources = new Resources();

    private final IoThreads threads = resources.add(new IoThreads("http", 1));

    @Test
    void callsThatWaitForAClassLeaveAThreadForTheOneThatItWaitsFor() throws Exception {
        int burst = Runtime.getRuntime().availableProcessors();
        var arrived = new CountDownLatch(burst);
        var routes = new Routes(Map.of(Token.of("good"), "B01"));
        for (int i = 0; i < burst; i++) {
            routes.get("/first/" + i, Handler.blocking(_ -> {
                arrived.countDown();
                return Response.text(Unused.STATUS, "text/plain", "");
            }));
        }
        routes.get(
                "/awaited",
                Handler.blocking(_ -> Response.stream("text/plain", _ -> WHAT_THE_CLASS_NEEDS.complete(200))));
        HttpServer server = serve(routes, burst + 1);

        var calls = new ArrayList<Wire>();
        try {
            for (int i = 0; i < burst; i++) calls.add(get(server, "/first/" + i));
            assertTrue(arrived.await(30, TimeUnit.SECONDS));
            calls.add(get(server, "/awaited"));

            for (Wire call : calls) assertEquals(200, call.answer().status());
        } finally {
            WHAT_THE_CLASS_NEEDS.complete(500);
        }
    }

    /// One round of a socket thread reads at most 4,096.
    @Test
    void ofThousandsOfNewConnectionsNoneIsClosedWithItsRequestUnread() throws Exception {
        int burst = 5000;
        assumeTrue(OS.LINUX.isCurrentOs() && Shares.openFileLimit() > 3L * burst);
        var routes = new Routes(Map.of(Token.of("good"), "B01"));
        routes.get("/now", Handler.immediate(_ -> Response.text(200, "text/plain", "")));
        HttpServer server = serve(routes, burst / 8);

        var starved = new CompletableFuture<Void>();
        threads.next().execute(starved::join);
        var calls = new ArrayList<Wire>();
        try {
            while (calls.size() < burst) calls.add(get(server, "/now"));
            threads.next().execute(() -> LockSupport.parkNanos(200_000_000));
        } finally {
            starved.complete(null);
        }
        for (Wire call : calls) assertEquals(200, call.answer().status());
    }

    @Test
    void norIfItsThreadFinishesEachWriteBeforeItReadsTheNext() throws Exception {
        int burst = 1000;
        assumeTrue(OS.LINUX.isCurrentOs() && Shares.openFileLimit() > 8L * burst);
        var routes = new Routes(Map.of(Token.of("good"), "B01"));
        routes.add("POST", "/slow", head -> {
            head.countAs(Work.WRITE_OR_REPLY);
            return Handler.immediate(_ -> {
                LockSupport.parkNanos(1_000_000);
                return Response.text(200, "text/plain", "");
            });
        });
        IoThreads finishing = resources.add(IoThreads.finishingFirst("finishing", 1, () -> 0));
        HttpServer server = serve(finishing, routes, burst / 8);

        var starved = new CompletableFuture<Void>();
        finishing.next().execute(starved::join);
        long beganNanos;
        var calls = new ArrayList<Wire>();
        try {
            while (calls.size() < burst) {
                calls.add(resources.add(new Wire(server)));
                calls.getLast().send(Wire.head("POST /slow", "good", 0));
            }
            finishing.next().execute(() -> LockSupport.parkNanos(200_000_000));
            beganNanos = System.nanoTime();
        } finally {
            starved.complete(null);
        }
        try {
            for (Wire call : calls) assertEquals(200, call.answer().status());
        } catch (SocketException reset) {
            assumeTrue(
                    System.nanoTime() - beganNanos < Lobby.LONGEST_CHANCE_NANOS,
                    "the machine is so busy that the burst outlasted the longest that a connection is kept unread");
            throw reset;
        }
    }

    private HttpServer serve(Routes routes, int connections) {
        return serve(threads, routes, connections);
    }

    private HttpServer serve(IoThreads on, Routes routes, int connections) {
        var limits = new HttpLimits(1 << 20, 1 << 30, 8 * connections, Duration.ofMinutes(1), Duration.ofMinutes(1));
        return resources.add(
                new HttpServer(on, new HttpSettings(FreePorts.next(), null), limits, routes, Long.MAX_VALUE));
    }

    private Wire get(HttpServer server, String path) throws Exception {
        Wire wire = resources.add(new Wire(server));
        wire.send(Wire.head("GET " + path, "good", 0));
        return wire;
    }
}
