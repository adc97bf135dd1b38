package meridian.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// What is kept of a request's line and headers. Requests that say the same [share one][KnownHead].
///
/// @param bytes about the memory that reading it took
record Head(
        String method,
        String path,
        Map<String, List<String>> query,
        Map<String, String> headers,
        @Nullable Token token,
        int bytes) {
    private static final String BEARER = "Bearer ";
    private static final Pattern ORIGIN = Pattern.compile("(?i)^https?://[^/?]*/?");
    private static final Pattern COMPRESSED = Pattern.compile("(?i)gzip|deflate|compress|br|zstd");

    private static final int BYTES_OF_A_HEADER = 128;

    /// The line itself, and its decoded path and parameters.
    private static final int COPIES_OF_A_URL = 4;
    /// The collector would have to copy all the others for each request that waits, and every party pays for that.
    private static final List<String> KEPT_HEADERS = List.of("content-type", "host", "origin");

    static Head of(HttpRequest head) {
        Map<String, String> headers = HashMap.newHashMap(KEPT_HEADERS.size());
        for (String name : KEPT_HEADERS) headers.put(name, head.headers().get(name));
        Token token = tokenIn(head.headers().get(HttpHeaderNames.AUTHORIZATION));
        try {
            var uri = new QueryStringDecoder(withoutOrigin(head.uri()));
            return new Head(head.method().name(), uri.path(), uri.parameters(), headers, token, bytesOf(head));
        } catch (IllegalArgumentException e) {
            throw malformed("the URL has a broken percent escape");
        }
    }

    /// Refuses a head that two readers, such as a proxy and this server, could take differently.
    static void checkFraming(HttpRequest head) {
        HttpHeaders headers = head.headers();
        int hosts = headers.getAll(HttpHeaderNames.HOST).size();
        if (hosts > 1 || (hosts == 0 && !head.protocolVersion().equals(HttpVersion.HTTP_1_0))) {
            throw malformed("a request must have one Host header");
        }
        if (headers.getAll(HttpHeaderNames.AUTHORIZATION).size() > 1) throw malformed("there are two tokens");
        if (head.uri().indexOf('#') >= 0) throw malformed("the URL has a fragment");
        for (String coding : headers.getAll(HttpHeaderNames.TRANSFER_ENCODING)) {
            if (!coding.equalsIgnoreCase("chunked")) throw malformed("the only transfer coding is chunked");
        }
        String coding = headers.get(HttpHeaderNames.CONTENT_ENCODING);
        if (coding != null && COMPRESSED.matcher(coding).find()) {
            throw new HttpError(415, "unsupported_encoding", "send the body without compression");
        }
    }

    private static String withoutOrigin(String target) {
        return target.startsWith("/") ? target : ORIGIN.matcher(target).replaceFirst("/");
    }

    private static @Nullable Token tokenIn(@Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) return null;
        return Token.of(authorization.substring(BEARER.length()).strip());
    }

    private static int bytesOf(HttpRequest head) {
        int bytes = COPIES_OF_A_URL * head.uri().length();
        for (var all = head.headers().iteratorCharSequence(); all.hasNext(); ) {
            var header = all.next();
            bytes += BYTES_OF_A_HEADER
                    + header.getKey().length()
                    + header.getValue().length();
        }
        return bytes;
    }

    private static HttpError malformed(String message) {
        return new HttpError(400, "malformed_request", message);
    }
}
