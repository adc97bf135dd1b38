package meridian.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketException;
import java.util.Map;
import java.util.concurrent.Semaphore;
import meridian.server.http.Routes.Handler;
import meridian.transport.io.IoThreads;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// However a streamed answer ends early, its caller can tell.
class CutStreamTest {
    private final Semaphore rest = new Semaphore(0);

    @AutoClose
    private final IoThreads threads = new IoThreads("http", 1);

    @AutoClose
    private final Socket socket = new Socket();

    private final HttpServer server;

    CutStreamTest() {
        var routes = new Routes(Map.of());
        routes.get(
                "/",
                Handler.immediate(_ -> Response.stream("text/plain", out -> {
                    out.write('!');
                    out.flush();
                    rest.acquireUninterruptibly();
                    throw new StackOverflowError("made up by a test");
                })));
        server = HttpServer.onLoopback(threads, new HttpLimits(1, 0, 16, 60_000), routes);
    }

    @AfterEach
    void endTheBody() {
        rest.release();
    }

    @Test
    void aCallerOfHttp10IsResetWhenTheServerStops() throws IOException {
        InputStream in = afterTheFirstByte("HTTP/1.0");
        server.close();
        assertThrows(SocketException.class, in::read);
    }

    @Test
    void andAfterAnErrorInTheBody() throws IOException {
        InputStream in = afterTheFirstByte("HTTP/1.0");
        rest.release();
        assertThrows(SocketException.class, in::read);
    }

    @Test
    void noLastChunkFollowsAnErrorInTheBody() throws IOException {
        InputStream in = afterTheFirstByte("HTTP/1.1");
        rest.release();
        assertFalse(new String(in.readAllBytes(), UTF_8).endsWith("0\r\n\r\n"));
    }

    private InputStream afterTheFirstByte(String version) throws IOException {
        socket.connect(server.address());
        socket.setSoTimeout(30_000);
        socket.getOutputStream()
                .write(("GET / " + version + "\r\nHost: x\r\nConnection: close\r\n\r\n").getBytes(UTF_8));
        InputStream in = socket.getInputStream();
        for (int next = 0; next != '!' && next >= 0; ) next = in.read();
        return in;
    }
}
