package meridian.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OverlapTest {
    @Test
    void justSoManyRunTogetherAndTheirResultsKeepTheirOrder() {
        var together = new Phaser(3);
        var passedOn = new AtomicInteger();

        IntStream.range(0, 300)
                .boxed()
                .gather(Overlap.<Integer, Integer>map(3, number -> {
                    assertTrue(number < passedOn.get() + 3);
                    together.arriveAndAwaitAdvance();
                    return number;
                }))
                .forEach(number -> assertEquals(passedOn.getAndIncrement(), number));

        assertEquals(300, passedOn.get());
    }

    @Test
    void aFailureEndsTheStreamAndComesOutAsItWasThrown() {
        Stream<Integer> quotients = Stream.iterate(9, n -> n - 1).gather(Overlap.map(3, n -> 1 / n));

        assertThrows(ArithmeticException.class, quotients::toList);
    }
}
