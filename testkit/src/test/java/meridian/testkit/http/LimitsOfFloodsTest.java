package meridian.testkit.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import meridian.protocol.roster.Address;
import meridian.server.http.HttpLimits;
import meridian.server.http.HttpServer;
import meridian.server.http.HttpSettings;
import meridian.server.http.Response;
import meridian.server.http.Routes;
import meridian.server.http.Routes.Handler;
import meridian.server.http.Token;
import meridian.testkit.TestPorts;
import meridian.transport.io.IoThreads;
import org.junit.jupiter.api.Test;

/// What holds beside a flood of connections that show no token: see docs/limits.md.
class LimitsOfFloodsTest {
    /// For connections that have shown no token, at the least.
    private static final int SEATS = 256;

    private static final String REST =
            "OST /pay HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer good\r\nContent-Length: 0\r\n\r\n";
    private static final String OK = "HTTP/1.1 200 OK";

    private final int port = TestPorts.freeBase();
    private final List<Socket> sockets = new ArrayList<>();

    /// All have sent the same byte from the same address, so the server cannot tell whom to keep.
    @Test
    void aFloodFromOneAddressDrivesOutOnlyThoseOfItsTimeThatHaveShownNoToken() throws IOException {
        var routes = new Routes(Map.of(Token.of("good"), "B01"));
        routes.add("POST", "/pay", _ -> Handler.immediate(_ -> Response.text(200, "text/plain", "")));
        var limits = new HttpLimits(1024, 0, 1024, Duration.ofMinutes(5), Duration.ofMinutes(5));
        var settings = new HttpSettings(new Address("127.0.0.1", port), null);
        try (var threads = new IoThreads("http", 1);
                var _ = new HttpServer(threads, settings, limits, routes)) {
            while (sockets.size() < SEATS) begin();
            Socket known = sockets.getLast();
            assertEquals(OK, answerTo(REST, known));
            while (sockets.size() < 3 * SEATS) begin();
            // One that came later has had to go.
            answerTo("", sockets.get(SEATS + SEATS / 2));

            assertEquals("", answerTo(REST, sockets.get(SEATS)));
            assertEquals(OK, answerTo(REST, sockets.getFirst()));
            assertEquals(OK, answerTo("P" + REST, known));
        } finally {
            for (Socket socket : sockets) socket.close();
        }
    }

    private void begin() throws IOException {
        var socket = new Socket(InetAddress.getLoopbackAddress(), port);
        sockets.add(socket);
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write('P');
    }

    private static String answerTo(String text, Socket socket) throws IOException {
        try {
            socket.getOutputStream().write(text.getBytes(UTF_8));
            var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            List<String> head = in.lines().takeWhile(line -> !line.isEmpty()).toList();
            return head.isEmpty() ? "" : head.getFirst();
        } catch (UncheckedIOException e) {
            if (!(e.getCause() instanceof SocketException)) throw e;
            return "";
        } catch (SocketException _) {
            return "";
        }
    }
}
