package meridian.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.protocol.roster.Address;
import meridian.server.http.Routes.Handler;
import meridian.server.process.Resources;
import meridian.transport.FreePorts;
import meridian.transport.io.IoThreads;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/// One party, connection or caller without a token can use up only its own share, and only for a time.
@Timeout(60)
class SharesTest {
    private static final int BODY_BYTES = 1 << 20;
    private static final byte[] PAGE = new byte[16 << 20];
    private static final Duration LONG = Duration.ofMinutes(5);
    private static final Duration SHORT = Duration.ofMillis(200);

    private final Address address = FreePorts.next();
    private final AtomicInteger pagesMade = new AtomicInteger();

    @AutoClose
    private final Resources resources = new Resources();

    private void serve(long commonBytes, Duration idle, Duration patience, long openFiles) {
        var routes = new Routes(Map.of(Token.of("good"), "B01", Token.of("greedy"), "B02"));
        routes.get("/health", Handler.immediate(_ -> Response.text(200, "text/plain", "")));
        routes.add("POST", "/pay", _ -> Handler.immediate(_ -> Response.text(200, "text/plain", "")));
        routes.add("POST", "/heavy", head -> {
            head.weigh(2);
            return Handler.immediate(_ -> Response.text(200, "text/plain", ""));
        });
        routes.add("POST", "/expand", _ -> request -> {
            request.chargeFor(BODY_BYTES);
            pagesMade.incrementAndGet();
            return new CompletableFuture<>();
        });
        Handler page = Handler.immediate(_ -> {
            pagesMade.incrementAndGet();
            return Response.of(200, "text/plain", PAGE);
        });
        routes.get("/feed", Handler.costly(page));
        routes.get("/unforeseen", page);
        var limits = new HttpLimits(BODY_BYTES, commonBytes, 40, idle, patience);
        var threads = resources.add(new IoThreads("http", 1));
        resources.add(new HttpServer(threads, new HttpSettings(address, null), limits, routes, openFiles));
    }

    @Test
    void unreadCostlyAnswersAreFewHoweverManyArePipelined() throws Exception {
        serve(1L << 30, LONG, SHORT, Long.MAX_VALUE);
        for (int i = 0; i < Party.COSTLY_AT_ONCE; i++)
            send(head("GET /feed", "greedy", 0).repeat(128));
        await(() -> pagesMade.get() == Party.COSTLY_AT_ONCE);

        assertEquals(429, status(send(head("GET /feed", "greedy", 0))));
        assertEquals(Party.COSTLY_AT_ONCE, pagesMade.get());
        assertEquals(200, status(send(head("GET /feed", "good", 0))));
        assertEquals(200, pay("greedy", 100));
    }

    @Test
    void unreadAnswersAreChargedToTheirPartyUntilItsTimeRunsOut() throws Exception {
        serve(BODY_BYTES, Duration.ofSeconds(3), SHORT, Long.MAX_VALUE);
        assertEquals(200, status(send(head("GET /unforeseen", "greedy", 0).repeat(128))));

        assertEquals(429, pay("greedy", 100));
        assertEquals(1, pagesMade.get());
        assertEquals(200, pay("good", BODY_BYTES));
        await(() -> pay("greedy", 100) == 200);
    }

    @Test
    void whatASmallRequestExpandsToIsChargedWhileItWaits() throws Exception {
        serve(0, LONG, LONG, Long.MAX_VALUE);
        send(head("POST /expand", "greedy", 0));
        await(() -> pagesMade.get() == 1);

        assertEquals(429, pay("greedy", 100));
        assertEquals(200, pay("good", BODY_BYTES));
    }

    @Test
    void aRequestThatCouldNeverFitItsShareIsTooLargeAndNotToBeSentAgain() throws Exception {
        serve(BODY_BYTES, LONG, LONG, Long.MAX_VALUE);
        int most = BODY_BYTES - Exchange.OVERHEAD_BYTES / 2;

        assertEquals(413, status(send(head("POST /heavy", "good", most + 1))));
        assertEquals(200, status(send(head("POST /heavy", "good", most) + "x".repeat(most))));
    }

    @Test
    void stalledUploadsFillOnlyTheirOwnPartysShare() throws Exception {
        serve(BODY_BYTES, LONG, LONG, Long.MAX_VALUE);
        for (int i = 0; i < 16; i++) send(head("POST /pay", "greedy", BODY_BYTES) + "x".repeat(BODY_BYTES - 5));

        await(() -> pay("greedy", BODY_BYTES) == 429);
        assertEquals(200, pay("good", BODY_BYTES));
    }

    @Test
    void aStalledUploadIsEndedWithItsReasonAndFreesItsBytes() throws Exception {
        serve(0, LONG, Duration.ofSeconds(1), Long.MAX_VALUE);
        assertEquals(408, status(send(head("POST /pay", "greedy", BODY_BYTES) + "x".repeat(BODY_BYTES - 5))));
        assertEquals(200, pay("greedy", BODY_BYTES));
    }

    @Test
    void aTrickleKeepsNeitherAHeadNorABodyAlive() throws Exception {
        serve(0, LONG, SHORT, Long.MAX_VALUE);
        for (String start : new String[] {
            "GET /health HTTP/1.1\r\nX: ", head("POST /pay", "greedy", 9999), head("POST /nothing", "", 9999)
        }) {
            Socket slow = send(start);
            assertThrows(IOException.class, () -> {
                while (true) {
                    slow.getOutputStream().write('x');
                    Thread.sleep(20);
                }
            });
        }
    }

    @Test
    void anIdleConnectionIsClosed() throws Exception {
        serve(0, SHORT, SHORT, Long.MAX_VALUE);
        assertEquals(-1, send("").getInputStream().read());
    }

    @Test
    void idleStrangersStayWithinTheOpenFilesAndDriveOutNeitherOldNorNewCallers() throws Exception {
        serve(0, LONG, LONG, 100);
        Socket old = send("P");
        var strangers = new Socket[100];
        for (int i = 0; i < strangers.length; i++) strangers[i] = send("G");

        for (int i = 25; i < 75; i++)
            assertEquals(-1, strangers[i].getInputStream().read());
        assertEquals(200, status(send(head("GET /health", "", 0))));
        assertEquals(200, pay("good", 100));
        old.getOutputStream().write(head("OST /pay", "good", 0).getBytes(UTF_8));
        assertEquals(200, status(old));
    }

    @Test
    void aFloodFromOneAddressDoesNotDriveOutANewcomerThatHasYetToShowItsToken() throws Exception {
        serve(0, LONG, LONG, 100);
        InetAddress elsewhere = InetAddress.ofLiteral("127.0.0.2");
        var strangers = new ArrayList<Socket>();
        while (strangers.size() < 30) strangers.add(sendFrom(elsewhere, "G"));
        Socket newcomer = send("P");
        while (strangers.size() < 100) strangers.add(sendFrom(elsewhere, "G"));

        for (Socket turnedOut : strangers.subList(25, 75))
            assertEquals(-1, turnedOut.getInputStream().read());
        newcomer.getOutputStream().write(head("OST /pay", "good", 0).getBytes(UTF_8));
        assertEquals(200, status(newcomer));
    }

    @Test
    void aPartyThatLeaksConnectionsLeavesTheOthersTheirs() throws Exception {
        serve(0, LONG, LONG, Long.MAX_VALUE);
        int leaked = 0;
        while (status(send(head("GET /health", "greedy", 0))) == 200) leaked++;

        assertEquals(30, leaked);
        for (int i = 0; i < 10; i++) assertEquals(200, status(send(head("GET /health", "good", 0))));
    }

    @Test
    void aPartysUploadsArePaced() throws Exception {
        serve(BODY_BYTES, LONG, LONG, Long.MAX_VALUE);
        long start = System.nanoTime();
        for (int i = 0; i < 32; i++) assertEquals(200, pay("greedy", BODY_BYTES));
        assertTrue(System.nanoTime() - start > Duration.ofMillis(500).toNanos());
    }

    @Test
    void aConnectionWithoutATokenIsPaced() throws Exception {
        serve(0, LONG, LONG, Long.MAX_VALUE);
        long start = System.nanoTime();
        Socket hasty = send(head("GET /health", "", 0).repeat(76));
        hasty.shutdownOutput();

        assertEquals(77, new String(hasty.getInputStream().readAllBytes(), UTF_8).split("200 OK", -1).length);
        assertTrue(System.nanoTime() - start > Duration.ofMillis(400).toNanos());
    }

    private static String head(String line, String token, int bodyBytes) {
        return "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(line, token, bodyBytes);
    }

    private Socket send(String text) throws IOException {
        return sendFrom(InetAddress.getLoopbackAddress(), text);
    }

    private Socket sendFrom(InetAddress source, String text) throws IOException {
        Socket socket = resources.add(new Socket());
        socket.bind(new InetSocketAddress(source, 0));
        socket.setReceiveBufferSize(4096);
        socket.setSoTimeout(30_000);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), address.port()));
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    private int pay(String token, int bytes) throws IOException {
        try (Socket socket = send(head("POST /pay", token, bytes) + "x".repeat(bytes))) {
            return status(socket);
        }
    }

    private static int status(Socket socket) throws IOException {
        return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9));
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) Thread.sleep(20);
    }
}
