package meridian.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.List;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/// The likely cause of a quiet bank's wait on few cores: the pace that a flood is held to is already too much for them.
class SlowedNeighbourTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int ARRAY_BYTES = 100_000;

    private long now = 1000 * MILLISECOND;
    private final Door.Hall hall = new Door.Hall(32, () -> now);
    private final Door quiet = new Door(hall);
    private final Door loud = new Door(hall);
    private final List<Door.Pass> held = new ArrayList<>();
    private int served;

    @Test
    @KnownBug("its pace has not fallen")
    void aFloodIsHeldFurtherWhileItDoublesANeighboursWait() {
        run(2000, false, 5);
        run(2000, true, 5);
        int first = run(5000, true, 5);
        run(25_000, true, 10);
        int last = run(5000, true, 10);

        ExpectedFailure.promise(() -> assertTrue(last < first - 5, "its pace has not fallen"));
    }

    @Test
    @KnownBug("still wait")
    void whatAFloodHasQueuedIsRefusedWithinASecond() {
        run(2000, false, 5);
        run(1000, true, 5);

        ExpectedFailure.promise(() -> assertEquals(0, held.size(), "arrays still wait"));
    }

    /// The quiet party pays 50 times a second. Gives how many of the flood's arrays were served.
    private int run(int millis, boolean floods, int waitMillis) {
        served = 0;
        for (int at = 0; at < millis; at += 20) {
            Door.Pass paying = quiet.enter(write(), 500, 0);
            for (int step = 1; step <= 20; step++) {
                now += MILLISECOND;
                if (floods) offer();
                held.removeIf(this::hasEnded);
                if (step == waitMillis) finish(paying);
            }
        }
        return served;
    }

    private void offer() {
        try {
            held.add(loud.enter(write(), ARRAY_BYTES, 0));
            held.getLast().arrived(ARRAY_BYTES);
        } catch (HttpError _) {
            // Most of a flood is refused.
        }
    }

    private boolean hasEnded(Door.Pass pass) {
        try {
            if (pass.nanosToWait() > 0) return false;
            served++;
            finish(pass);
        } catch (HttpError _) {
            pass.leave();
        }
        return true;
    }

    private static void finish(Door.Pass pass) {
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
