package meridian.testkit.load.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.transport.io.IoThreads;
import org.jspecify.annotations.Nullable;

/// An HTTP server in front of a [MockLedger], for all its banks. A bank's token is its index.
final class MockGateway implements AutoCloseable {
    /// What it does with payments. It always serves payees.
    enum Mood {
        SERVING,
        OVERLOADED,
        HANGING_UP,
        SILENT
    }

    private static final long PAGE_MILLIS = 2;

    final AtomicInteger paymentCalls = new AtomicInteger();

    private final MockLedger ledger;
    private final Mood mood;
    private final IoThreads threads;
    private final Channel listener;

    MockGateway(MockLedger ledger, Mood mood, int threadCount, @Nullable SslContext tls) {
        this.ledger = ledger;
        this.mood = mood;
        threads = new IoThreads("mock", threadCount);
        listener = threads.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), channel -> {
            if (tls != null) channel.pipeline().addLast(tls.newHandler(channel.alloc()));
            channel.pipeline().addLast(new HttpServerCodec(), new HttpObjectAggregator(8 << 20), new Calls());
        });
    }

    int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    private final class Calls extends SimpleChannelInboundHandler<FullHttpRequest> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
            Channel channel = context.channel();
            String body = request.content().toString(UTF_8);
            if (request.uri().startsWith("/v1/inbox/")) {
                answer(channel, 202, "{\"status\": \"PDNG\"}".getBytes(UTF_8));
            } else if (request.uri().startsWith("/v1/inbox")) {
                String token = request.headers().get(HttpHeaderNames.AUTHORIZATION);
                poll(channel, Integer.parseInt(token.substring("Bearer ".length())));
            } else if (body.contains("<FIToFIPmtStsRpt>")) {
                answer(channel, 200, ledger.judge(body).getBytes(UTF_8));
            } else {
                paymentCalls.incrementAndGet();
                switch (mood) {
                    case SERVING -> ledger.pay(body, report -> answer(channel, 200, report.getBytes(UTF_8)));
                    case OVERLOADED -> answer(channel, 429, "{\"error\": \"overloaded\"}".getBytes(UTF_8));
                    case HANGING_UP -> IoThreads.hangUp(channel);
                    case SILENT -> {}
                }
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            IoThreads.hangUp(context.channel());
        }
    }

    private void poll(Channel channel, int bank) {
        Runnable look = () -> {
            if (ledger.hasMessagesFor(bank)) answer(channel, 200, ledger.pageOf(bank));
            else if (channel.isActive()) poll(channel, bank);
        };
        var _ = channel.eventLoop().schedule(look, PAGE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private static void answer(Channel channel, int status, byte[] body) {
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
        response.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        var _ = channel.writeAndFlush(response);
    }

    @Override
    public void close() {
        threads.close();
    }
}
