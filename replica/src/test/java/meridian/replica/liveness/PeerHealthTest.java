package meridian.replica.liveness;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class PeerHealthTest {
    private static final long NOW = 5000 * MILLI;

    private final PeerHealth health = new PeerHealth(Timing.DEFAULT);
    private final List<Peer.Node> peers = IntStream.range(0, 6)
            .mapToObj(seat -> new Peer.Node("core-" + seat))
            .toList();

    /// The last two lie about the round trip and their clocks.
    PeerHealthTest() {
        health.watch(peers, 0);
        for (int i = 0; i < peers.size(); i++) {
            var beat = i < 4
                    ? new Heartbeat(1, 1, false, 0, 1, NOW - 20 * MILLI, 0)
                    : new Heartbeat(1, 1, false, 0, 1, 1, -60_000);
            health.heard(peers.get(i), beat, NOW, 0);
        }
    }

    @Test
    void liarsMoveNeitherTheRoundTripNorTheTimeWhileTheQuorumDoesWithoutThem() {
        assertEquals(20 * MILLI, health.quorumRoundTripNanos(5, NOW));
        assertEquals(0, health.timeReachedBy(5, 0, NOW));
        assertEquals(-60_000, health.timeReachedBy(7, 0, NOW));
    }

    @Test
    void noClockThatALiarClaimsHidesTheSlowestMember() {
        health.heard(peers.getLast(), new Heartbeat(1, 1, false, 0, 1, 1, Long.MIN_VALUE), NOW, 1000);
        assertEquals(2000 * MILLI, health.quorumRoundTripNanos(7, NOW));
    }

    @Test
    void aClockThatIsBehindCountsWhileItCanVoteForWhatTheFastestLeaderWouldStamp() {
        beat(2, -700);
        beat(3, -700);
        beat(4, 0);
        health.heard(peers.getLast(), new Heartbeat(1, 1, false, 0, 1, 1, -1000), NOW, 0);
        assertEquals(20 * MILLI, health.quorumRoundTripNanos(5, NOW));

        beat(0, 400);
        assertEquals(2000 * MILLI, health.quorumRoundTripNanos(5, NOW));
    }

    /// Often enough to outweigh the round trip that the member first claimed.
    private void beat(int member, long clockMillis) {
        for (int i = 0; i < 3; i++)
            health.heard(peers.get(member), new Heartbeat(1, 1, false, 0, 1, NOW - 20 * MILLI, clockMillis), NOW, 0);
    }

    @Test
    void aJumpOfItsOwnClockDoesNotTakeTheOthersAlong() {
        assertEquals(10, health.timeReachedBy(5, 86_400_000, NOW + 10 * MILLI));
    }

    @Test
    void aPeerIsGoneOnceItsHeartbeatIsOverdueOrItsConnectionCloses() {
        assertFalse(health.isGone(peers.get(0), 100 * MILLI, NOW + 140 * MILLI));
        assertTrue(health.isGone(peers.get(0), 100 * MILLI, NOW + 160 * MILLI));
        health.disconnected(peers.get(1));
        assertTrue(health.isGone(peers.get(1), 100 * MILLI, NOW));
    }

    @Test
    void aDemotionOutlivesTheEpochAndThenEnds() {
        health.demote(peers.get(0), NOW);
        health.watch(peers.subList(0, 5), NOW);
        assertTrue(health.isDemoted(peers.get(0), NOW + 59_000 * MILLI));
        assertFalse(health.isDemoted(peers.get(0), NOW + 60_000 * MILLI));
    }
}
