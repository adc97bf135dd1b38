package meridian.replica.timing;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.protocol.wire.MalformedException;
import org.junit.jupiter.api.Test;

class TimingTest {
    @Test
    void valuesThatContradictEachOtherAreRefusedWithTheRule() {
        var refusal = assertThrows(MalformedException.class, () -> Timing.DEFAULT.with(Span.SILENCE, ofMillis(15)));
        assertEquals(
                "silence must be at least 2 times tick, so that one late beat is no silence", refusal.getMessage());
        assertThrows(MalformedException.class, () -> Timing.DEFAULT.with(Span.TICK, Duration.ZERO));
    }

    @Test
    void aPauseThatWouldPassForAnOutageIsRefusedByName() {
        var refusal =
                assertThrows(MalformedException.class, () -> Timing.DEFAULT.with(Span.IDLE_INTERVAL, ofMillis(1001)));
        assertEquals(
                "idle_interval must be at most 1000 ms, so that a healthy ledger does not pass for one that has stopped",
                refusal.getMessage());
    }

    @Test
    void allCanBeStretchedTogether() {
        var slow = new Timing(Stream.of(Span.values())
                .collect(Collectors.toMap(span -> span, span -> 5 * Timing.DEFAULT.millis(span))));
        assertEquals(ofMillis(300).toNanos(), slow.nanos(Span.BASE_TIMEOUT));
    }
}
