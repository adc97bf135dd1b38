package meridian.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// An answer to a request.
public record Response(int status, String contentType, Map<String, String> headers, Body body) {
    public static final String JSON = "application/json";
    public static final String CSV = "text/csv; charset=utf-8";

    private static final JsonMapper MAPPER = JsonMapper.shared();

    /// Where a thread makes its JSON, unless that is longer. It is null while it is in use.
    private static final ThreadLocal<@Nullable ByteArrayOutputStream> SCRATCH = new ThreadLocal<>();

    private static final int KEPT_BYTES = 64 << 10;

    /// What follows the headers.
    public sealed interface Body permits Bytes, Stream {}

    /// A body that is already in memory.
    public record Bytes(byte[] content) implements Body {}

    /// A body of any length. It is written on a thread of its own, which may block, and which `out` holds back to
    /// the caller's pace. If it throws, the connection is cut before the last chunk, so that the caller cannot
    /// take a part for the whole.
    @FunctionalInterface
    public non-sealed interface Stream extends Body {
        void writeTo(OutputStream out) throws IOException;
    }

    public static Response of(int status, String contentType, byte[] content) {
        return new Response(status, contentType, Map.of(), new Bytes(content));
    }

    public static Response text(int status, String contentType, String content) {
        return of(status, contentType, content.getBytes(UTF_8));
    }

    /// Runs `writer` now, on the calling thread.
    public static Response json(int status, Consumer<JsonGenerator> writer) {
        return json(status, 0, writer);
    }

    /// The same for a body of about this size.
    public static Response json(int status, int expectedBytes, Consumer<JsonGenerator> writer) {
        ByteArrayOutputStream content = expectedBytes > KEPT_BYTES ? null : SCRATCH.get();
        if (content == null) content = new ByteArrayOutputStream(expectedBytes);
        else SCRATCH.set(null);
        writeJson(content, writer);
        Response response = of(status, JSON, content.toByteArray());
        if (Math.max(expectedBytes, content.size()) <= KEPT_BYTES) {
            content.reset();
            SCRATCH.set(content);
        }
        return response;
    }

    public static Response json(int status, JsonNode value) {
        return of(status, JSON, MAPPER.writeValueAsBytes(value));
    }

    /// A file that is packaged beside `owner`.
    public static Response resource(Class<?> owner, String name, String contentType) {
        try (InputStream content = Objects.requireNonNull(owner.getResourceAsStream(name), name)) {
            return of(200, contentType, content.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static Response stream(String contentType, Stream body) {
        return new Response(200, contentType, Map.of(), body);
    }

    /// A [Stream] in a format that does not show its own end, such as CSV, calls this first. HTTP/1.0 has no
    /// chunks, and a relay of TCP can hide a reset, so such a caller needs a length. Only for that one is `trial`
    /// run, which must write as many bytes as will follow.
    public static void measure(OutputStream out, Stream trial) throws IOException {
        if (out instanceof ChunkedOutput body) body.measure(trial);
    }

    /// Runs `writer` later, as a [Stream].
    public static Response jsonStream(Consumer<JsonGenerator> writer) {
        return stream(JSON, out -> writeJson(out, writer));
    }

    /// A [Stream] that takes no more cores than `thread` has. Each step runs there and must not block, and the next
    /// waits for the caller without holding it.
    public static Response jsonInSteps(Executor thread, List<Consumer<JsonGenerator>> steps) {
        return stream(JSON, out -> {
            var made = new ByteArrayOutputStream();
            try (JsonGenerator json = MAPPER.createGenerator(made)) {
                for (Consumer<JsonGenerator> step : steps) {
                    CompletableFuture.runAsync(() -> step.accept(json), thread).join();
                    json.flush();
                    made.writeTo(out);
                    made.reset();
                }
            }
        });
    }

    /// A copy with one more header.
    ///
    /// @throws IllegalArgumentException if these could end the header, or begin another
    public Response withHeader(String name, String value) {
        if (HttpHeaderValidationUtil.validateToken(name) >= 0
                || HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0)
            throw new IllegalArgumentException("not a header: " + name);
        var all = new HashMap<>(headers);
        all.put(name, value);
        return new Response(status, contentType, all, body);
    }

    private static void writeJson(OutputStream out, Consumer<JsonGenerator> writer) {
        JsonGenerator json = MAPPER.createGenerator(out);
        writer.accept(json);
        json.close(); // Not on failure: closing would complete the open arrays and objects.
    }
}
