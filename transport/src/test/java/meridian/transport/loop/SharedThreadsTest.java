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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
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
    void aThreadThatEndsClosesItsSockets() throws Exception {
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            IoThreads.dialler(thread.eventLoop(), _ -> {})
                    .connect(server.getLocalSocketAddress())
                    .sync();
            try (var peer = server.accept()) {
                peer.setSoTimeout(30_000);
                assertTrue(thread.eventLoop().shutdownGracefully(0, 2, SECONDS).await(30, SECONDS));
                assertEquals(-1, peer.getInputStream().read());
            }
        }
    }

    @Test
    void unhurriedTasksRunInOrderBesideALoopThatAlwaysHasWork() throws Exception {
        var ran = new ArrayList<Integer>();
        var done = new CompletableFuture<Void>();
        loop.post(new Runnable() {
            @Override
            public void run() {
                if (!done.isDone()) loop.post(this);
            }
        });
        List<Integer> numbers = IntStream.range(0, 1000).boxed().toList();
        numbers.forEach(number -> loop.postUnhurried(() -> ran.add(number)));
        loop.postUnhurried(() -> done.complete(null));
        done.get(30, SECONDS);
        assertEquals(numbers, ran);
    }

    @Test
    void anUnhurriedTaskGivesWay() throws Exception {
        var first = new CompletableFuture<String>();
        loop.post(() -> {
            loop.postUnhurried(() -> first.complete("unhurried"));
            loop.post(() -> first.complete("urgent"));
        });
        assertEquals("urgent", first.get(30, SECONDS));
    }

    @Test
    void aLoopThatIsSlowAgainAndAgainLeavesTheThread() throws Exception {
        SocketLoop slow = thread.newLoop("slow", _ -> {});
        var isAway = new CompletableFuture<Boolean>();
        for (int i = 0; i < 30; i++) slow.post(() -> LockSupport.parkNanos(2 * SocketLoop.LONG_TURN_NANOS));
        slow.post(() -> isAway.complete(slow.isAway()));
        assertTrue(isAway.get(30, SECONDS));
    }

    /// Its turns are short and far apart, so neither their length nor its load shows that it is behind.
    @Test
    void aLoopThatFallsBehindLeavesAThreadThatItsSocketsKeepBusy() throws Exception {
        SocketLoop behind = thread.newLoop("behind", _ -> {});
        var hasLeft = new CompletableFuture<Void>();
        thread.eventLoop().execute(new Runnable() {
            @Override
            public void run() {
                LockSupport.parkNanos(50 * SocketLoop.LONG_TURN_NANOS);
                if (!hasLeft.isDone()) thread.eventLoop().execute(this);
            }
        });
        behind.post(new Runnable() {
            @Override
            public void run() {
                if (behind.isAway()) hasLeft.complete(null);
                else behind.post(this);
            }
        });
        try {
            hasLeft.get(30, SECONDS);
        } finally {
            hasLeft.complete(null);
        }
    }
}
