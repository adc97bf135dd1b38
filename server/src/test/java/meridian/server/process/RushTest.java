package meridian.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RushTest {
    private static final Duration LENGTH = Duration.ofMillis(600);

    private final List<Integer> set = new ArrayList<>();

    @Test
    void aProcessThatIsNeverNeededStillGetsItsShareBack() {
        Rush.follow(() -> Rush.NOT_NEEDED, LENGTH, set::add);
        assertEquals(List.of(Rush.NOT_NEEDED, Rush.NEEDED_FIRST), set);
    }

    @Test
    void aRefusalByTheKernelDoesNotLeaveItGivingWay() {
        var refusalsLeft = new AtomicInteger(3);
        Rush.follow(
                () -> Rush.NEEDED_NEXT,
                LENGTH,
                niceness ->
                        (niceness != Rush.NEEDED_FIRST || refusalsLeft.getAndDecrement() == 0) && set.add(niceness));
        assertEquals(List.of(Rush.NEEDED_NEXT, Rush.NEEDED_FIRST), set);
    }
}
