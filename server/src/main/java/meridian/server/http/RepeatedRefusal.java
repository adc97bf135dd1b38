package meridian.server.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// A handler's refusal of a [Work#WRITE_OR_REPLY] in an overload. A connection gives it again by itself, to a request
/// that has the same head and that the [Door] and the handler would refuse too. That spares decoding, routing and
/// encoding, which would take the thread from the work that was let in. See `journal/headroom.md`.
public final class RepeatedRefusal {
    private record Encoded(String date, byte[] bytes) {}

    private final Response response;
    private volatile @Nullable Encoded latest;

    /// @param response has all its bytes, and says that the request did nothing
    public RepeatedRefusal(Response response) {
        this.response = response;
    }

    public Response response() {
        return response;
    }

    /// What a handler has said of a request that it refused.
    ///
    /// @param isRefused whether it would refuse another body of the same caller too
    record Offer(RepeatedRefusal refusal, Predicate<byte[]> isRefused) {}

    /// For a connection that owes no other answer, and stays open.
    void send(Channel channel) {
        var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(bytes()), channel.voidPromise());
    }

    private byte[] bytes() {
        Encoded known = latest;
        String date = HttpDate.now();
        if (known != null && known.date.equals(date)) return known.bytes;
        byte[] content = ((Response.Bytes) response.body()).content();
        byte[] head = ResponseHead.of(response, ResponseWriter.Manner.USUAL, content.length);
        known = new Encoded(date, ByteBufUtil.getBytes(Unpooled.wrappedBuffer(head, content)));
        latest = known;
        return known.bytes;
    }
}
