package meridian.testkit.load.message;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.testkit.load.check.Findings;
import meridian.testkit.load.drive.HttpConnections;
import org.jspecify.annotations.Nullable;

/// One system's connections to one of its bank's gateways. Each carries one call at a time, since a pipelined call
/// would
/// wait for another's payee. All of it runs on that system's thread.
final class Link {
    private static final int DIALS_AT_ONCE = 16;

    /// @param ready how many are opened before they are needed, so that a pause sets off no handshakes
    record Size(int ready, int most) {}

    private final Entry gateway;
    private final HttpConnections connections;
    private final Size size;
    private final Findings findings;

    Link(EventLoop thread, Entry gateway, @Nullable SslContext tls, Size size, Findings findings) {
        this.gateway = gateway;
        this.size = size;
        this.findings = findings;
        connections = new HttpConnections(() -> thread, gateway, tls, size.most);
    }

    void tend() {
        connections.keepOpen(isFree() ? size.ready : size.most, DIALS_AT_ONCE);
    }

    boolean isFree() {
        return connections.hasIdle();
    }

    boolean isDown() {
        return !isFree() && connections.hasFailedToDial();
    }

    /// The listener gets null if no answer came.
    void get(String path, Consumer<@Nullable FullHttpResponse> listener) {
        send(HttpMethod.GET, path, Unpooled.EMPTY_BUFFER, listener);
    }

    void post(ByteBuf xml, Consumer<@Nullable FullHttpResponse> listener) {
        send(HttpMethod.POST, "/v1/messages?timeout_ms=10000", xml, listener);
    }

    /// How long an answer that is an error asks its caller to wait.
    static long retryAfterNanos(@Nullable FullHttpResponse error) {
        return error == null ? 0 : TimeUnit.SECONDS.toNanos(error.headers().getInt(HttpHeaderNames.RETRY_AFTER, 1));
    }

    private void send(HttpMethod method, String path, ByteBuf body, Consumer<@Nullable FullHttpResponse> listener) {
        connections.send(connections.request(method, path, HttpHeaderValues.APPLICATION_XML, body), response -> {
            try {
                listener.accept(response);
            } catch (RuntimeException e) {
                findings.add(() -> gateway + " gave " + gateway.bank() + " an answer that cannot be read: " + e);
            }
        });
    }
}
