package meridian.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import meridian.protocol.roster.Address;
import meridian.server.http.Routes.Handler;
import meridian.server.process.Resources;
import meridian.transport.FreePorts;
import meridian.transport.io.IoThreads;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.core.JsonGenerator;

/// What a request holds beside its body: its head, and time on a socket's thread.
@Timeout(60)
class HeldByRequestsTest {
    private static final Response OK = Response.text(200, "text/plain", "");
    private static final Duration LONG = Duration.ofMinutes(5);

    private final Address address = FreePorts.next();
    private final Routes routes = new Routes(Map.of(Token.of("good"), "B01", Token.of("greedy"), "B02"));

    @AutoClose
    private final Resources resources = new Resources();

    private final Semaphore started = new Semaphore(0);
    private final CompletableFuture<Response> gate = new CompletableFuture<>();
    private final List<String> threads = new CopyOnWriteArrayList<>();
    private final List<Integer> sizes = new CopyOnWriteArrayList<>();

    private final List<String> steps = new CopyOnWriteArrayList<>();

    private final class SecondAsking implements Gate {
        @Override
        public long nanosToWait(int bodyBytes, long now) {
            steps.add("asked " + bodyBytes);
            return steps.size() == 1 ? 1000 : 0;
        }

        @Override
        public void leave() {
            steps.add("left");
        }
    }

    @BeforeEach
    void serve() {
        routes.add(
                "POST",
                "/pay",
                _ -> Handler.immediate(request -> {
                    threads.add(Thread.currentThread().getName());
                    sizes.add(request.body().length);
                    return OK;
                }));
        routes.add("POST", "/wait", _ -> _ -> {
            started.release();
            return gate;
        });
        routes.add(
                "POST",
                "/work",
                _ -> Handler.immediate(_ -> {
                    for (long start = System.nanoTime(); System.nanoTime() - start < 1_000_000; ) Thread.onSpinWait();
                    return OK;
                }));
        var hung = new Request.TimeLimit(Duration.ZERO, () -> new HttpError(503, "unavailable", "it hangs"));
        routes.add("POST", "/hang", head -> {
            head.limitTime(hung);
            return _ -> gate;
        });
        routes.add("POST", "/woken", head -> {
            var answer = new CompletableFuture<Response>();
            var looks = new AtomicInteger();
            head.limitTime(new Request.TimeLimit(Duration.ZERO, () -> {
                if (looks.incrementAndGet() == 1) return new HttpError(500, "internal_error", "it seems to hang");
                answer.complete(OK);
                return null;
            }));
            return _ -> answer;
        });
        routes.add("POST", "/page", head -> {
            head.limitTime(new Request.TimeLimit(Duration.ofMillis(50), () -> null));
            return Handler.costly(_ -> {
                started.release();
                return gate;
            });
        });
        routes.add("POST", "/gated", head -> {
            head.waitAt(new SecondAsking());
            return Handler.immediate(_ -> {
                steps.add("handled");
                return OK;
            });
        });
        var limits = new HttpLimits(256 << 10, 0, 400, LONG, LONG);
        resources.add(new HttpServer(
                resources.add(new IoThreads("sockets", 1)), new HttpSettings(address, null), limits, routes));
    }

    @Test
    void aLargeWriteReachesItsHandlerOnlyOnceItsGateOpens() throws Exception {
        assertEquals(200, status(send(request("/gated", "good", "", 20_000))));

        assertEquals(List.of("asked 20000", "asked 20000", "handled", "left"), steps);
    }

    @Test
    void tooManyHeadersAreRefusedBeforeTheHeadEnds() throws Exception {
        assertEquals(400, status(send("POST /pay HTTP/1.1\r\n" + "a:b\r\n".repeat(102))));
    }

    @Test
    void aHandlerThatOnlySeemsToHangAsTheProcessWakesGivesItsOwnAnswer() throws Exception {
        assertEquals(200, status(send(request("/woken", "good", "", 0))));
    }

    @Test
    void trailersCountAsHeaders() throws Exception {
        String chunked = "POST /pay HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n";
        assertEquals(400, status(send(chunked + "a:b\r\n".repeat(200) + "\r\n")));
    }

    @Test
    void eachRequestOfAConnectionMayHaveAHundredHeaders() throws Exception {
        assertEquals(
                3,
                count("200 OK", request("/pay", "good", "a:b\r\n".repeat(97), 0).repeat(3)));
    }

    @Test
    void aWaitingRequestIsChargedForItsHeaders() throws Exception {
        String heavy = request("/wait", "greedy", "a:b\r\n".repeat(90), 0);
        send(heavy.repeat(100));
        started.acquire(10);

        while (status(send(heavy.replace("/wait", "/pay"))) != 429) Thread.sleep(200);
        assertEquals(200, status(send(request("/pay", "good", "a:b\r\n".repeat(90), 200 << 10))));
    }

    @Test
    void andKeepsOnlyThoseThatAHandlerReads() throws Exception {
        routes.add(
                "POST",
                "/headers",
                _ -> Handler.immediate(request ->
                        Response.text(200, "text/plain", request.header("Content-Type") + " " + request.header("a"))));
        assertEquals(1, count("text/xml null", request("/headers", "good", "a:b\r\nContent-Type: text/xml\r\n", 0)));
    }

    @Test
    void aBodyOfManyElementsLeavesTheSocketsThreadAndKeepsItsPlace() throws Exception {
        assertEquals(
                40, count("200 OK", (request("/pay", "good", "", 9000) + request("/pay", "good", "", 1)).repeat(20)));

        for (int i = 0; i < sizes.size(); i += 2) {
            assertEquals(List.of(9000, 1), sizes.subList(i, i + 2));
            assertTrue(threads.get(i).startsWith("http-B01"), threads.get(i));
        }
    }

    @Test
    void aCallThatHangsIsAnsweredAndStaysChargedUntilItEnds() throws Exception {
        assertEquals(503, status(send(request("/hang", "greedy", "", 200 << 10))));
        assertEquals(429, status(send(request("/pay", "greedy", "", 100 << 10))));

        gate.complete(OK);
        while (status(send(request("/pay", "greedy", "", 100 << 10))) != 200) Thread.sleep(200);
    }

    @Test
    void butItTakesNoMoreOfTheTimeThatOthersFilesNeed() throws Exception {
        routes.add("POST", "/file", head -> {
            head.countAs(Work.WRITE);
            head.expectCopiesOfBody(1 << 24);
            head.limitTime(new Request.TimeLimit(Duration.ofSeconds(1), () -> new HttpError(503, "unavailable", "")));
            return _ -> gate;
        });
        for (String token : List.of("greedy", "good")) {
            // Behind another request, since a connection's first is refused if it has lain unread for its timeout.
            var in = send(request("/pay", token, "", 0) + request("/file", token, "", 100 << 10))
                    .getInputStream();
            var statuses = new Scanner(in, UTF_8).findAll("HTTP/1.1 ([0-9]{3})").limit(2);
            assertEquals(
                    List.of("200", "503"), statuses.map(found -> found.group(1)).toList());
        }
    }

    @Test
    void aCallWaitsForItsTurnNoLongerThanItsTimeout() throws Exception {
        for (int i = 0; i < Party.COSTLY_AT_ONCE; i++) send(request("/page", "greedy", "", 0));
        started.acquire(Party.COSTLY_AT_ONCE);

        assertEquals(429, status(send(request("/page", "greedy", "", 0))));
    }

    @Test
    void aPartysCostlyCallsAndTheirAnswersTakeOnlyItsOwnQuarterOfTheCores() throws Exception {
        var busy = new AtomicInteger();
        var mostBusy = new AtomicInteger();
        Runnable work = () -> {
            mostBusy.accumulateAndGet(busy.incrementAndGet(), Math::max);
            threads.add(Thread.currentThread().getName().replaceAll("(-[0-9]+)+$", ""));
            LockSupport.parkNanos(100_000);
            busy.decrementAndGet();
        };
        routes.add(
                "POST",
                "/long",
                _ -> Handler.costly(Handler.immediate(request -> {
                    work.run();
                    return Response.jsonInSteps(
                            request.thread(),
                            List.of(JsonGenerator::writeStartArray, _ -> work.run(), JsonGenerator::writeEndArray));
                })));
        String calls = request("/long", "greedy", "", 0).repeat(50);
        for (int i = 1; i < Party.COSTLY_AT_ONCE; i++) send(calls);

        assertEquals(50, count("\\[]", calls));
        assertEquals(Set.of("http-B02"), Set.copyOf(threads));
        assertTrue(mostBusy.get() <= Math.max(1, Runtime.getRuntime().availableProcessors() / 4));
    }

    @Test
    void aPartyGetsHalfOfASocketsThread() throws Exception {
        long start = System.nanoTime();
        assertEquals(1000, count("200 OK", request("/work", "greedy", "", 0).repeat(1000)));
        assertTrue(System.nanoTime() - start > Duration.ofMillis(1950).toNanos());
    }

    private static String request(String path, String token, String headers, int bodyBytes) {
        return "POST %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n%s"
                .formatted(path, token, headers, bodyBytes, "x".repeat(bodyBytes));
    }

    private Socket send(String text) throws IOException {
        Socket socket = resources.add(new Socket(address.host(), address.port()));
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    private int count(String word, String requests) throws IOException {
        Socket socket = send(requests);
        socket.shutdownOutput();
        return new String(socket.getInputStream().readAllBytes(), UTF_8).split(word, -1).length - 1;
    }

    private static int status(Socket socket) throws IOException {
        return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9));
    }
}
