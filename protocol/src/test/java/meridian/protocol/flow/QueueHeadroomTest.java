package meridian.protocol.flow;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/// A gateway's queue of 10,000 operations, on a simulated clock.
class QueueHeadroomTest {
    private static final long MILLI = 1_000_000;

    private long nowMs;
    private final Headroom room = new Headroom(Bounds.queueOf(10_000), () -> nowMs * MILLI);
    private Headroom.Permit oldest = room.take(0);

    @Test
    void aCalmGatewayTakesAnyBacklog() {
        assertTrue(admitsBeside(1_000_000));
    }

    @Test
    void anOverloadedGatewayHoldsAboutASecondOfWhatIsCertified() {
        certify5000ASecond(1100);
        overload(16_000);

        assertTrue(admitsBeside(4500));
        assertFalse(admitsBeside(5500));
    }

    @Test
    void whatAStallLeavesIsNotRefused() {
        certify5000ASecond(50);
        room.begin(10_000);
        nowMs += 2000;

        assertTrue(room.admits(1));
    }

    @Test
    void aBankThatGetsNothingCertifiedMayStillSendALittle() {
        beginOverloaded();

        assertTrue(admitsBeside(100));
        assertFalse(admitsBeside(101));
    }

    @Test
    void theTimeThatAGatewayIsFrozenIsNoCalm() {
        beginOverloaded();
        nowMs += 3000;
        room.wasFrozenFor(3000 * MILLI);
        assertFalse(admitsBeside(5000));

        nowMs += 6000;
        room.wasFrozenFor(4000 * MILLI);
        assertTrue(admitsBeside(5000));
    }

    @Test
    void theLimitLastsUntilNothingHasBeenRefusedForTwoSeconds() {
        beginOverloaded();

        nowMs += 1900;
        assertFalse(admitsBeside(5000));
        nowMs += 1900;
        assertFalse(admitsBeside(5000));
        nowMs += 2000;
        assertTrue(admitsBeside(5000));
    }

    private void certify5000ASecond(int waitMs) {
        var open = new ArrayDeque<Headroom.Permit>();
        for (; nowMs < 7000; nowMs += 10) {
            open.add(room.begin(50));
            if (nowMs >= waitMs) open.remove().finish();
        }
        open.getFirst().waits(0);
        open.stream().skip(1).forEach(Headroom.Permit::drop);
        oldest = open.getFirst();
        if (waitMs < 1000) oldest.drop();
    }

    private void beginOverloaded() {
        oldest.waits(0);
        nowMs += 1100;
        overload(1000);
    }

    private void overload(long operations) {
        assertFalse(admitsBeside(operations));
        oldest.drop();
    }

    private boolean admitsBeside(long operations) {
        Headroom.Permit others = room.take(operations);
        boolean admits = room.admits(1);
        others.drop();
        return admits;
    }
}
