package meridian.server.http;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.DuplexChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import meridian.server.http.Request.TimeLimit;
import org.jspecify.annotations.Nullable;

/// Keeps a server that is short of CPU from working for callers that have given up.
///
/// They leave their requests behind, and send them again on new connections. If those requests were worked on, the
/// queue would stay longer than any caller waits, and nobody would be served again.
///
/// A caller that has hung up looks like one that has only closed its side, until something is written. So both are
/// answered, and they are refused only if the request has also had to wait.
final class Departure {
    /// A call with a shorter timeout asks for an answer at once, but does not expect it sooner than this.
    private static final long LEAST_PATIENCE_MILLIS = 1000;

    private static final long WAIT_MILLIS = 250;

    /// Linux's number for a connection that is open in both directions.
    private static final int ESTABLISHED = 1;

    private Departure() {}

    /// Call it for a connection's first request, which has waited in the kernel. Only Linux tells how long.
    ///
    /// @throws HttpError if its caller has left, or it has lain unread for longer than its caller would wait
    static void requireFresh(Channel channel, @Nullable TimeLimit limit) {
        if (limit == null || !(channel instanceof EpollSocketChannel socket)) return;
        EpollTcpInfo info = socket.tcpInfo();
        if (info.lastDataRecv()
                > Math.max(LEAST_PATIENCE_MILLIS, limit.timeout().toMillis()))
            throw Exchange.overloaded("request waited for the server for longer than its timeout");
        if (info.state() != ESTABLISHED && info.lastDataRecv() > WAIT_MILLIS) throw gone();
    }

    /// How long ago the last bytes came. Zero where the system does not tell.
    static long unreadNanos(Channel channel) {
        return channel instanceof EpollSocketChannel socket
                ? TimeUnit.MILLISECONDS.toNanos(socket.tcpInfo().lastDataRecv())
                : 0;
    }

    /// Call it when a request's turn has come. Any thread may.
    ///
    /// @throws HttpError if its caller has left
    static void requireCaller(Channel channel, Request request) {
        if (request.timeLimit() == null) return;
        boolean hasClosed =
                !channel.isActive() || (channel instanceof DuplexChannel duplex && duplex.isInputShutdown());
        if (hasClosed && request.leftOf(Duration.ofMillis(WAIT_MILLIS)).isZero()) throw gone();
    }

    private static HttpError gone() {
        return Exchange.overloaded("request was still waiting for the server when its connection was closed");
    }
}
