package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;

import meridian.protocol.roster.Role;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.disk.Volume;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// When a restarted standby loads its state.
class StandbyStartTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).standbys(1).start();
    private final SimNode standby = consortium.nodes(Role.STANDBY).getFirst();

    @BeforeEach
    void run() {
        consortium.awaitService();
        consortium.runFor(ofSeconds(2));
    }

    @Test
    void itLeavesItsHostToTheMembersUntilTheLedgerRuns() {
        stopAllForAWhile();
        standby.start();
        consortium.members().subList(0, 2).forEach(SimNode::start);
        consortium.runFor(ofSeconds(2));
        assertFalse(hasState());

        consortium.members().subList(2, 4).forEach(SimNode::start);
        consortium.within(ofSeconds(2)).await("its state", this::hasState);
    }

    @Test
    void itLoadsAllTheSameIfTheLedgerStaysDown() {
        stopAllForAWhile();
        standby.start();
        consortium.within(ofSeconds(6)).await("its state", this::hasState);
    }

    @Test
    void itLoadsAtOnceBesideARunningLedger() {
        standby.restart();
        consortium.within(ofSeconds(1)).await("its state", this::hasState);
    }

    @Test
    void itLoadsAsSoonAsItLearnsOfItsSeat() {
        standby.kill();
        Volume beforeTheSwap = standby.disk().copy();
        standby.start();
        SimNode leaver = consortium.members().getLast();
        leaver.kill();
        consortium
                .within(ofSeconds(90))
                .await("a seat", () -> consortium.members().contains(standby));
        consortium.runFor(ofSeconds(1));
        stopAllForAWhile();
        standby.restore(beforeTheSwap);
        standby.start();
        consortium.node("core-1").start();
        consortium.within(ofSeconds(1)).await("its state", this::hasState);
    }

    private void stopAllForAWhile() {
        consortium.nodes().stream().filter(SimNode::isUp).forEach(SimNode::kill);
        consortium.runFor(ofSeconds(10));
    }

    private boolean hasState() {
        return standby.replica().follower().status().isFollowing();
    }
}
