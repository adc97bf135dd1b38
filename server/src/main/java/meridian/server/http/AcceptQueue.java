package meridian.server.http;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import meridian.server.http.Request.TimeLimit;
import org.jspecify.annotations.Nullable;

/// The kernel's queue of new connections, in which a server that is short of CPU has its backlog.
///
/// Callers that give up there leave their requests behind, and send them again on new connections. If those requests
/// were worked on, the queue would stay longer than any caller waits, and nobody would be served again.
final class AcceptQueue {
    /// A call with a shorter timeout asks for an answer at once, but does not expect it sooner than this.
    private static final long LEAST_PATIENCE_MILLIS = 1000;

    private AcceptQueue() {}

    /// Call it for a connection's first request. Only Linux tells when that came.
    ///
    /// @throws HttpError if it has lain unread for longer than its caller would wait
    static void requireFresh(Channel channel, @Nullable TimeLimit limit) {
        if (limit == null || !(channel instanceof EpollSocketChannel socket)) return;
        long patienceMillis = Math.max(LEAST_PATIENCE_MILLIS, limit.timeout().toMillis());
        if (socket.tcpInfo().lastDataRecv() > patienceMillis)
            throw Exchange.overloaded("request waited for the server for longer than its timeout");
    }
}
