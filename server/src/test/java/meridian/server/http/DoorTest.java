package meridian.server.http;

import static meridian.server.http.Wire.head;
import static meridian.server.http.Wire.request;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import meridian.protocol.flow.Bounds;
import meridian.server.http.Routes.Handler;
import meridian.server.http.Wire.Answer;
import meridian.server.process.Resources;
import meridian.transport.io.IoThreads;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Writes are refused by their heads while earlier ones wait too long, and reads have budgets of their own.
@Timeout(60)
class DoorTest {
    private static final Response OK = Response.text(200, "text/plain", "");
    private static final RepeatedRefusal SHED = new RepeatedRefusal(Response.text(429, "text/plain", "shed"));
    private static final Duration LONG = Duration.ofMinutes(5);
    private static final int LARGE = (2 << 20) + 10_000;

    @AutoClose
    private final Resources resources = new Resources();

    private final IoThreads threads = resources.add(new IoThreads("http", 1));
    private final Semaphore started = new Semaphore(0);
    private final CompletableFuture<Response> gate = new CompletableFuture<>();
    private final AtomicInteger handled = new AtomicInteger();
    private final AtomicInteger paid = new AtomicInteger();
    private final AtomicInteger madeKibibytes = new AtomicInteger();
    private final List<String> order = new CopyOnWriteArrayList<>();
    private final HttpServer server;

    DoorTest() {
        var routes = new Routes(Map.of(Token.of("good"), "B01", Token.of("greedy"), "B02"));
        routes.get("/health", Handler.immediate(_ -> OK));
        routes.add("POST", "/{work}/{what}", head -> {
            head.countAs(Work.valueOf(head.pathParameter("work")));
            head.expectCopiesOfBody(Request.COPIES_OF_AN_ARRAY);
            head.limitTime(new Request.TimeLimit(LONG, () -> null));
            if (head.pathParameter("what").equals("heavy")) head.weigh(1024);
            if (head.pathParameter("what").equals("file")) head.expectCopiesOfBody(1 << 20);
            return switch (head.pathParameter("what")) {
                case "pay" -> Handler.immediate(this::pay);
                case "sort" ->
                    Handler.immediate(request -> Response.text(200, "text/plain", "" + request.isOverloaded()));
                case "shed" -> Handler.immediate(this::shed);
                case "take" ->
                    Handler.immediate(request -> {
                        request.takenAt(CompletableFuture.completedFuture(null));
                        return Response.text(200, "text/plain", "" + request.isOverloaded());
                    });
                case "page" -> Handler.costly(Handler.immediate(_ -> Response.stream("text/plain", this::endless)));
                case "busy" -> Handler.immediate(this::spin);
                default ->
                    _ -> {
                        started.release();
                        return gate;
                    };
            };
        });
        var limits = new HttpLimits(8 << 20, 0, 400, LONG, LONG);
        server = resources.add(HttpServer.onLoopback(threads, limits, routes));
    }

    /// A body that begins with an `x` is new work.
    private Response shed(Request request) {
        handled.incrementAndGet();
        Predicate<byte[]> isNew = body -> body[0] == 'x';
        return request.isOverloaded() && isNew.test(request.body())
                ? request.refuse(SHED, isNew)
                : Response.of(200, "text/plain", request.body());
    }

    private Response pay(Request request) {
        paid.incrementAndGet();
        return OK;
    }

    private void endless(OutputStream out) throws IOException {
        started.release();
        for (var kibibyte = new byte[1024]; ; madeKibibytes.incrementAndGet()) out.write(kibibyte);
    }

    private Response spin(Request request) {
        order.add(Token.of("good").equals(request.token()) ? "good" : "greedy");
        for (long start = System.nanoTime(); System.nanoTime() - start < 2_000_000; ) Thread.onSpinWait();
        return OK;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBacklogHasOnlyItsOwnPartysWritesRefusedBeforeTheirBodiesCome(boolean isChunked) throws Exception {
        String chunked =
                head("POST /WRITE/WHAT", "greedy", 0).replace("Content-Length: 0", "Transfer-Encoding: chunked");
        Wire first = backlogOf(
                isChunked
                        ? chunked.replace("WHAT", "wait") + "%x\r\n%s\r\n0\r\n\r\n".formatted(LARGE, "x".repeat(LARGE))
                        : request("POST /WRITE/wait", "greedy", LARGE));

        Wire refused = connect();
        Answer answer = refused.call(isChunked ? chunked.replace("WHAT", "pay") : head("POST /WRITE/pay", "greedy", 3));
        assertTrue(answer.status() == 429 && answer.body().contains("did nothing"), answer.toString());
        refused.send(isChunked ? "3\r\nxxx\r\n0\r\n\r\n" : "xxx");
        assertEquals(429, status("POST /WRITE_IN_TURN/pay", "greedy"));
        assertEquals(0, paid.get());

        assertEquals(200, status("POST /WRITE/pay", "good"));
        assertEquals(
                "true",
                connect()
                        .call(request("POST /WRITE_OR_REPLY/sort", "greedy", 1))
                        .body());
        assertEquals(
                "false",
                connect().call(request("POST /WRITE_OR_REPLY/sort", "good", 1)).body());
        assertEquals(200, status("POST /READ/pay", "greedy"));
        assertEquals(200, status("POST /WRITE_IN_OUTAGE/pay", "greedy"));
        assertEquals(200, status("GET /health", "nobody"));

        gate.complete(OK);
        assertEquals(200, first.answer().status());
        assertEquals(200, refused.call(request("POST /WRITE/pay", "greedy", 1)).status());
    }

    @ParameterizedTest
    @ValueSource(strings = {"WRITE_IN_TURN", "WRITE_OR_REPLY", "WRITE_IN_OUTAGE"})
    void writesThatWaitForAnotherReasonKeepNoneOut(String work) throws Exception {
        backlogOf(request("POST /" + work + "/wait", "greedy", LARGE));

        assertEquals(200, status("POST /WRITE/pay", "greedy"));
    }

    @Test
    void aFileThatTakesAllTheCoresHasAnotherPartysFileRefusedAndNotItsPayment() throws Exception {
        Wire first = connect();
        first.send(request("POST /WRITE/file", "greedy", 1 << 20));
        started.acquire();

        assertEquals(
                429, connect().call(head("POST /WRITE/file", "good", 1 << 20)).status());
        assertEquals(200, status("POST /WRITE/pay", "good"));

        gate.complete(OK);
        assertEquals(200, first.answer().status());
        assertEquals(
                200,
                connect().call(request("POST /WRITE/file", "good", 1 << 20)).status());
    }

    @Test
    void anOperatingCallPassesThoughItsPartysMemoryAndConnectionsAreFull() throws Exception {
        connect().send(request("POST /OTHER/wait", "greedy", 8 << 20));
        started.acquire();
        assertEquals(429, status("POST /OTHER/pay", "greedy"));
        assertEquals(200, status("POST /OPERATING/pay", "greedy"));

        for (String said = ""; !said.contains("connections fill"); )
            said = connect().call(request("POST /OTHER/pay", "greedy", 0)).body();
        assertEquals(200, status("POST /OPERATING/pay", "greedy"));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aCallerThatHungUpWhileItsRequestWaitedGetsNoWork() throws Exception {
        var starved = new CompletableFuture<Void>();
        threads.next().execute(starved::join);
        Wire gone = connect();
        Wire patient = connect();
        gone.send(request("POST /WRITE/pay", "good", 1));
        patient.send(request("POST /WRITE/pay", "good", 1));
        Thread.sleep(500);
        gone.closeOwnSide();
        starved.complete(null);

        assertEquals(429, gone.answer().status());
        assertEquals(200, patient.answer().status());
        assertEquals(1, paid.get());
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void littleIsMadeOfAnAnswerThatNobodyReads() throws Exception {
        connect().send(request("POST /READ/page", "greedy", 0));
        started.acquire();
        for (int seen = -1; seen != madeKibibytes.get(); Thread.sleep(300)) seen = madeKibibytes.get();

        assertTrue(madeKibibytes.get() < 1024, madeKibibytes + " KiB were made");
    }

    @Test
    void readsThatFillTheirMemoryLeaveTheWritesTheirs() throws Exception {
        connect().send(request("POST /READ/heavy", "greedy", 7 << 10));
        started.acquire();

        assertEquals(429, status("POST /READ/heavy", "greedy"));
        assertEquals(
                200,
                connect().call(request("POST /WRITE/pay", "greedy", 8 << 20)).status());
    }

    @Test
    void readsThatFillTheirConnectionsLeaveTheWritesTheirs() throws Exception {
        int reading = 0;
        while (status("POST /READ/pay", "greedy") == 200) reading++;

        assertEquals(150, reading);
        for (int i = 0; i < 100; i++) assertEquals(200, status("POST /WRITE/pay", "greedy"));
    }

    @Test
    void aStormOfReadsGetsAQuarterOfTheThreadAndAnotherPartysReadPassesIt() throws Exception {
        long start = System.nanoTime();
        var storm = new ArrayList<Wire>();
        while (storm.size() < 100) storm.add(connect());
        for (Wire wire : storm) wire.send(request("POST /READ/busy", "greedy", 0));
        assertEquals(200, status("POST /READ/busy", "good"));
        for (Wire wire : storm) wire.answer();

        assertTrue(order.indexOf("good") < order.size() - 1, order.toString());
        assertTrue(System.nanoTime() - start > 7_000_000L * (order.size() - 2));
    }

    @Test
    void aStormThatLastsIsRefused() throws Exception {
        var storm = new ArrayList<Wire>();
        while (storm.size() < 40) storm.add(connect());
        for (Wire wire : storm)
            wire.send(request("POST /READ/busy", "greedy", 0).repeat(12));

        int refused = 0;
        for (Wire wire : storm) {
            for (int i = 0; i < 12; i++) refused += wire.answer().status() == 429 ? 1 : 0;
        }
        assertTrue(refused > 0);
        assertEquals(40 * 12, refused + order.size());
    }

    /// A connection's 129th request is not read until an answer has left.
    @Test
    void aWaitBehindItsOwnConnectionsCallsIsNoOverload() throws Exception {
        Wire wire = connect();
        wire.send(request("POST /WRITE_OR_REPLY/wait", "good", 0).repeat(128)
                + request("POST /WRITE_OR_REPLY/sort", "good", 0));
        started.acquire(128);
        Wire busy = connect();
        for (long start = System.nanoTime(); System.nanoTime() - start < 2 * Bounds.STALL_NANOS; )
            assertEquals(
                    "false",
                    busy.call(request("POST /WRITE_OR_REPLY/take", "good", 20_000))
                            .body());

        gate.complete(OK);
        for (int i = 0; i < 128; i++) assertEquals(200, wire.answer().status());
        assertEquals("false", wire.answer().body());
    }

    @Test
    void aRefusalIsRepeatedWithoutItsHandlerOnlyForWhatThatWouldRefuse() throws Exception {
        Wire backlog = backlogOf(request("POST /WRITE/wait", "greedy", LARGE));
        assertEquals(429, status("POST /WRITE/pay", "greedy"));
        String line = "POST /WRITE_OR_REPLY/shed";
        var shed = new Answer(429, false, "shed");
        Wire wire = connect();
        for (int length : List.of(10, 10, 1, 99, 2000, 10))
            assertEquals(shed, wire.call(request(line, "greedy", length)));
        assertEquals(1, handled.get());

        String inBody = request(line, "greedy", 3);
        wire.send(request(line, "greedy", 5) + head(line, "greedy", 5) + "reply" + request(line, "greedy", 7)
                + head(line, "greedy", inBody.length()) + inBody + request(line, "good", 3));
        for (String body : List.of("shed", "reply", "shed", inBody, "xxx"))
            assertEquals(body, wire.answer().body());

        String whole = request(line, "greedy", 12);
        for (int cut = 1; cut < whole.length(); cut += 7) {
            assertEquals(shed, wire.call(whole));
            wire.send(whole.substring(0, cut));
            assertEquals(shed, wire.call(whole.substring(cut)));
        }
        assertEquals(shed, wire.call(whole));
        assertEquals(400, wire.call(whole.replace("12", "1 2")).status());

        Wire later = connect();
        for (int i = 0; i < 3; i++) assertEquals(shed, later.call(whole));
        gate.complete(OK);
        assertEquals(200, backlog.answer().status());
        assertEquals(200, later.call(whole).status());
    }

    private Wire backlogOf(String request) throws Exception {
        Wire wire = connect();
        wire.send(request);
        started.acquire();
        Thread.sleep(Duration.ofNanos(2 * Bounds.WRITES.patienceNanos()));
        return wire;
    }

    private int status(String line, String token) throws IOException {
        return connect().call(request(line, token, 0)).status();
    }

    private Wire connect() throws IOException {
        return resources.add(new Wire(server));
    }
}
