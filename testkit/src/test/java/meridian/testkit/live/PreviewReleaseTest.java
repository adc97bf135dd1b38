package meridian.testkit.live;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static meridian.testkit.live.CompatibilityTest.PORTS_LOCK;
import static meridian.testkit.live.CompatibilityTest.assertNothingWasRepaired;
import static meridian.testkit.live.FourthReleaseTest.assertExchangesStand;
import static meridian.testkit.live.FourthReleaseTest.assertProofsOfPaymentsPass;
import static meridian.testkit.live.FourthReleaseTest.assertWaitingMessagesArrive;

import java.nio.channels.FileChannel;
import meridian.cli.cluster.Cluster;
import org.junit.jupiter.api.Test;

/// The preview of 6.0.0 was the first to keep a bank's credits and waiting messages in one store.
class PreviewReleaseTest extends RecordedRelease {
    PreviewReleaseTest() {
        super("6.0.0-preview", "100010.62");
    }

    @Test
    void aClusterGoesOnFromItsDataAndKnowsEveryCredit() throws Exception {
        Cluster cluster = unpacked();
        try (var turns = FileChannel.open(PORTS_LOCK, CREATE, WRITE);
                var _ = turns.lock();
                var live = LiveCluster.reopen(cluster.dir())) {
            assertGoesOn(live);
            assertWaitingMessagesArrive(live);
            assertExchangesStand(live, dir);
            assertGoesOnAfterTheSwitch(live);
            assertExchangesStand(live, dir);
        }
        assertNothingWasRepaired(cluster);
    }

    @Test
    void itsProofsOfPaymentsPass() throws Exception {
        assertProofsOfPaymentsPass(unpacked().genesisFile(), dir);
    }
}
