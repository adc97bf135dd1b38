package meridian.testkit.live;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static meridian.testkit.live.CompatibilityTest.PORTS_LOCK;
import static meridian.testkit.live.CompatibilityTest.assertNothingWasRepaired;

import java.nio.channels.FileChannel;
import meridian.cli.cluster.Cluster;
import org.junit.jupiter.api.Test;

class ThirdReleaseTest extends RecordedRelease {
    ThirdReleaseTest() {
        super("3.0.0", "100018.58");
    }

    @Test
    void aClusterGoesOnFromItsData() throws Exception {
        Cluster cluster = unpacked();
        try (var turns = FileChannel.open(PORTS_LOCK, CREATE, WRITE);
                var _ = turns.lock();
                var live = LiveCluster.reopen(cluster.dir())) {
            assertGoesOn(live);
            assertGoesOnAfterTheSwitch(live);
        }
        assertNothingWasRepaired(cluster);
    }
}
