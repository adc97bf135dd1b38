package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Traffic;
import org.junit.jupiter.api.Test;

/// Between the national sites, a view change costs as much as a leader's pause of about 85 ms.
class PausingLeaderTest {
    private final NationalLoad national = new NationalLoad("abcdeabcdeabc");
    private final Consortium consortium = national.consortium;
    private final Traffic traffic = new Traffic(consortium, Traffic.Mix.TRANSFERS);

    PausingLeaderTest() {
        traffic.start(national.smallBanks(), 40);
        consortium.runFor(ofMillis(600));
    }

    @Test
    void aShorterPauseEndsNoViewAndTheLeaderIsNotHandedWhatWaits() {
        var relays = new ArrayList<RelayedBatch>();
        consortium.network().meter((message, _) -> {
            if (message instanceof RelayedBatch relay) relays.add(relay);
        });

        pauseLeader(80);
        assertTrue(relays.size() < consortium.members().size(), relays::toString);
        consortium.runFor(ofMillis(300));

        assertEquals(1, consortium.view());
    }

    @Test
    void norDoesItWhenNoVotesAreInFlight() {
        traffic.stop();
        consortium.runFor(ofMillis(90));

        pauseLeader(80);
        consortium.runFor(ofMillis(300));

        assertEquals(1, consortium.view());
    }

    @Test
    void aFrozenLeaderIsStillReplaced() {
        consortium.leader().pause();

        consortium.within(ofMillis(200)).await("another view", () -> consortium.view() == 2);
    }

    @Test
    void aDarkSiteGetsNoGraceEvenJustAfterAPause() {
        pauseLeader(80);
        consortium.runFor(ofMillis(200));
        assertEquals(1, consortium.view());

        national.darken(national.siteOf(consortium.leader().name()));

        consortium.within(ofMillis(120)).await("another view", () -> consortium.view() == 2);
    }

    private void pauseLeader(int millis) {
        SimNode leader = consortium.leader();
        leader.pause();
        consortium.runFor(ofMillis(millis));
        leader.resume();
    }
}
