package meridian.transport.loop;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import meridian.transport.io.IoThreads;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SharedThreadsTest {
    @AutoClose
    private final SharedThreads threads = new SharedThreads("test", 1);

    private final SocketThread thread = threads.next();
    private final SocketLoop loop = thread.newLoop("one", _ -> {});

    @Test
    void aLoopKeepsItsSocketAndItsTimersWhileItsNeighboursHangOneAfterAnother() throws Exception {
        var released = new CompletableFuture<Void>();
        var echo = new SimpleChannelInboundHandler<ByteBuf>(false) {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                loop.after(1000, () -> {
                    var _ = context.writeAndFlush(bytes);
                });
            }
        };
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            IoThreads.dialler(thread.eventLoop(), channel -> channel.pipeline().addLast(echo))
                    .connect(server.getLocalSocketAddress())
                    .sync();
            try (var peer = server.accept()) {
                peer.setSoTimeout(30_000);
                for (int i = 0; i < 100; i++) {
                    assertSame(thread, threads.next());
                    thread.newLoop("hung", _ -> {}).post(released::join);
                    peer.getOutputStream().write(i);
                    assertEquals(i, peer.getInputStream().read());
                }
            }
        } finally {
            released.complete(null);
        }
    }

    @Test
    void aLoopThatIsSlowAgainAndAgainLeavesTheThread() throws Exception {
        SocketLoop slow = thread.newLoop("slow", _ -> {});
        var isAway = new CompletableFuture<Boolean>();
        for (int i = 0; i < 30; i++) slow.post(() -> LockSupport.parkNanos(2 * SocketLoop.LONG_TURN_NANOS));
        slow.post(() -> isAway.complete(slow.isAway()));
        assertTrue(isAway.get(30, SECONDS));
    }
}
