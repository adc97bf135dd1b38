package meridian.transport.network;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackoffTest {
    private final Backoff backoff = new Backoff();

    @Test
    void aNodeThatPaymentsWaitForIsTriedFourTimesASecondHoweverLongItIsDown() {
        assertEquals(List.of(125L, 250L, 250L, 250L, 250L, 250L), six(() -> backoff.afterNoAnswer(true)));
        assertEquals(List.of(500L, 1000L, 1000L, 1000L, 1000L, 1000L), six(() -> backoff.afterNoAnswer(false)));
    }

    @Test
    void handshakesThatLeadNowhereGrowRareUntilAConnectionLasts() {
        assertEquals(List.of(125L, 250L, 500L, 1000L, 2000L, 2000L), six(() -> backoff.afterHandshake(1000)));
        assertEquals(125, backoff.afterHandshake(60_000_000_000L));
    }

    private static List<Long> six(LongSupplier pause) {
        return LongStream.generate(pause).limit(6).boxed().toList();
    }
}
