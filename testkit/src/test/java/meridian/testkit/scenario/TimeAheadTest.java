package meridian.testkit.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.Plots.assertServes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import meridian.protocol.act.Change;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.roster.Parameter;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Every clock was two hours fast for a second, so ledger time now stands still.
class TimeAheadTest {
    private static Consortium aheadWith(int standbys) {
        var consortium = Simulation.withSeed(1).cores(4).standbys(standbys).start();
        putAhead(consortium);
        return consortium;
    }

    static void putAhead(Consortium consortium) {
        consortium.nodes().forEach(node -> node.setClockError(ofHours(2)));
        consortium.runFor(ofSeconds(1));
        consortium.nodes().forEach(node -> node.setClockError(Duration.ZERO));
        consortium.runFor(ofSeconds(1));
    }

    private static long ledgerMillis(Consortium consortium) {
        return consortium.chain().commitAt(consortium.height()).timeMillis();
    }

    @Test
    void oneDeadMemberAfterAnotherIsReplaced() {
        var consortium = aheadWith(4);
        long stillMillis = ledgerMillis(consortium);
        for (SimNode dead : consortium.members()) {
            dead.kill();
            consortium
                    .within(ofSeconds(15))
                    .await("its swap", () -> !consortium.roster().isSeated(dead.name()));
            assertServes(consortium);
        }
        assertEquals(stillMillis, ledgerMillis(consortium));
    }

    @Test
    void aFifthNewKeyComesWithinAMinuteAndNoSoonerThanUsual() {
        var consortium = aheadWith(0);
        SimNode node = consortium.members().getLast();
        Duration first = consortium.now();
        for (int key = 1; key <= 5; key++) {
            int fences = key;
            node.wipe();
            node.start();
            consortium.within(ofSeconds(50)).await("its key", () -> node.fences() == fences && node.isVoting());
        }
        assertFalse(consortium.now().minus(first).compareTo(ofSeconds(30)) < 0);
    }

    @Test
    void afterAnOutageAMemberStillHasAMinuteToStart() {
        var consortium = Simulation.withSeed(1).cores(7).standbys(1).start();
        putAhead(consortium);

        assertSlowStarterKeepsItsSeat(consortium, () -> {});
    }

    @Test
    void soItHasIfTheClocksAreSlowAtTheStartAndSetRightLater() {
        var consortium = Simulation.withSeed(1).cores(7).standbys(1).start();
        consortium.runFor(ofSeconds(1));
        consortium.nodes().forEach(node -> node.setClockError(ofHours(-1)));

        assertSlowStarterKeepsItsSeat(
                consortium, () -> consortium.nodes().forEach(node -> node.setClockError(Duration.ZERO)));
    }

    private static void assertSlowStarterKeepsItsSeat(Consortium consortium, Runnable afterTheStart) {
        SimNode slow = consortium.members().getLast();
        consortium.nodes().forEach(SimNode::cutPower);
        consortium.runFor(ofSeconds(5));
        consortium.nodes().stream().filter(node -> !node.equals(slow)).forEach(SimNode::start);
        consortium.runFor(ofMillis(20));
        afterTheStart.run();

        consortium.runFor(ofSeconds(45));
        assertTrue(consortium.roster().isSeated(slow.name()), "it had no time to start");
        consortium
                .within(ofSeconds(25))
                .await("its swap", () -> !consortium.roster().isSeated(slow.name()));
    }

    @Test
    void aNodeThatGetsNoBlocksKnowsThatItIsBehind() {
        var consortium = aheadWith(1);
        SimNode standby = consortium.node("standby-1");
        var starved = consortium
                .network()
                .drop(sent -> sent.isTo(standby)
                        && !sent.carries(FollowMessage.Offer.class)
                        && !sent.carries(ConsensusMessage.Heartbeat.class));

        consortium.runFor(ofSeconds(8));
        for (int look = 0; look < 50; look++) {
            assertFalse(standby.replica().catchup().isCurrent(), "it calls itself current");
            consortium.runFor(ofMillis(100));
        }
        starved.end();
        consortium
                .within(ofSeconds(10))
                .await("it is current", standby.replica().catchup()::isCurrent);
    }

    @Test
    void aNodeWhoseOwnClockIsFastStillOffersAnAct() {
        var consortium = Simulation.withSeed(1).cores(4).start();
        SimNode fast = consortium.members().getLast();
        fast.setClockError(ofHours(2));
        Plots.enact(
                consortium,
                fast,
                new Change.SetParameter(Parameter.SILENCE_MILLIS, 7000),
                consortium.roster().banks());
    }
}
