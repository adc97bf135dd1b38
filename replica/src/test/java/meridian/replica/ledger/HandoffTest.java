package meridian.replica.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandoffTest {
    @Test
    void everyStepRunsOnceAndInOrderHoweverManyHelpersCome() {
        var handoff = new Handoff(Parallel.ONE_THREAD.helpedBy(ForkJoinPool.commonPool()));
        List<Integer> steps = IntStream.range(0, 20_000).boxed().toList();
        var done = new ArrayList<Integer>();
        for (Integer step : steps) {
            handoff.add(() -> done.add(step));
            if (step % 7 == 0) handoff.offer();
        }
        handoff.finish();
        assertEquals(steps, done);
    }

    @Test
    void aStepThatFailedOnTheHelperIsNeverTakenForDone() {
        var offered = new ArrayList<Runnable>();
        var handoff = new Handoff(Parallel.ONE_THREAD.helpedBy(offered::add));
        handoff.add(() -> {
            throw new ArithmeticException();
        });
        handoff.offer();
        assertThrows(ArithmeticException.class, offered.getFirst()::run);
        assertThrows(IllegalStateException.class, handoff::finish);
    }
}
