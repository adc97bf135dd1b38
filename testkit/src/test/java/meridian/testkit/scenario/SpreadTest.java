package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.SwapTest.acts;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import meridian.protocol.message.MembershipMessage;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Parameter;
import meridian.replica.membership.Crowding;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Seven machines in four sites each hold a member and a standby. However they fail, the seats end up spread again.
class SpreadTest {
    private static final Crowding NONE = new Crowding(0, 0);

    private final Consortium consortium = Simulation.withSeed(1)
            .cores(7)
            .standbys(7)
            .located(SpreadTest::locationOf)
            .parameter(Parameter.SILENCE_MILLIS, 2000)
            .parameter(Parameter.ABSENCE_MILLIS, 4000)
            .start();

    private static Location locationOf(String node) {
        int machine = Integer.parseInt(node.substring(node.indexOf('-') + 1));
        return new Location("site-" + (machine + 1) / 2 + "/" + machine);
    }

    @Test
    void aMemberIsReplacedFromItsOwnMachineAndNothingElseMoves() {
        consortium.node("core-5").kill();
        consortium.runFor(ofSeconds(4));
        consortium.node("core-5").start();
        consortium.runFor(ofSeconds(8));

        assertEquals(List.of("standby-5 takes the seat of core-5, which was silent"), acts(consortium));
    }

    /// The second loss would take the quorum if the seats stayed where the first had pushed them.
    @Test
    void theLedgerOutlastsTheLossOfEachSiteInTurn() {
        consortium.startTraffic(10);
        for (int site = 1; site <= 4; site++) {
            List<SimNode> lost = nodesIn("site-" + site);
            lost.forEach(SimNode::cutPower);
            consortium
                    .within(ofSeconds(10))
                    .await("the site's seats are refilled", () -> lost.stream().noneMatch(this::isSeated));
            assertEquals(
                    1,
                    Crowding.of(consortium.roster()).inSites(),
                    acts(consortium).toString());

            lost.forEach(SimNode::start);
            consortium.within(ofSeconds(15)).await("the seats are spread", this::isSpread);
        }
    }

    @Test
    void noSeatMovesWhileAMemberKeepsFallingBehind() {
        crowdByLosingMachineOne();
        assertNoSeatMovesUntilPausesEnd(consortium.node("core-4"), ofMillis(1500), ofSeconds(1));
        consortium.within(ofSeconds(5)).await("the seats are spread", this::isSpread);
    }

    @Test
    void noSeatMovesToAStandbyThatKeepsFallingBehind() {
        assertNoSeatMovesUntilPausesEnd(crowdByLosingMachineOne(), ofSeconds(3), ofMillis(100));
        assertFalse(consortium.runUntil(ofSeconds(15), this::isSpread), "its outages were forgotten at once");
        consortium.within(ofSeconds(10)).await("the seats are spread", this::isSpread);
    }

    @Test
    void aStandbyThatAnswersOnlySomeMembersDoesNotHoldUpAnother() {
        SimNode liar = crowdByLosingMachineOne();
        List<SimNode> unanswered = consortium.members().subList(0, 3);
        consortium
                .network()
                .drop(envelope -> envelope.isFrom(liar)
                        && envelope.carries(MembershipMessage.class)
                        && unanswered.stream().anyMatch(envelope::isTo));
        consortium.runFor(ofSeconds(5));
        assertFalse(isSpread());

        consortium.node("core-1").start();
        consortium.within(ofSeconds(5)).await("the seats are spread", this::isSpread);
    }

    @Test
    void aWellPlacedNodeThatFailsWheneverItIsSeatedGetsASeatEverMoreRarely() {
        SimNode liar = crowdByLosingMachineOne();
        int seatings = 0;
        for (int second = 0; second < 70; second++) {
            consortium.runFor(ofSeconds(1));
            if (isSeated(liar) && liar.isUp()) {
                liar.kill();
                seatings++;
            } else if (!isSeated(liar)) liar.start();
        }
        assertTrue(seatings >= 3 && seatings <= 5, acts(consortium).toString());
    }

    private void assertNoSeatMovesUntilPausesEnd(SimNode node, Duration pause, Duration between) {
        long epoch = consortium.committee().epoch();
        for (int round = 0; round < 4; round++) {
            node.pause();
            consortium.runFor(pause);
            node.resume();
            consortium.runFor(between);
        }
        assertEquals(epoch, consortium.committee().epoch(), acts(consortium).toString());
    }

    /// Returns the machine's standby, which alone has just been started again.
    private SimNode crowdByLosingMachineOne() {
        SimNode standby = consortium.node("standby-1");
        standby.kill();
        consortium.node("core-1").kill();
        consortium.awaitNextCommittee();
        assertEquals(new Crowding(0, 1), Crowding.of(consortium.roster()));
        standby.start();
        return standby;
    }

    private List<SimNode> nodesIn(String site) {
        return consortium.nodes().stream()
                .filter(node -> locationOf(node.name()).site().equals(site))
                .toList();
    }

    private boolean isSeated(SimNode node) {
        return consortium.roster().isSeated(node.name());
    }

    private boolean isSpread() {
        return Crowding.of(consortium.roster()).equals(NONE);
    }
}
