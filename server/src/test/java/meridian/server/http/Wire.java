package meridian.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// One connection to a test's server, byte by byte.
final class Wire implements AutoCloseable {
    private static final Pattern LENGTH = Pattern.compile("content-length: ([0-9]+)");

    record Answer(int status, boolean isLast, String body) {}

    private final Socket socket = new Socket();

    Wire(HttpServer server) throws IOException {
        socket.connect(server.address());
        socket.setSoTimeout(30_000);
    }

    static String head(String line, String token, int bodyBytes) {
        return "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(line, token, bodyBytes);
    }

    static String request(String line, String token, int bodyBytes) {
        return head(line, token, bodyBytes) + "x".repeat(bodyBytes);
    }

    void send(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(UTF_8));
    }

    Answer call(String text) throws IOException {
        send(text);
        return answer();
    }

    Answer answer() throws IOException {
        var bytes = new ByteArrayOutputStream();
        while (!bytes.toString(UTF_8).endsWith("\r\n\r\n")) {
            int next = socket.getInputStream().read();
            if (next < 0) throw new EOFException("the connection ended without an answer");
            bytes.write(next);
        }
        String head = bytes.toString(UTF_8);
        Matcher length = LENGTH.matcher(head);
        byte[] body = socket.getInputStream().readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
        return new Answer(
                Integer.parseInt(head.substring(9, 12)), head.contains("connection: close"), new String(body, UTF_8));
    }

    boolean ends() throws IOException {
        return socket.getInputStream().read() < 0;
    }

    void closeOwnSide() throws IOException {
        socket.shutdownOutput();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
