package meridian.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import meridian.protocol.flow.Neighbours;
import org.junit.jupiter.api.Test;

/// Two parties' doors on a clock of the test's own.
class FloodTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int ARRAY_BYTES = 100_000;
    private static final double LEAST_ARRAYS = (double) Neighbours.LEAST_BYTES_PER_SECOND / ARRAY_BYTES;

    private final Neighbours neighbours = new Neighbours();
    private final Door quiet = new Door(neighbours, 0);
    private final Door loud = new Door(neighbours, 0);
    private final Random random = new Random(1);
    private final List<Door.Pass> held = new ArrayList<>();
    private long now = 1000 * MILLISECOND;
    private int announcedBytes = ARRAY_BYTES;
    private int neighboursBytes = 500;
    private int payingEveryMillis = 20;
    private int served;
    private int refused;
    private double servedPerSecond;

    /// How many times as long the small writes wait, by the arrays that are served in a second.
    private DoubleUnaryOperator slowing = rate -> 1 + rate / 20;

    @Test
    void aFloodIsHeldFromItsFirstMomentsAndRefusedOnceItIsCertain() {
        run(2000, 0, quiet);
        run(240, 1000, quiet);
        assertEquals(0, refused);
        assertTrue(served < 25, served + " were let in");

        run(760, 1000, quiet);
        assertEquals(List.of(), held);
        run(5000, 1000, quiet);
        assertEquals(5 * LEAST_ARRAYS, served, 5);
        assertEquals(5000, served + refused);
    }

    @Test
    void aFloodHasNoNeighbourInItself() {
        run(2000, 0, loud);
        run(2000, 1000, loud);
        assertEquals(2000, served);
    }

    @Test
    void aNeighbourThatHasCeasedToPayIsNotGivenWayTo() {
        run(2000, 0, quiet);
        var elsewhere = new Door(new Neighbours(), 0);
        run(6000, 1000, elsewhere);
        run(1000, 1000, elsewhere);
        assertEquals(1000, served);
    }

    @Test
    void thePaceRisesUntilTheNeighboursAreSlowed() {
        slowing = rate -> Math.max(1, rate / 200);
        run(5000, 0, quiet);
        run(20_000, 1000, quiet);
        run(10_000, 1000, quiet);
        assertEquals(2100, served, 300);
    }

    @Test
    void aLoadThatCanBeServedIsNeverHeldEvenAfterAFlood() {
        run(2000, 0, quiet);
        run(5000, 1000, quiet);
        run(1000, 250, quiet);
        run(5000, 250, quiet);
        assertEquals(1250, served);
    }

    @Test
    void aBurstOnlyWaitsAMoment() {
        run(2000, 0, quiet);
        run(30, 10_000, quiet);
        int early = served;
        assertEquals(0, refused);

        run(60, 0, quiet);
        assertEquals(300, early + served);
    }

    @Test
    void aFloodOfBodiesThatAnnounceNoLengthIsHeldToo() {
        announcedBytes = Door.CHUNKED;
        assertHeld();
    }

    @Test
    void aNeighbourWhoseWritesAreAllLargeIsGivenWayTo() {
        neighboursBytes = ARRAY_BYTES;
        assertHeld();
    }

    @Test
    void besideARarePayerThatIsNotSlowedThePaceSoonRises() {
        slowing = _ -> 1;
        run(2000, 0, quiet);
        payingEveryMillis = 4000;
        run(60_000, 1000, quiet);
        run(4000, 1000, quiet);
        assertTrue(served > 4 * 4 * LEAST_ARRAYS, served + " were let in");
    }

    private void assertHeld() {
        run(2000, 0, quiet);
        run(2000, 1000, quiet);
        run(5000, 1000, quiet);
        assertEquals(5 * LEAST_ARRAYS, served, 10);
    }

    /// Offers arrays at the loud door, and 50 small writes a second at `paying`.
    private void run(int millis, int arraysPerSecond, Door paying) {
        served = refused = 0;
        for (int at = 0, offered = 0; at < millis; at++) {
            now += MILLISECOND;
            servedPerSecond *= 0.99;
            for (; offered < (at + 1) * arraysPerSecond / 1000; offered++) offer();
            held.removeIf(this::hasEnded);
            if (at % payingEveryMillis != 0) continue;
            double waited = (5 + 3 * random.nextDouble()) * MILLISECOND * slowing.applyAsDouble(servedPerSecond);
            finish(paying.enter(Work.WRITE, neighboursBytes, paying.equals(loud) ? now : now - (long) waited));
        }
    }

    private void offer() {
        try {
            held.add(loud.enter(Work.WRITE, announcedBytes, now));
            if (announcedBytes < ARRAY_BYTES) held.getLast().waits(ARRAY_BYTES, now);
        } catch (HttpError _) {
            refused++;
        }
    }

    private boolean hasEnded(Door.Pass pass) {
        try {
            if (pass.nanosToWait(now) > 0) return false;
            served++;
            servedPerSecond += 10;
            finish(pass);
        } catch (HttpError _) {
            refused++;
            pass.leave();
        }
        return true;
    }

    private void finish(Door.Pass pass) {
        pass.taken(now);
        pass.answered(now);
    }
}
