package meridian.transport.io;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import meridian.transport.loop.PoolLoop;
import meridian.transport.loop.SpareThreads;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class BeatPoolTest {
    private static final String POOL = "tested-pool";

    private final BeatPool pool = new BeatPool(POOL, Duration.ofMillis(1));
    private volatile boolean isBusy;
    private volatile boolean hasEnded;

    @BeforeEach
    void callWhileBusy() {
        Thread.ofPlatform().daemon().start(() -> {
            while (!hasEnded) {
                for (int i = 0; isBusy && i < BeatPool.MANY_CALLS; i++) pool.noteCall();
                LockSupport.parkNanos(5_000_000);
            }
        });
    }

    @AfterEach
    void end() {
        hasEnded = true;
    }

    @Test
    void aFewCallsLeaveEachJobAThreadAtOnce() throws Exception {
        var neverBeating = new BeatPool(POOL, new BeatLength(Duration.ofDays(1), () -> 0));
        for (int i = 1; i < BeatPool.MANY_CALLS; i++) neverBeating.noteCall();
        assertFalse(neverBeating.isOnTheBeat());
        var met = new CountDownLatch(3);
        var all = new CompletableFuture<?>[3];
        for (int i = 0; i < all.length; i++) {
            all[i] = CompletableFuture.runAsync(
                    () -> {
                        met.countDown();
                        while (met.getCount() > 0) LockSupport.parkNanos(1_000_000);
                    },
                    neverBeating);
        }
        CompletableFuture.allOf(all).get(30, SECONDS);
    }

    @Test
    void fewerCallsPutItOnALongerBeatWhereCpuIsShort() {
        var length = new BeatLength(Duration.ofMillis(4), () -> 1);
        length.review();
        var crowded = new BeatPool(POOL, length);
        long tickNanos;
        // Only a pause of this thread makes it try again.
        do {
            LockSupport.parkNanos(200_000_000);
            for (int i = 0; i < BeatPool.SEVERAL_CALLS; i++) crowded.noteCall();
            tickNanos = crowded.tickNanos();
        } while (tickNanos == 0);
        assertEquals(Duration.ofMillis(24).toNanos(), tickNanos);
    }

    @Test
    void aLoopKeepsItsTasksAndTimersWhileOthersHangOneAfterAnother() throws Exception {
        isBusy = true;
        while (!pool.isOnTheBeat()) Thread.sleep(1);
        var released = new CompletableFuture<Void>();
        var loop = new PoolLoop(pool);
        try {
            for (int i = 0; i < 100; i++) {
                new PoolLoop(pool).post(released::join);
                var ran = new CompletableFuture<Void>();
                loop.post(() -> loop.after(1000, () -> ran.complete(null)));
                ran.get(30, SECONDS);
            }
        } finally {
            released.complete(null);
        }
    }

    @Test
    void tasksRunOnceAndInOrderWhileTheBeatComesAndGoes() throws Exception {
        var loop = new PoolLoop(pool);
        var ran = new ArrayList<Integer>();
        var rang = new ArrayList<Integer>();
        int posted = 0;
        for (boolean busy : List.of(true, false, true, false)) {
            isBusy = busy;
            for (int after = 0; after < 100; after += pool.isOnTheBeat() == busy ? 1 : 0) {
                int number = posted++;
                loop.post(() -> ran.add(number));
                loop.after(1_000_000, () -> rang.add(number));
                LockSupport.parkNanos(100_000);
            }
        }
        var done = new CompletableFuture<Void>();
        loop.after(1_000_000, () -> done.complete(null));
        done.get(30, SECONDS);
        assertEquals(IntStream.range(0, posted).boxed().toList(), ran);
        assertEquals(ran, rang);
    }

    @Test
    void aLoopGoesOnAfterATaskHasThrown() throws Exception {
        isBusy = true;
        while (!pool.isOnTheBeat()) Thread.sleep(1);
        var loop = new PoolLoop(pool);
        var reported = new CompletableFuture<Throwable>();
        var failure = new IllegalStateException("as meant");
        loop.post(() -> {
            Thread.currentThread().setUncaughtExceptionHandler((_, thrown) -> reported.complete(thrown));
            throw failure;
        });
        CompletableFuture.runAsync(() -> {}, loop::post).get(30, SECONDS);
        assertEquals(failure, reported.get(30, SECONDS));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSocketIsServedWhileItMovesToThePoolAndBackAndClosesThere(boolean takesTurns) throws Exception {
        EventLoop sockets = takesTurns
                ? new RelievedEventLoop("own", SpareThreads.named("own"), pool)
                : new PoolEventLoop(
                        null,
                        new ThreadPerTaskExecutor(new DefaultThreadFactory("own", true)),
                        IoThreads.handlers(),
                        pool);
        var loop = new PoolLoop(pool);
        var echo = new SimpleChannelInboundHandler<ByteBuf>() {
            // It answers through another loop and a timer, with whether the pool read the question.
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf question) {
                int answer = Thread.currentThread().getName().startsWith(POOL) ? 1 : 0;
                Runnable reply = () -> {
                    var _ = sockets.schedule(
                            Executors.callable(() -> {
                                var _ = context.writeAndFlush(
                                        context.alloc().buffer().writeByte(answer));
                            }),
                            0,
                            SECONDS);
                };
                if (sockets instanceof RelievedEventLoop relieved) relieved.takeTurn(reply);
                else loop.post(reply);
            }
        };
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            IoThreads.dialler(sockets, channel -> channel.pipeline().addLast(echo))
                    .connect(server.getLocalSocketAddress())
                    .sync();
            try (var peer = server.accept()) {
                peer.setSoTimeout(30_000);
                peer.setTcpNoDelay(true);
                for (boolean busy : List.of(false, true, false, true)) {
                    isBusy = busy;
                    for (int asExpected = 0; asExpected < 50; ) {
                        peer.getOutputStream().write(0);
                        if (peer.getInputStream().read() == (busy ? 1 : 0)) asExpected++;
                    }
                }
                assertTrue(sockets.shutdownGracefully(0, 2, SECONDS).await(30, SECONDS));
                assertEquals(-1, peer.getInputStream().read());
            }
        }
    }
}
