package meridian.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpResponseStatus;
import meridian.server.http.ResponseWriter.Manner;

/// The status line and headers of a response, as bytes. Netty's encoder would make a table of them for each answer, and
/// send them in a buffer apart from the body's.
final class ResponseHead {
    /// In place of a length.
    static final long CHUNKED = -1;

    /// Likewise, where no body follows or the connection's end marks that body's.
    static final long UNTOLD = -2;

    private ResponseHead() {}

    static byte[] of(Response response, Manner manner, long length) {
        var head = new StringBuilder(224)
                .append("HTTP/1.1 ")
                .append(response.status())
                .append(' ')
                .append(HttpResponseStatus.valueOf(response.status()).reasonPhrase());
        if (length >= 0) head.append("\r\ncontent-length: ").append(length);
        else if (length == CHUNKED) head.append("\r\ntransfer-encoding: chunked");
        head.append("\r\ndate: ")
                .append(HttpDate.now())
                .append("\r\ncontent-type: ")
                .append(response.contentType())
                .append("\r\ncache-control: no-store\r\nx-content-type-options: nosniff");
        if (!response.headers().isEmpty()) {
            response.headers()
                    .forEach((name, value) ->
                            head.append("\r\n").append(name).append(": ").append(value));
        }
        if (!manner.keepAlive()) head.append("\r\nconnection: close");
        else if (manner.isOld()) head.append("\r\nconnection: keep-alive");
        return head.append("\r\n\r\n").toString().getBytes(ISO_8859_1);
    }
}
