package meridian.protocol.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/// One thread, a millisecond at a time.
class MessageHeadroomTest {
    private long nowMs;
    private final Headroom room = new Headroom(Bounds.MESSAGES, () -> nowMs * 1_000_000);
    private final ArrayDeque<Runnable> thread = new ArrayDeque<>();
    private int served;
    private int refused;
    private long longestMs;

    private void run(int millis, int offeredEach, int servedEach) {
        served = refused = 0;
        longestMs = 0;
        for (long end = nowMs + millis; nowMs < end; nowMs++) {
            for (int i = 0; i < offeredEach; i++) offer();
            for (int most = served + servedEach; served < most && !thread.isEmpty(); )
                thread.remove().run();
        }
    }

    private void offer() {
        if (!room.admits(Bounds.OFFER_COST)) {
            refused++;
            return;
        }
        long sinceMs = nowMs;
        Headroom.Permit permit = room.begin(Bounds.OFFER_COST);
        thread.add(() -> {
            permit.finish();
            served++;
            longestMs = Math.max(longestMs, nowMs - sinceMs);
        });
    }

    @Test
    void anOverloadIsRefusedWhileTheThreadStaysBusyAndWhatIsLetInEndsInTime() {
        run(8000, 30, 3);
        assertTrue(longestMs < 7000, longestMs + " ms");
        run(10_000, 30, 3);
        assertTrue(longestMs < 1000, longestMs + " ms");
        assertTrue(served > 27_000, served + " served");
        run(2000, 1, 3);
        run(1000, 2, 3);
        assertEquals(0, refused);
    }

    @Test
    void norDoesColdCodeThatSoonKeepsUp() {
        run(1000, 1, 0);
        assertEquals(0, refused);
        run(1000, 1, 1);
        assertEquals(0, refused);
        run(3000, 1, 2);
        assertEquals(0, refused);
    }

    @Test
    void aPauseRefusesNothing() {
        run(1000, 1, 3);
        assertEquals(0, refused);
        run(250, 1, 0);
        assertEquals(0, refused);
        run(1000, 1, 3);
        assertEquals(0, refused);
    }
}
