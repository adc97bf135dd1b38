package meridian.transport.network;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import meridian.transport.network.Silence.Limit;
import org.junit.jupiter.api.Test;

class SilenceTest {
    @Test
    void aSparingEndSendsAThirdOfThePingsAndAnyPeerStillHearsEnough() {
        assertEquals(30, pingsInThirtyTicks(Limit.USUAL));
        assertEquals(10, pingsInThirtyTicks(Limit.SPARING));
    }

    private static int pingsInThirtyTicks(Limit limit) {
        var own = new Silence();
        var peers = new Silence();
        int pings = 0;
        for (int tick = 0; tick < 30; tick++) {
            peers.tick(true);
            assertFalse(peers.isPeerGone(Limit.USUAL));
            own.tick(true);
            if (!own.owesPing(limit)) continue;
            own.pinged();
            peers.heard();
            pings++;
        }
        return pings;
    }
}
