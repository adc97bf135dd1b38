package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Message;
import meridian.replica.catchup.Catchup;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// A member that has stood aside stays current while it tries to vote again.
class ReturningMemberTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).banks(2).start();
    private final SimNode member = consortium.node("core-3");
    private final Catchup catchup = member.replica().catchup();

    /// The delay stands for its own queues, which live traffic fills at once.
    @Test
    void itsHeightGoesOnRisingThoughItsOrderingIsSlow() {
        standAsideAndReturn(() -> consortium
                .network()
                .delay(
                        envelope -> envelope.isTo(member)
                                && envelope.message() instanceof ConsensusMessage
                                && !envelope.carries(Heartbeat.class),
                        ofMillis(700)));

        for (int step = 0; step < 8; step++) {
            long height = member.height();
            consortium.within(ofMillis(150)).await("its next height", () -> member.height() > height);
            consortium.runFor(ofMillis(50));
        }
    }

    @Test
    void itHasTheBatchesInFlightByTheTimeItReturns() {
        consortium.network().setDistances((_, _) -> ofMillis(30));
        consortium.startTraffic(400);
        standAsideAndReturn(() -> {});

        var fetched = new ArrayList<Message>();
        consortium.network().meter((message, _) -> {
            if (message instanceof ConsensusMessage.RelayedBatch) fetched.add(message);
        });
        consortium.runFor(ofMillis(300));
        assertEquals(0, fetched.size());
    }

    @Test
    void itDrawsOnNoMemberThatStrugglesToo() {
        SimNode neighbour = consortium.node("core-4");
        long itself = 1L << consortium.committee().seatOf(neighbour.identityName());
        consortium
                .network()
                .alter(envelope -> List.of(
                        envelope.isFrom(neighbour) && envelope.message() instanceof Heartbeat beat
                                ? skipping(beat, itself)
                                : envelope.message()));

        standAsideAndReturn(() -> {});

        for (int step = 0; step < 20; step++) {
            assertTrue(catchup.status().source() != null);
            assertNotEquals(neighbour.identityName(), catchup.status().source());
            consortium.runFor(ofMillis(100));
        }
    }

    private void standAsideAndReturn(Runnable meanwhile) {
        consortium.startTraffic(50);
        var cut = consortium.network().drop(envelope -> envelope.isTo(member));
        consortium.runFor(ofSeconds(3));
        cut.end();
        var slowBlocks = consortium
                .network()
                .delay(
                        envelope -> envelope.isTo(member) && envelope.carries(FollowMessage.Blocks.class),
                        ofMillis(500));
        consortium.await("it to stand aside", catchup::isAside);
        slowBlocks.end();
        meanwhile.run();
        consortium.await("it to return", () -> !catchup.isAside());
    }

    private static Heartbeat skipping(Heartbeat beat, long skips) {
        return new Heartbeat(
                beat.epoch(),
                beat.view(),
                beat.doubt(),
                skips,
                beat.unheard(),
                beat.windowBytes(),
                beat.certifiedHeight(),
                beat.sentNanos(),
                beat.echoNanos(),
                beat.wallMillis(),
                beat.syncNanos(),
                beat.reading());
    }
}
