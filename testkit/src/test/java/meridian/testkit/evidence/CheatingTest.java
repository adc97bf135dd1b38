package meridian.testkit.evidence;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import meridian.protocol.evidence.Offence;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.roster.Role;
import meridian.testkit.adversary.Accuser;
import meridian.testkit.adversary.Concealer;
import meridian.testkit.adversary.Equivocator;
import meridian.testkit.adversary.FalseCommitter;
import meridian.testkit.adversary.Flooder;
import meridian.testkit.adversary.Foreigner;
import meridian.testkit.adversary.GatewayWhisperer;
import meridian.testkit.adversary.Overstayer;
import meridian.testkit.adversary.ProofReplayer;
import meridian.testkit.adversary.Skipper;
import meridian.testkit.adversary.Smokescreen;
import meridian.testkit.adversary.Trickler;
import meridian.testkit.adversary.Whisperer;
import meridian.testkit.adversary.Withholder;
import meridian.testkit.adversary.WrongData;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.network.Interference;
import org.junit.jupiter.api.Test;

/// With at most f liars: each offence is proved within 5 s and punished within 10, and nobody else is accused.
class CheatingTest {
    private final Scene scene = Scene.start(4);
    private final Consortium consortium = scene.consortium();
    private final SimNode cheat = consortium.voters().get(2);

    @Test
    void aLeaderThatProposesTwoBlocksIsCaughtAndReplaced() {
        SimNode leader = consortium.leader();
        leader.corrupt(new Equivocator());
        assertCaught(leader, Offence.TWO_BLOCKS);
    }

    @Test
    void oneVoteShownToOneMemberIsEnough() {
        cheat.corrupt(new Whisperer(consortium.voters().getLast().name()));
        assertCaught(cheat, Offence.TWO_BLOCKS);
    }

    @Test
    void oneCommitShownToOneGatewayIsEnough() {
        cheat.corrupt(new GatewayWhisperer(consortium.bank(1).index()));
        assertCaught(cheat, Offence.TWO_RESULTS);
    }

    @Test
    void hidingTheTrueCommitDoesNotHelp() {
        cheat.corrupt(new FalseCommitter());
        assertCaught(cheat, Offence.TWO_HISTORIES);
    }

    @Test
    void denyingAFinalizeIsCaught() {
        cheat.corrupt(new Skipper());
        assertCaught(cheat, Offence.FINALIZE_AND_SKIP);
    }

    @Test
    void signingPastTheEndOfAnEpochIsCaught() {
        cheat.corrupt(new Overstayer());
        consortium.voters().getLast().kill();
        consortium.awaitNextCommittee();
        assertCaught(cheat, Offence.PAST_THE_END);
    }

    @Test
    void neitherAConcealingStandbyNorPausedWatchersHideACheat() {
        consortium.nodes(Role.STANDBY).getFirst().corrupt(new Concealer());
        consortium.nodes(Role.WATCHER).subList(0, 3).forEach(SimNode::pause);
        cheat.corrupt(new Whisperer(consortium.leader().name()));
        assertCaught(cheat, Offence.TWO_BLOCKS);
    }

    @Test
    void aWatcherThatGetsNoBlocksStillHoldsTheProof() {
        consortium.network().drop(envelope -> envelope.message() instanceof FollowMessage);
        consortium.runFor(ofSeconds(2));
        cheat.corrupt(new Whisperer(consortium.leader().name()));
        assertEquals(Offence.TWO_BLOCKS, scene.awaitProofAgainst(cheat));
    }

    @Test
    void soDoesItOfAnEpochThatBeganWithoutIt() {
        consortium
                .network()
                .drop(sent -> sent.isTo(scene.watcher())
                        && (sent.carries(FollowMessage.Blocks.class) || sent.carries(FollowMessage.Manifest.class)));
        consortium.voters().getLast().kill();
        consortium
                .within(ofSeconds(15))
                .await("a swap", () -> consortium.committee().epoch() > 1);
        consortium.runFor(ofSeconds(2));
        SimNode voter = consortium.voters().getFirst();
        voter.corrupt(new Whisperer(consortium.leader().name()));

        assertEquals(Offence.TWO_BLOCKS, scene.awaitProofAgainst(voter));
    }

    @Test
    void withNoQuorumTheProofComesAtOnceAndTheSwapAfterTheOutage() {
        List<SimNode> down = consortium.voters().subList(3, 6);
        SimNode leader = consortium.leader();
        down.forEach(SimNode::kill);
        leader.corrupt(new Equivocator());
        assertEquals(Offence.TWO_BLOCKS, scene.awaitProofAgainst(leader));
        consortium.runFor(ofSeconds(3));
        assertTrue(consortium.roster().isSeated(leader.name()));

        down.forEach(SimNode::start);
        scene.awaitReplacementOf(leader, ofSeconds(10));
        scene.assertGoesOnAccusingOnly(leader);
    }

    @Test
    void aProofSurvivesAPowerLossEverywhere() {
        cheat.corrupt(new Skipper());
        scene.awaitProofAgainst(cheat);
        consortium.hosts().forEach(Host::cutPower);
        scene.watcher().start();
        assertEquals(List.of(cheat.name()), Scene.accusedBy(scene.watcher()));

        consortium.startAll();
        scene.awaitReplacementOf(cheat, ofSeconds(10));
    }

    @Test
    void forgedProofsEvictNobody() {
        consortium.nodes(Role.WATCHER).getFirst().corrupt(new Accuser());
        cheat.corrupt(new Accuser());
        consortium.runFor(ofSeconds(3));
        assertEquals(consortium.genesis().roster().committee(), consortium.committee());
        scene.assertGoesOnAccusingOnly();
    }

    @Test
    void aFloodOfVotesStopsNeitherPaymentsNorTheProofAgainstAnother() {
        consortium.voters().getFirst().corrupt(new Flooder());
        consortium.runFor(ofSeconds(1));
        cheat.corrupt(new Whisperer(consortium.leader().name()));
        assertCaught(cheat, Offence.TWO_BLOCKS);
    }

    @Test
    void aFloodDoesNotHideTheFloodersOwnConflict() {
        cheat.corrupt(new Smokescreen(consortium.leader().name()));
        consortium.runFor(ofSeconds(3));
        assertCaught(cheat, Offence.TWO_BLOCKS);
    }

    @Test
    void replayedAndForeignProofsEvictNobodyElse() {
        scene.watcher().corrupt(new ProofReplayer());
        consortium.voters().getLast().corrupt(new Foreigner());
        cheat.corrupt(new Skipper(consortium.leader().name()));
        assertCaught(cheat, Offence.FINALIZE_AND_SKIP);
        consortium.runFor(ofSeconds(2));
        assertEquals(2, consortium.committee().epoch());
    }

    @Test
    void withheldDataStopsNoPayment() {
        consortium.leader().corrupt(new Withholder());
        cheat.corrupt(new Withholder());
        consortium.runFor(ofSeconds(2));
        scene.assertGoesOnAccusingOnly();
    }

    @Test
    void watchersFindAnotherSourceWhenTheStandbysLieOrTrickle() {
        consortium.nodes(Role.STANDBY).getFirst().corrupt(new WrongData());
        consortium.nodes(Role.STANDBY).getLast().corrupt(new Trickler(ofSeconds(1)));
        consortium.runFor(ofSeconds(5));
        long height = consortium.height();
        consortium.runFor(ofSeconds(2));
        for (SimNode watcher : consortium.nodes(Role.WATCHER)) {
            assertTrue(requireNonNull(Scene.reportOf(watcher).checked()).height() >= height, watcher + " lags");
        }
        scene.assertGoesOnAccusingOnly();
    }

    @Test
    void crashesRestoresPartitionsAndSwapsAccuseNobody() {
        SimNode restored = consortium.leader();
        Volume backup = restored.disk().copy();
        consortium.runFor(ofSeconds(1));
        restored.restore(backup);
        restored.start();
        consortium.awaitNextCommittee();

        Interference partition =
                consortium.network().isolate(consortium.members().subList(0, 3));
        consortium.runFor(ofSeconds(2));
        consortium.leader().cutPower();
        partition.end();
        consortium.awaitNextCommittee();
        consortium.startAll();
        consortium.runFor(ofSeconds(3));
        scene.assertGoesOnAccusingOnly();
    }

    private void assertCaught(SimNode culprit, Offence offence) {
        Duration start = consortium.now();
        assertEquals(offence, scene.awaitProofAgainst(culprit));
        scene.awaitReplacementOf(culprit, ofSeconds(10).minus(consortium.now().minus(start)));
        scene.assertGoesOnAccusingOnly(culprit);
    }
}
