package meridian.transport.io;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IoThreadsTest {
    private static final int CALLERS = 100;

    private final CountDownLatch finished = new CountDownLatch(CALLERS);
    private final AtomicInteger open = new AtomicInteger();
    private final AtomicInteger mostOpen = new AtomicInteger();

    @ParameterizedTest
    @ValueSource(longs = {0, 6_000_000})
    void aThreadThatHasFallenBehindFinishesWhatItHasBegunBeforeItBeginsMore(long restNanos) throws Exception {
        assumeTrue(Epoll.isAvailable());
        var accepted = new CountDownLatch(CALLERS);
        var stalled = new CompletableFuture<Void>();
        var allHaveSent = new CompletableFuture<Void>();
        var callers = new ArrayList<Socket>();
        try (var threads = IoThreads.finishingFirst("test", 1, () -> restNanos)) {
            var server = threads.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), channel -> {
                channel.pipeline().addLast(new TwoSteps());
                accepted.countDown();
            });
            int port = ((InetSocketAddress) server.localAddress()).getPort();
            for (int i = 0; i < CALLERS; i++) callers.add(new Socket(InetAddress.getLoopbackAddress(), port));
            assertTrue(accepted.await(30, TimeUnit.SECONDS));

            threads.next().execute(() -> {
                stalled.complete(null);
                allHaveSent.join();
            });
            stalled.join();
            for (Socket caller : callers) caller.getOutputStream().write(1);
            allHaveSent.complete(null);

            assertTrue(finished.await(30, TimeUnit.SECONDS));
            assertTrue(mostOpen.get() <= IoThreads.SOCKETS_IN_A_SHORT_ROUND, mostOpen + " were open at once");
        } finally {
            for (Socket caller : callers) caller.close();
        }
    }

    private final class TwoSteps extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf request) {
            mostOpen.accumulateAndGet(open.incrementAndGet(), Math::max);
            context.executor().execute(() -> {
                open.decrementAndGet();
                finished.countDown();
            });
        }
    }
}
