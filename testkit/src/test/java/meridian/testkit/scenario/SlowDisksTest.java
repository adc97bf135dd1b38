package meridian.testkit.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Consumer;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.roster.Parameter;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Bytes;
import meridian.replica.seat.OrderingSettings;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.network.Interference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Timeouts, swaps and new keys allow for the disks that the quorum needs.
class SlowDisksTest {
    @Test
    void twoSlowDisksStartNoStormOfViewChanges() {
        Consortium consortium = busyWith(4, 0);
        consortium.members().subList(1, 3).forEach(member -> member.disk().slowSyncs(ofSeconds(1)));
        consortium.runFor(ofSeconds(10));
        assertCalmFor20Seconds(consortium);
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 1000, 1500})
    void aDeadMemberIsReplacedWhileTheQuorumNeedsASlowDisk(int syncMillis) {
        Consortium consortium = busyWith(4, 1);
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
        Consortium consortium = busyWith(4, 0);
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

    @ParameterizedTest
    @CsvSource({"4, 0, 2", "7, 1, 3", "7, 1, 2", "7, 1, 1"})
    void norDoesOneThatHasLostSomeOfItsLinks(int seats, int dead, int lostLinks) {
        Consortium consortium = busyWith(seats, 0);
        List<SimNode> members = consortium.members();
        members.get(1).disk().steadySyncs(ofMillis(1200));
        members.subList(seats - 1 - dead, seats - 1).forEach(SimNode::kill);
        SimNode cut = members.getLast();
        for (SimNode other : members.subList(1, 1 + lostLinks)) {
            consortium
                    .network()
                    .drop(sent -> (sent.isFrom(cut) && sent.isTo(other)) || (sent.isFrom(other) && sent.isTo(cut)));
        }
        consortium.runFor(ofSeconds(20));
        assertCalmFor20Seconds(consortium);
        assertCalmFor20Seconds(consortium);
    }

    @ParameterizedTest
    @CsvSource({"500, -3600, 0", "500, -3, 0", "0, -3600, 1000", "500, 0, 1500", "300, 0, 300"})
    void twoMembersThatAreSlowInDifferentWaysStartNoStorm(int syncMillis, int clockSeconds, int delayMillis) {
        Consortium consortium = busyWith(4, 0);
        List<SimNode> members = consortium.members();
        if (syncMillis > 0) members.get(1).disk().steadySyncs(ofMillis(syncMillis));
        members.get(2).setClockError(ofSeconds(clockSeconds));
        SimNode far = members.get(3);
        consortium.network().delay(sent -> sent.isFrom(far), ofMillis(delayMillis));
        consortium.runFor(ofSeconds(10));
        assertCalmFor20Seconds(consortium);
    }

    @Test
    void norDoesALiarThatSendsOnlySomeOfItsVotes() {
        Consortium consortium = busyWith(4, 0);
        consortium.members().get(1).disk().steadySyncs(ofMillis(500));
        SimNode liar = consortium.members().getLast();
        consortium
                .network()
                .drop(sent -> sent.isFrom(liar)
                        && sent.message() instanceof ConsensusMessage.Voted(var vote)
                        && vote.statement().kind() == Vote.Kind.FINALIZE);
        consortium.runFor(ofSeconds(20));
        assertCalmFor20Seconds(consortium);
    }

    /// The disks differ by about one part in a hundred, so that their syncs drift apart as real ones do.
    @Test
    void nobodyIsSwappedOutWhenAllDisksAreEquallySlow() {
        Consortium consortium = busy(Simulation.withSeed(1).standbys(1).parameter(Parameter.SLOWNESS_MILLIS, 3000));
        consortium.runFor(ofSeconds(1));
        List<SimNode> members = consortium.members();
        long epoch = consortium.committee().epoch();
        List<SimNode> nodes = consortium.nodes();
        for (int i = 0; i < nodes.size(); i++) nodes.get(i).disk().steadySyncs(ofMillis(600 + 2 * i));

        var _ = consortium.runUntil(ofSeconds(100), () -> consortium.committee().epoch() > epoch);

        assertEquals(members, consortium.members(), SwapTest.acts(consortium)::toString);
    }

    @Test
    void aSlowDiskThatNoQuorumNeedsStretchesNoTimeoutAfterAStorm() {
        Consortium consortium = afterAStorm(7, member -> member.disk().steadySyncs(ofSeconds(2)));
        SimNode leader = consortium.leader();
        consortium.network().drop(sent -> sent.isFrom(leader));
        long view = consortium.view();

        consortium.within(ofSeconds(4)).await("the next view", () -> consortium.view() > view);
    }

    @Test
    void norDoesASlowClockThatNoneNeedsHoldLedgerTime() {
        Consortium consortium = afterAStorm(4, member -> member.setClockError(ofHours(-1)));
        SimNode right = consortium.members().getFirst();
        long before = right.replica().follower().status().certifiedTimeMillis();
        consortium.runFor(ofSeconds(10));

        long passed = right.replica().follower().status().certifiedTimeMillis() - before;
        assertTrue(passed > 7000, "ledger time went on by " + passed + " ms");
    }

    /// The last member has the fault. Leaders are then cut off in turn, until f+3 views have ended.
    private static Consortium afterAStorm(int seats, Consumer<SimNode> fault) {
        Consortium consortium = busyWith(seats, 0);
        fault.accept(consortium.members().getLast());
        consortium.runFor(ofSeconds(5));
        for (int i = 0; i < seats / 3 + 3; i++) {
            SimNode leader = consortium.leader();
            long view = consortium.view();
            Interference cut = consortium.network().drop(sent -> sent.isFrom(leader));
            consortium.within(ofSeconds(20)).await("the next view", () -> consortium.view() > view);
            cut.end();
            consortium.runFor(ofMillis(500));
        }
        consortium.runFor(ofSeconds(15));
        return consortium;
    }

    /// The last member is heard as often as ever, and sends no votes.
    private static Consortium withAMuteMember(boolean sendsHeartbeats, Consumer<SimNode> faultOfAnother) {
        Consortium consortium = busyWith(4, 0);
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

    private static Consortium busyWith(int seats, int standbys) {
        return busy(Simulation.withSeed(1).cores(seats).standbys(standbys));
    }

    /// Each new segment takes several syncs, so they have their real size.
    static Consortium busy(Simulation plan) {
        Consortium consortium = plan.banks(2)
                .tuned(tuning -> tuning.with(
                        OrderingSettings.DEFAULT.with(tuning.ordering().timing())))
                .start();
        consortium.startTraffic(3);
        return consortium;
    }
}
