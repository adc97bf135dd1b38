package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;

import meridian.replica.follower.FollowerSettings;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Costs;
import org.junit.jupiter.api.Test;

/// Service resumes in time with the spacing of snapshots that real processes have.
class BlackoutTest {
    /// A small block takes about a kilobyte.
    private static final long NANOS_PER_STORED_BYTE = 5000;

    private static final long USUAL_WORK = FollowerSettings.defaults().snapshotWork();

    @Test
    void membersThatShareCoresResumeWithinTenSecondsOfABlackout() {
        Plots.assertServes(afterABlackout(USUAL_WORK, 20));
    }

    /// Twelve times the setting gives a small ledger the unit of work that 15 million accounts have, though not
    /// their count of blocks.
    @Test
    void soDoThoseOfALargeLedger() {
        Plots.assertServes(afterABlackout(12 * USUAL_WORK, 20));
    }

    @Test
    void alsoJustBeforeTheirNextSnapshotIsWritten() {
        Plots.assertServes(afterABlackout(12 * USUAL_WORK, 24));
    }

    /// On twelve shared cores, cold members took about 5 ms to replay each small block.
    private static Consortium afterABlackout(long snapshotWork, int afterSeconds) {
        Consortium consortium = Simulation.withSeed(1)
                .cores(4)
                .banks(2)
                .tuned(tuning -> tuning.with(tuning.follower().withSizes(snapshotWork, 1, 16 << 10)))
                .start();
        var traffic = consortium.startTraffic(100);
        consortium.runFor(ofSeconds(afterSeconds));
        traffic.stop();
        consortium.members().forEach(Host::cutPower);

        var cold = new Costs(0, 0, 0, 0, 0, NANOS_PER_STORED_BYTE, 0);
        consortium.members().forEach(member -> member.limitCores(1, cold));
        consortium.members().forEach(Host::start);
        return consortium;
    }
}
