package meridian.testkit.live;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static meridian.testkit.live.CompatibilityTest.PORTS_LOCK;
import static meridian.testkit.live.CompatibilityTest.assertNothingWasRepaired;
import static meridian.testkit.live.FourthReleaseTest.assertExchangesStand;
import static meridian.testkit.live.FourthReleaseTest.assertProofsOfPaymentsPass;
import static meridian.testkit.live.FourthReleaseTest.assertWaitingMessagesArrive;
import static meridian.testkit.live.FourthReleaseTest.writeEveryKindOfFile;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.channels.FileChannel;
import java.util.Set;
import meridian.cli.cluster.Cluster;
import meridian.protocol.genesis.FifthRules;
import meridian.testkit.formats.FileKinds;
import meridian.testkit.formats.Gated;
import org.junit.jupiter.api.Test;

/// Release 5.0.0 runs beside this one and can be gone back to, so nothing is stored that it cannot read.
class FifthReleaseTest extends RecordedRelease {
    FifthReleaseTest() {
        super("5.0.0", "100010.62");
    }

    @Test
    void aClusterGoesOnFromItsDataAndStoresNothingThatIsNotListed() throws Exception {
        Cluster cluster = unpacked();
        Set<String> released = FileKinds.under(dir);
        try (var turns = FileChannel.open(PORTS_LOCK, CREATE, WRITE);
                var _ = turns.lock();
                var live = LiveCluster.reopen(cluster.dir())) {
            assertGoesOn(live);
            assertWaitingMessagesArrive(live);
            assertExchangesStand(live, dir);
            assertNoAlteredCopyPays(live);
            writeEveryKindOfFile(live, dir);
            live.run("down").succeeded();
        }
        Set<String> kinds = FileKinds.under(dir);
        kinds.removeAll(released);
        Gated.assertListed(kinds);
        assertFalse(kinds.toString().contains(FifthRules.FOLDER_MARK), "a folder was marked before the switch");

        try (var turns = FileChannel.open(PORTS_LOCK, CREATE, WRITE);
                var _ = turns.lock();
                var live = LiveCluster.reopen(cluster.dir())) {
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
