package meridian.replica.liveness;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import meridian.protocol.committee.Peer;
import meridian.replica.flow.Load;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class TimeoutsTest {
    private final Timing timing = Timing.DEFAULT.with(Span.COLD_ALLOWANCE, Duration.ZERO);
    private final Load load = new Load(timing);
    private final Timeouts timeouts = new Timeouts(timing, load);

    TimeoutsTest() {
        load.synced(2 * MILLI);
        timeouts.measured(2, 20 * MILLI, 0);
    }

    @Test
    void itFollowsTheNetworkTheDiskAndThisNodesOwnLag() {
        assertEquals(108 * MILLI, timeouts.blockNanos(0));
        load.late(50 * MILLI, 0);
        assertEquals(208 * MILLI, timeouts.blockNanos(0));
    }

    @Test
    void onlyChangesBeyondFDoubleItUpToTheCapAndTheyAreForgotten() {
        change(2);
        assertEquals(108 * MILLI, timeouts.blockNanos(0));
        change(1);
        assertEquals(216 * MILLI, timeouts.blockNanos(0));
        change(1000);
        assertEquals(2000 * MILLI, timeouts.blockNanos(0));
        timeouts.finalized();
        assertEquals(2000 * MILLI, timeouts.blockNanos(0));
        timeouts.measured(2, 20 * MILLI, 11_000 * MILLI);
        assertEquals(108 * MILLI, timeouts.blockNanos(0));
    }

    @Test
    void congestionStretchesOnlyTheWaitForBlocksAndMoreForEachLeaderThatItOutlasts() {
        congestUnder("a", "a");
        assertEquals(208 * MILLI, timeouts.blockNanos(0));
        congestUnder("b", "a");
        assertEquals(308 * MILLI, timeouts.blockNanos(0));
        congestUnder("c", "d", "e", "f");
        assertEquals(2000 * MILLI, timeouts.blockNanos(0));
        assertEquals(108 * MILLI, timeouts.answerNanos(0));
        assertEquals(250 * MILLI, timeouts.patienceNanos(0));

        load.inFlight(1 << 20, new Peer.Node("a"), 400 * MILLI);
        assertEquals(208 * MILLI, timeouts.blockNanos(400 * MILLI));
    }

    private void congestUnder(String... leaders) {
        for (String leader : leaders) {
            load.inFlight(1 << 20, new Peer.Node(leader), 0);
            timeouts.awaited(new Peer.Node(leader), timeouts.blockNanos(0) / 2, 0);
        }
    }

    private void change(int views) {
        for (int i = 0; i < views; i++) timeouts.viewChanged(0);
    }
}
