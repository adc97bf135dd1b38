package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Traffic;
import org.junit.jupiter.api.Test;

/// The leader's site has just gone dark, so every block needs nine of the ten members that are left. No other
/// leader would get their votes sooner.
class BareQuorumTest {
    private final NationalLoad national = new NationalLoad("abcdeabcdeabc");
    private final Consortium consortium = national.consortium;

    BareQuorumTest() {
        new Traffic(consortium, Traffic.Mix.TRANSFERS).start(national.smallBanks(), 40);
        consortium.runFor(ofMillis(600));
        national.darken(0);
    }

    @Test
    void theBacklogMayTakeItsTimeToReachTheDisks() {
        consortium.await("another view", () -> consortium.view() == 2);
        consortium.runFor(ofMillis(30));

        consortium.members().forEach(member -> member.holdUp("journal", ofMillis(150)));
        consortium.runFor(ofMillis(600));

        assertEquals(2, consortium.view());
    }

    @Test
    void votersThatLagCostTheLeaderNothing() {
        for (int seat : new int[] {6, 8, 9}) lagEverMore(consortium.members().get(seat), 60);

        consortium.runFor(ofMillis(1500));

        assertEquals(2, consortium.view());
    }

    @Test
    void theDarkLeaderIsNotHandedWhatWaits() {
        var relays = new ArrayList<RelayedBatch>();
        consortium.network().meter((message, _) -> {
            if (message instanceof RelayedBatch relay) relays.add(relay);
        });

        consortium.runFor(ofMillis(400));

        assertTrue(relays.size() < consortium.members().size(), relays::toString);
    }

    @Test
    void theNextOpenersSiteTakesTurnsSinceItsLossWouldStopTheLedgerAnyway() {
        consortium
                .within(ofSeconds(8))
                .await("its turn", () -> national.siteOf(consortium.leader().name()) == 2);

        assertEquals(2, consortium.view());
    }

    private void lagEverMore(SimNode member, int millis) {
        member.holdUp("ordering", ofMillis(millis));
        consortium.after(ofMillis(millis + 5L), () -> lagEverMore(member, Math.min(millis + 20, 160)));
    }
}
