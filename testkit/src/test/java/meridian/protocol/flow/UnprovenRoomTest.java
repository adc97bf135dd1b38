package meridian.protocol.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;

import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/// A process has only the room that it has lately shown.
class UnprovenRoomTest {
    private static final int FILE = 240_000;

    private long nowMs;

    @Test
    @KnownBug("files begun")
    void aWarmProcessUnderALightLoadBeginsOneFileFewerThanItHasCores() {
        var process = new Headroom(Bounds.writesOn(4), () -> nowMs * 1_000_000);
        Headroom light = process.newPart(Bounds.WRITES);
        for (; nowMs < 600_000; nowMs++) light.begin(5).finish();
        int count = 0;
        for (int party = 0; party < 250; party++) {
            Headroom part = process.newPart(Bounds.WRITES);
            if (!part.admits(FILE)) continue;
            var _ = part.begin(FILE);
            count++;
        }
        int begun = count;

        ExpectedFailure.promise(() -> assertEquals(3, begun, "files begun"));
    }
}
