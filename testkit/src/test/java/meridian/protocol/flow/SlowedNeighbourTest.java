package meridian.protocol.flow;

import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/// The likely cause of a quiet bank's wait on few cores: the pace at which a flood starts is already too much for them.
class SlowedNeighbourTest {
    private static final long MILLI = 1_000_000;

    @Test
    @KnownBug("its pace has not fallen")
    void aFloodIsHeldFurtherWhileItDoublesANeighboursWait() {
        var neighbours = new Neighbours();
        Neighbours.Place quiet = neighbours.join(0);
        Neighbours.Place loud = neighbours.join(0);
        long now = 0;
        for (; now < 2000 * MILLI; now += 20 * MILLI) quiet.answered(500, 5 * MILLI, now);
        long first = loud.bytesPerSecond();

        for (; now < 30_000 * MILLI; now += 20 * MILLI) {
            assertTrue(loud.mustGiveWay(now));
            quiet.answered(500, 10 * MILLI, now);
        }

        ExpectedFailure.promise(() -> assertTrue(loud.bytesPerSecond() < first, "its pace has not fallen"));
    }
}
