package meridian.transport.loop;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import meridian.transport.io.IoThreads;
import meridian.transport.loop.Lodging.Lodger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SocketThreadTest {
    @AutoClose
    private final SocketThread thread = new SocketThread("test");

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final SocketLoop loop = thread.newLoop("one", failure::complete);
    private final SocketLoop neighbour = thread.newLoop("other", failure::complete);

    @Test
    void tasksRunInOrderWhileTheirLoopChangesThreads() throws Exception {
        var seen = new ArrayList<Integer>();
        var done = new CompletableFuture<List<Integer>>();
        for (int i = 0; i < 20_000; i++) {
            int number = i;
            loop.post(() -> seen.add(number));
            if (i % 100 == 0) loop.setAway(i % 200 == 0);
        }
        loop.after(0, () -> done.complete(seen));
        assertEquals(IntStream.range(0, 20_000).boxed().toList(), done.get(30, TimeUnit.SECONDS));
    }

    @Test
    void aSocketIsReadWhileALoopHasABacklog() throws Exception {
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var tasksDone = new AtomicInteger();
            var doneWhenRead = new CompletableFuture<Integer>();
            var reader = new SimpleChannelInboundHandler<ByteBuf>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                    doneWhenRead.complete(tasksDone.get());
                }
            };
            IoThreads.dialler(thread.eventLoop(), channel -> channel.pipeline().addLast(reader))
                    .connect(server.getLocalSocketAddress())
                    .sync();
            try (var peer = server.accept()) {
                var queued = new CompletableFuture<Void>();
                var begun = new CompletableFuture<Void>();
                loop.post(() -> {
                    begun.complete(null);
                    queued.join();
                });
                begun.get(30, TimeUnit.SECONDS);
                for (int i = 0; i < 50; i++) {
                    loop.post(() -> {
                        LockSupport.parkNanos(1_000_000);
                        tasksDone.incrementAndGet();
                    });
                }
                peer.getOutputStream().write(1);
                queued.complete(null);
                assertTrue(doneWhenRead.get(30, TimeUnit.SECONDS) < 50);
            }
        }
    }

    @Test
    void aFailureEndsOnlyItsOwnLoop() throws Exception {
        var cause = new IllegalStateException("broken");
        var ranAfterwards = new CompletableFuture<Boolean>();
        loop.post(() -> {
            loop.post(() -> ranAfterwards.complete(true));
            throw cause;
        });
        assertSame(cause, failure.get(30, TimeUnit.SECONDS));
        neighbour.post(() -> ranAfterwards.complete(false));
        assertFalse(ranAfterwards.get(30, TimeUnit.SECONDS));
        assertEquals(1, thread.loopCount());
    }

    @Test
    void theHeaviestLoopLeavesACrowdedThreadAndReturnsOnlyToAQuietOne() {
        var light = new Lodger(0.1, false);
        assertEquals(List.of(false, false), Lodging.whoIsAway(List.of(new Lodger(0.3, false), light)));
        assertEquals(List.of(true, false), Lodging.whoIsAway(List.of(new Lodger(0.5, false), light)));
        assertEquals(List.of(true, false), Lodging.whoIsAway(List.of(new Lodger(0.3, true), light)));
        assertEquals(List.of(false, false), Lodging.whoIsAway(List.of(new Lodger(0.2, true), light)));
        assertEquals(List.of(false), Lodging.whoIsAway(List.of(new Lodger(1, true))));
    }
}
