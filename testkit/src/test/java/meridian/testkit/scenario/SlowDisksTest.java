package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Consumer;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.wire.Bytes;
import meridian.replica.seat.OrderingSettings;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Timeouts, swaps and new keys allow for the disks that the quorum needs. There are four members.
class SlowDisksTest {
    @Test
    void twoSlowDisksStartNoStormOfViewChanges() {
        Consortium consortium = busyWith(0);
        consortium.members().subList(1, 3).forEach(member -> member.disk().slowSyncs(ofSeconds(1)));
        consortium.runFor(ofSeconds(10));
        assertCalmFor20Seconds(consortium);
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 1000, 1500})
    void aDeadMemberIsReplacedWhileTheQuorumNeedsASlowDisk(int syncMillis) {
        Consortium consortium = busyWith(1);
        List<SimNode> members = consortium.members();
        members.get(1).disk().steadySyncs(ofMillis(syncMillis));
        consortium.runFor(ofSeconds(2));
        members.get(3).kill();

        consortium
                .within(ofSeconds(40))
                .await(
                        "the swap",
                        () -> !consortium.roster().isSeated(members.get(3).name()));
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 1000, 1500})
    void aWipedMemberGetsItsKeyWhileTheQuorumNeedsASlowDisk(int syncMillis) {
        Consortium consortium = busyWith(0);
        List<SimNode> members = consortium.members();
        members.get(1).disk().steadySyncs(ofMillis(syncMillis));
        consortium.runFor(ofSeconds(2));
        long epoch = consortium.committee().epoch();
        members.get(3).wipe();
        members.get(3).start();

        consortium
                .within(ofSeconds(40))
                .await("its key", () -> consortium.committee().epoch() > epoch);
    }

    @Test
    void aMemberThatIsHeardAndSendsNoHeartbeatDoesNotPassForAQuickVoter() {
        Consortium consortium = withAMuteMember(false, member -> member.disk().slowSyncs(ofSeconds(1)));
        consortium.runFor(ofSeconds(10));
        assertCalmFor20Seconds(consortium);
    }

    @Test
    void norForLongDoesOneThatClaimsQuickSyncs() {
        Consortium consortium = withAMuteMember(true, member -> member.disk().slowSyncs(ofSeconds(1)));
        consortium.runFor(ofSeconds(20));
        assertCalmFor20Seconds(consortium);
    }

    @Test
    void norDoesItsClockPassForAVotersBesideOneThatIsSlow() {
        Consortium consortium = withAMuteMember(true, member -> member.setClockError(ofSeconds(-5)));
        consortium.runFor(ofSeconds(20));
        assertCalmFor20Seconds(consortium);
    }

    /// The last member is heard as often as ever, and sends no votes.
    private static Consortium withAMuteMember(boolean sendsHeartbeats, Consumer<SimNode> faultOfAnother) {
        Consortium consortium = busyWith(0);
        faultOfAnother.accept(consortium.members().get(1));
        consortium.runFor(ofSeconds(2));
        SimNode mute = consortium.members().get(3);
        consortium.network().alter(sent -> {
            if (!sent.isFrom(mute) || !(sent.message() instanceof ConsensusMessage)) return List.of(sent.message());
            boolean isHeartbeat = sent.message() instanceof Heartbeat;
            if (isHeartbeat && sendsHeartbeats) return List.of(sent.message());
            return isHeartbeat ? List.of(new OfferAct(new Bytes(new byte[1]))) : List.of();
        });
        return consortium;
    }

    private static void assertCalmFor20Seconds(Consortium consortium) {
        long view = consortium.view();
        long height = consortium.height();
        consortium.runFor(ofSeconds(20));

        assertTrue(consortium.view() - view <= 2, consortium.view() - view + " views have ended");
        assertTrue(consortium.height() > height);
    }

    /// Each new segment takes several syncs, so they have their real size.
    private static Consortium busyWith(int standbys) {
        Consortium consortium = Simulation.withSeed(1)
                .cores(4)
                .standbys(standbys)
                .banks(2)
                .tuned(tuning -> tuning.with(
                        OrderingSettings.DEFAULT.with(tuning.ordering().timing())))
                .start();
        consortium.startTraffic(3);
        return consortium;
    }
}
