package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// The allowance of epochs leaves no seat without a vote, and gives way for nothing else.
class NeededEpochsTest {
    private static final int ALLOWANCE = 12;

    @Test
    void aMemberGetsANewKeyHoweverOftenItHasLostItsDisk() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(1).start();

        loseDisks(consortium, consortium.members().getLast(), ALLOWANCE + 4);
    }

    @Test
    void aStandbyThatIsReadyTakesTheSeatInsteadAndTheBankSitsAgainOnceItIsNeeded() {
        Consortium consortium =
                Simulation.withSeed(1).cores(4).standbys(1).banks(1).start();
        SimNode unlucky = consortium.members().getLast();
        SimNode standby = consortium.node("standby-1");
        standby.kill();
        loseDisks(consortium, unlucky, ALLOWANCE);
        standby.start();
        consortium.runFor(ofSeconds(30));
        long epoch = consortium.committee().epoch();

        unlucky.wipe();
        unlucky.start();
        consortium.within(ofSeconds(40)).await("its swap", standby::isVoting);
        consortium.runFor(ofSeconds(10));
        assertEquals(epoch + 1, consortium.committee().epoch());

        consortium.members().getFirst().kill();
        consortium.within(ofSeconds(15)).await("its seat", unlucky::isVoting);
        Plots.assertServes(consortium);
    }

    private static void loseDisks(Consortium consortium, SimNode unlucky, int times) {
        for (int loss = 1; loss <= times; loss++) {
            unlucky.wipe();
            unlucky.start();
            consortium.within(ofSeconds(40)).await("its new key, number " + loss, unlucky::isVoting);
        }
    }
}
