package meridian.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import meridian.protocol.flow.Budget;
import meridian.server.http.Routes.Handler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/// What a party's bodies expand to is paced, however many of them have arrived together.
@Timeout(60)
class PaceTest {
    private static final int BYTES_PER_SECOND = 1000;
    private static final long AN_HOURS_BYTES = 3600L * BYTES_PER_SECOND;
    private static final int BODY_BYTES = 8 << 10;
    private static final Duration A_DAY = Duration.ofDays(1);

    private final BlockingQueue<Runnable> work = new LinkedBlockingQueue<>();
    private final Quota plenty = new Quota(1L << 40, new AtomicLong());
    private final Party party = new Party(
            plenty,
            Budget.unbounded().newShare(),
            plenty,
            BYTES_PER_SECOND,
            Long.MAX_VALUE,
            Long.MAX_VALUE,
            work::add,
            new Door.Hall(1, System::nanoTime));
    private int handled;

    @Test
    void bodiesThatHaveArrivedTogetherWaitForWhatTheFirstExpandedTo() throws Exception {
        var first = arrive(AN_HOURS_BYTES, A_DAY);
        var second = arrive(AN_HOURS_BYTES, A_DAY);
        for (int i = 0; i < 30; i++) {
            var _ = arrive(AN_HOURS_BYTES, A_DAY);
        }
        while (!work.isEmpty()) work.take().run();

        assertEquals(1, handled);
        assertTrue(first.isDone());
        assertFalse(second.isDone());
    }

    @Test
    void oneThatHasWaitedIsServed() throws Exception {
        var _ = arrive(BYTES_PER_SECOND / 2, A_DAY);
        var second = arrive(0, A_DAY);
        while (!second.isDone()) work.take().run();

        assertEquals(200, second.join().status());
        assertEquals(2, handled);
    }

    @Test
    void oneThatWouldWaitTooLongIsTurnedAwayUnread() throws Exception {
        var _ = arrive(AN_HOURS_BYTES, A_DAY);
        var second = arrive(0, Duration.ofMinutes(10));
        while (!work.isEmpty()) work.take().run();

        var refusal = assertThrows(CompletionException.class, second::join);
        assertEquals(429, HttpError.statusOf(refusal));
        assertEquals(1, handled);
    }

    private CompletableFuture<Response> arrive(long expandsTo, Duration patience) {
        var request = new Request(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/"), Runnable::run);
        Handler handler = Handler.immediate(read -> {
            handled++;
            read.chargeFor(expandsTo);
            return Response.text(200, "text/plain", "");
        });
        var exchange = new Exchange(request, handler, party, BODY_BYTES);
        exchange.append(Unpooled.wrappedBuffer(new byte[BODY_BYTES]));
        var channel = new EmbeddedChannel();
        return exchange.start(channel, new ReadQueue(channel.eventLoop(), System::nanoTime), patience, () -> {})
                .toCompletableFuture();
    }
}
