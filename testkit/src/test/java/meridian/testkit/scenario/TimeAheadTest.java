package meridian.testkit.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.Plots.assertServes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.time.Duration;
import meridian.protocol.act.Change;
import meridian.protocol.roster.Parameter;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Every clock was two hours fast for a second, so ledger time now stands still.
class TimeAheadTest {
    private static Consortium aheadWith(int standbys) {
        var consortium = Simulation.withSeed(1).cores(4).standbys(standbys).start();
        consortium.nodes().forEach(node -> node.setClockError(ofHours(2)));
        consortium.runFor(ofSeconds(1));
        consortium.nodes().forEach(node -> node.setClockError(Duration.ZERO));
        consortium.runFor(ofSeconds(1));
        return consortium;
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
