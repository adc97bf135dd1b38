package meridian.server.http;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.List;
import meridian.protocol.flow.FloodLimit;
import org.junit.jupiter.api.Test;

/// Two parties' doors on a clock of the test's own.
class FloodTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int ARRAY_BYTES = 100_000;
    private static final double LEAST_ARRAYS = FloodLimit.HELD_TO_PER_SECOND * 105.0 / ARRAY_BYTES;

    private long now = 1000 * MILLISECOND;
    private final Door.Hall hall = new Door.Hall(32, () -> now);
    private final Door quiet = new Door(hall);
    private final Door loud = new Door(hall);
    private final List<Door.Pass> held = new ArrayList<>();
    private int announcedBytes = ARRAY_BYTES;
    private int neighboursBytes = 500;
    private int served;
    private int refused;

    @Test
    void aFloodIsHeldFromItsFirstMomentsAndRefusedOnceItIsCertain() {
        run(2000, 0, quiet);
        run(240, 1000, quiet);
        assertEquals(0, refused);
        assertTrue(served < 25, served + " were let in");

        run(1760, 1000, quiet);
        assertTrue(held.size() < LEAST_ARRAYS, held.size() + " wait");
        int waiting = held.size();
        run(5000, 1000, quiet);
        assertEquals(5 * LEAST_ARRAYS, served, 5);
        assertEquals(5000 + waiting, served + refused + held.size());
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
        var elsewhere = new Door(new Door.Hall(32, () -> now));
        run(6000, 1000, elsewhere);
        run(1000, 1000, elsewhere);
        assertEquals(1000, served);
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
    void partiesThatAnOverloadMakesSeemUnableToPayAddNoMoreToIt() {
        for (int i = 0; i < 40; i++)
            new Door(hall).enter(write(), ARRAY_BYTES, 0).arrived(ARRAY_BYTES);
        now += 1000 * MILLISECOND;
        assertThrows(HttpError.class, () -> quiet.enter(write(), ARRAY_BYTES, 0));

        Request doubted = write();
        doubted.countAs(Work.WRITE_IN_OUTAGE);
        assertThrows(HttpError.class, () -> loud.enter(doubted, ARRAY_BYTES, 0));
        assertDoesNotThrow(() -> loud.enter(doubted, 200, 0));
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
            for (; offered < (at + 1) * arraysPerSecond / 1000; offered++) offer();
            held.removeIf(this::hasEnded);
            if (at % 20 != 0) continue;
            finish(paying.enter(write(), neighboursBytes, 0));
        }
    }

    private void offer() {
        try {
            held.add(loud.enter(write(), announcedBytes, 0));
            held.getLast().arrived(ARRAY_BYTES);
        } catch (HttpError _) {
            refused++;
        }
    }

    private boolean hasEnded(Door.Pass pass) {
        try {
            if (pass.nanosToWait() > 0) return false;
            served++;
            finish(pass);
        } catch (HttpError _) {
            refused++;
            pass.leave();
        }
        return true;
    }

    private void finish(Door.Pass pass) {
        pass.handled();
        pass.answered();
    }

    private static Request write() {
        var request = new Request(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/"), Runnable::run);
        request.countAs(Work.WRITE);
        request.expectCopiesOfBody(Request.COPIES_OF_AN_ARRAY);
        return request;
    }
}
