package meridian.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import meridian.protocol.roster.Address;
import meridian.server.http.Routes.Handler;
import meridian.transport.FreePorts;
import meridian.transport.io.IoThreads;
import meridian.transport.process.StartupException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpServerTest {
    private static final HttpLimits LIMITS = new HttpLimits(1000, 1500, 16, 60_000);
    private static final String HEADERS = "Host: x\r\nAuthorization: Bearer secret\r\n";
    private static final String LAST = HEADERS + "Connection: close\r\n\r\n";

    private final Address address = FreePorts.next();
    private final CompletableFuture<Response> slow = new CompletableFuture<>();
    private final CompletableFuture<Void> slowStarted = new CompletableFuture<>();

    @AutoClose
    private final IoThreads threads = new IoThreads("http", 1);

    @AutoClose
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    HttpServerTest() {
        var routes = new Routes(Map.of(Token.of("secret"), "bank"));
        routes.add("POST", "/echo", _ -> Handler.immediate(request -> Response.of(200, "text/plain", request.body())));
        routes.add("POST", "/slow", _ -> _ -> {
            slowStarted.complete(null);
            return slow;
        });
        routes.add("POST", "/within/{seconds}", head -> {
            var timeout = Duration.ofSeconds(Long.parseLong(head.pathParameter("seconds")));
            head.limitTime(new Request.TimeLimit(timeout, () -> null));
            return Handler.immediate(_ -> Response.text(200, "text/plain", "done"));
        });
        routes.get("/release/{word}", Handler.immediate(request -> {
            threads.next().execute(() -> slow.complete(Response.text(200, "text/plain", "first")));
            return Response.text(200, "text/plain", request.pathParameter("word"));
        }));
        routes.add(
                "GET",
                "/stream",
                _ -> Handler.immediate(request -> Response.stream("text/plain", out -> {
                    out.write(new byte[3_000_000]);
                    if (request.queryFlag("fail")) throw new IOException("the source failed");
                })));
        var _ = new HttpServer(threads, new HttpSettings(address, null), LIMITS, routes);
    }

    private HttpRequest.Builder to(String path) {
        return HttpRequest.newBuilder(URI.create("http://" + address + path)).header("Authorization", "Bearer secret");
    }

    private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
        return client.send(request.build(), BodyHandlers.ofString());
    }

    private Socket connect() throws IOException {
        var socket = new Socket(InetAddress.getLoopbackAddress(), address.port());
        socket.setSoTimeout(30_000);
        return socket;
    }

    private String exchange(String requests) throws IOException {
        try (var socket = connect()) {
            socket.getOutputStream().write(requests.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @Test
    void aCallerThatHasClosedItsSideGetsAnswersThatAreLargerThanTheBuffers() throws Exception {
        try (var socket = connect()) {
            String large = "GET /stream HTTP/1.1\r\n" + HEADERS + "\r\n";
            socket.getOutputStream()
                    .write(("POST /slow HTTP/1.1\r\n" + HEADERS + "\r\n" + large.repeat(2)).getBytes(UTF_8));
            socket.shutdownOutput();
            slowStarted.join();
            // The server sees the end of the input, and then fills the buffers.
            Thread.sleep(300);
            slow.complete(Response.text(200, "text/plain", "first"));
            Thread.sleep(300);

            assertTrue(socket.getInputStream().transferTo(OutputStream.nullOutputStream()) > 2 * 3_000_000);
        }
    }

    @Test
    void pipelinedAnswersKeepTheOrderOfTheirRequests() throws Exception {
        String answers = exchange("POST /slow HTTP/1.1\r\n" + HEADERS + "\r\nGET /release/second HTTP/1.1\r\n" + LAST);
        assertTrue(answers.contains("first") && answers.indexOf("first") < answers.indexOf("second"), answers);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void noWorkIsDoneForACallWhoseTimeRanOutBeforeItsConnectionWasAccepted() throws Exception {
        var starved = new CompletableFuture<Void>();
        threads.next().execute(starved::join);
        try (var late = connect();
                var patient = connect()) {
            late.getOutputStream().write(("POST /within/1 HTTP/1.1\r\n" + LAST).getBytes(UTF_8));
            patient.getOutputStream().write(("POST /within/600 HTTP/1.1\r\n" + LAST).getBytes(UTF_8));
            Thread.sleep(1200);
            starved.complete(null);

            String refusal = new String(late.getInputStream().readAllBytes(), UTF_8);
            assertTrue(refusal.startsWith("HTTP/1.1 429") && refusal.contains("did nothing"), refusal);
            assertTrue(new String(patient.getInputStream().readAllBytes(), UTF_8).endsWith("done"));
        } finally {
            starved.complete(null);
        }
    }

    @Test
    void anOversizedBodyGetsItsReasonWhetherOrNotItsLengthIsDeclared() throws Exception {
        var body = new byte[5_000_000];
        var declared = send(to("/echo").POST(BodyPublishers.ofByteArray(body)));
        var chunked = send(to("/echo").POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body))));
        assertEquals(413, declared.statusCode());
        assertTrue(chunked.body().contains("request_too_large"));
        assertEquals(
                "fits",
                send(to("/echo").expectContinue(true).POST(BodyPublishers.ofString("fits")))
                        .body());
    }

    @Test
    void bodiesInFlightAreBoundedTogether() throws Exception {
        var body = BodyPublishers.ofByteArray(new byte[1000]);
        var held = client.sendAsync(to("/slow").POST(body).build(), BodyHandlers.ofString());
        slowStarted.join();
        assertEquals(429, send(to("/echo").POST(body)).statusCode());

        send(to("/release/now"));
        held.join();
        assertEquals(200, send(to("/echo").POST(body)).statusCode());
    }

    @Test
    void aStreamThatFailsCannotBeTakenForAWholeOne() throws Exception {
        assertEquals(3_000_000, send(to("/stream")).body().length());
        assertThrows(IOException.class, () -> send(to("/stream?fail=true")));
    }

    @Test
    void whatIsNotServedGetsANamedRefusal() throws Exception {
        assertEquals(404, send(to("/nothing")).statusCode());
        assertEquals(405, send(to("/echo")).statusCode());
        assertTrue(exchange("GET /%zz HTTP/1.1\r\n" + LAST).contains("malformed_request"));
        assertTrue(exchange("nonsense\r\n\r\n").contains("malformed_request"));
    }

    @Test
    void nothingBehindTheLastRequestIsActedOn() throws Exception {
        String behind = "POST /slow HTTP/1.1\r\n" + HEADERS + "\r\n";
        for (String last : List.of(
                "GET /stream HTTP/1.1\r\n" + LAST,
                "GET /nothing HTTP/1.1\r\n" + LAST,
                "GET /nothing HTTP/1.0\r\n\r\n")) {
            assertTrue(exchange(last + behind).contains("connection: close"));
        }
        assertFalse(slowStarted.isDone());
    }

    @Test
    void aCallerThatClosesItsSideStillGetsEveryAnswer() throws Exception {
        try (var socket = connect()) {
            String waiting = ("GET /nothing HTTP/1.1\r\n" + HEADERS + "\r\n").repeat(3);
            socket.getOutputStream().write(("POST /slow HTTP/1.1\r\n" + HEADERS + "\r\n" + waiting).getBytes(UTF_8));
            socket.shutdownOutput();
            slowStarted.join();
            send(to("/release/now"));
            String answers = new String(socket.getInputStream().readAllBytes(), UTF_8);
            assertTrue(answers.matches("(?s).*first(.*no_such_path){3}.*"), answers);
        }
    }

    @Test
    void aCallerOfHttp10GetsNoChunksAndCannotTakeAPartForTheWhole() throws Exception {
        String answer = exchange("GET /stream HTTP/1.0\r\nConnection: keep-alive\r\n\r\n");
        assertEquals(3_000_000, answer.length() - answer.indexOf("\r\n\r\n") - 4);
        assertFalse(answer.contains("transfer-encoding"));
        assertThrows(SocketException.class, () -> exchange("GET /stream?fail=true HTTP/1.0\r\n\r\n"));
    }

    @Test
    void keepAliveIsConfirmedToACallerOfHttp10() throws Exception {
        String answers =
                exchange("GET /release/a HTTP/1.0\r\nConnection: keep-alive\r\n\r\nGET /release/b HTTP/1.0\r\n\r\n");
        assertTrue(answers.matches("(?s).*connection: keep-alive.*connection: close.*"), answers);
    }

    @Test
    void headGetsTheHeadersOfGetAndNoBody() throws Exception {
        String answers = exchange("HEAD /stream HTTP/1.1\r\n" + HEADERS + "\r\nHEAD /release/word HTTP/1.1\r\n" + LAST);
        assertTrue(answers.matches("(HTTP/1.1 200 OK\r\n([^\r]+\r\n)+\r\n){2}"), answers);
        assertTrue(answers.contains("content-length: 4"), answers);
    }

    @Test
    void answersHaveADateAndA405SaysWhatIsAllowed() throws Exception {
        var headers = send(to("/stream").DELETE()).headers();
        assertEquals("GET, HEAD", headers.firstValue("allow").orElseThrow());
        assertTrue(headers.firstValue("date").orElseThrow().endsWith(" GMT"));
    }

    @Test
    void anAbsoluteUrlIsServed() throws Exception {
        assertTrue(exchange("GET http://x:1/release/word HTTP/1.1\r\n" + LAST).endsWith("word"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "Host: a\r\nHost: b\r\n",
                HEADERS + "Authorization: Bearer other\r\n",
                HEADERS + "Transfer-Encoding: gzip, chunked\r\n",
                HEADERS + "Content-Length: 1\r\nContent-Length: 2\r\n"
            })
    void aHeadThatCouldBeReadInTwoWaysIsRefused(String headers) throws Exception {
        assertTrue(exchange("POST /slow HTTP/1.1\r\n" + headers + "\r\n").startsWith("HTTP/1.1 400"));
        assertFalse(slowStarted.isDone());
    }

    @Test
    void aPipelinedRequestIsToldToContinueOnceTheEarlierAnswerIsOut() throws Exception {
        try (var socket = connect()) {
            String second = "POST /echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1\r\n" + LAST;
            socket.getOutputStream().write(("POST /slow HTTP/1.1\r\n" + HEADERS + "\r\n" + second).getBytes(UTF_8));
            slowStarted.join();
            send(to("/release/now"));
            var lines = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).lines();
            assertTrue(lines.anyMatch("firstHTTP/1.1 100 Continue"::equals));
        }
    }

    @Test
    void whatARouteWouldIgnoreIsRefused() throws Exception {
        assertTrue(send(to("/release/word?loud=true")).body().contains("bad_parameter"));
        assertTrue(send(to("/release/word").method("GET", BodyPublishers.ofString("{\"min_height\": 9}")))
                .body()
                .contains("unexpected_body"));
    }

    @Test
    void plainHttpIsRefusedOffLoopback() {
        var everywhere = new HttpSettings(new Address("0.0.0.0", address.port()), null);
        var refusal = assertThrows(
                StartupException.class, () -> new HttpServer(threads, everywhere, LIMITS, new Routes(Map.of())));
        assertEquals("tls_required", refusal.code());
    }
}
