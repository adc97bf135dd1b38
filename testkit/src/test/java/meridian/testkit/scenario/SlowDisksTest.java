package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.replica.seat.OrderingSettings;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Timeouts allow for the disks that the quorum needs. Four members have no standby.
class SlowDisksTest {
    /// Each new segment takes several syncs, so they have their real size.
    private final Consortium consortium = Simulation.withSeed(1)
            .cores(4)
            .banks(2)
            .tuned(tuning ->
                    tuning.with(OrderingSettings.DEFAULT.with(tuning.ordering().timing())))
            .start();
    private final List<SimNode> members = consortium.members();

    @Test
    void twoSlowDisksStartNoStormOfViewChanges() {
        consortium.startTraffic(3);
        members.subList(1, 3).forEach(member -> member.disk().slowSyncs(ofSeconds(1)));
        consortium.runFor(ofSeconds(10));
        long view = consortium.view();
        long height = consortium.height();
        consortium.runFor(ofSeconds(20));

        assertTrue(consortium.view() - view <= 2, consortium.view() - view + " views have ended");
        assertTrue(consortium.height() > height);
    }
}
