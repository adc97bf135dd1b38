package meridian.server.http;

import static meridian.server.http.Wire.head;
import static meridian.server.http.Wire.request;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import meridian.server.http.Routes.Handler;
import meridian.server.http.Wire.Answer;
import meridian.server.process.Resources;
import meridian.transport.io.IoThreads;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/// A server that stops answers every request that has begun to come.
@Timeout(60)
class DrainTest {
    private static final Response OK = Response.text(200, "text/plain", "done");
    private static final Duration LONG = Duration.ofMinutes(5);

    @AutoClose
    private final Resources resources = new Resources();

    private final Semaphore started = new Semaphore(0);
    private final CompletableFuture<Response> gate = new CompletableFuture<>();
    private final HttpServer server;

    DrainTest() {
        var routes = new Routes(Map.of(Token.of("good"), "B01"));
        Handler waiting = _ -> {
            started.release();
            return gate;
        };
        routes.add("POST", "/pay", _ -> Handler.immediate(_ -> OK));
        routes.add("POST", "/wait", _ -> waiting);
        routes.add("GET", "/news", _ -> waiting);
        var limits = new HttpLimits(1 << 20, 0, 100, LONG, LONG);
        server = resources.add(HttpServer.onLoopback(resources.add(new IoThreads("http", 1)), limits, routes));
    }

    @Test
    void callsUnderWayAreAnsweredAndOnlyTheLastEndsItsConnection() throws Exception {
        Wire busy = connect();
        Wire idle = connect();
        busy.send(request("POST /wait", "good", 1).repeat(2));
        started.acquire(2);

        var drained = server.drain(LONG);
        assertTrue(idle.ends());
        assertThrows(IOException.class, this::connect);
        assertFalse(drained.isDone());
        gate.complete(OK);

        assertEquals(new Answer(200, false, "done"), busy.answer());
        assertEquals(new Answer(200, true, "done"), busy.answer());
        assertTrue(busy.ends());
        drained.join();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void noCallerGetsIntoTheQueueOfAPortThatIsAboutToCloseAndThoseInItAreServed() throws Exception {
        var queued = new ArrayList<Wire>();
        while (queued.size() < 32) {
            queued.add(resources.add(new Wire(server)));
            queued.getLast().send(request("POST /pay", "good", 1));
        }

        var drained = server.drain(LONG);
        assertThrows(ConnectException.class, () -> resources.add(new Wire(server)));
        for (Wire wire : queued) assertEquals(200, wire.answer().status());
        drained.join();
    }

    @Test
    void aRequestThatIsStillComingIsServed() throws Exception {
        Wire uploading = connect();
        Wire idle = connect();
        uploading.send(request("POST /wait", "good", 1) + head("POST /pay", "good", 2) + "x");
        started.acquire();

        var drained = server.drain(LONG);
        gate.complete(OK);
        assertEquals(new Answer(200, false, "done"), uploading.answer());
        assertTrue(idle.ends());

        assertEquals(new Answer(200, true, "done"), uploading.call("x"));
        drained.join();
    }

    @Test
    void aReadThatWaitsForNewsIsSentElsewhereLongBeforeTheLimit() throws Exception {
        Wire reading = connect();
        reading.send(request("GET /news", "good", 0));
        started.acquire();

        server.drain(LONG).join();
        assertEquals(503, reading.answer().status());
    }

    @Test
    void aWriteThatOutlastsTheLimitIsToldThatItsOutcomeIsUnknown() throws Exception {
        Wire writing = connect();
        writing.send(request("POST /wait", "good", 1));
        started.acquire();

        server.drain(Duration.ofMillis(300)).join();
        Answer answer = writing.answer();
        assertTrue(answer.status() == 503 && answer.body().contains("outcome is unknown"), answer.toString());
    }

    private Wire connect() throws IOException {
        Wire wire = resources.add(new Wire(server));
        assertEquals(200, wire.call(request("POST /pay", "good", 1)).status());
        return wire;
    }
}
