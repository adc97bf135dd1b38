package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Role;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.adversary.Equivocator;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// What holds at the limits of ordering and membership, which docs/limits.md argues, and two known stops.
class LimitsOfOrderingTest {
    @Test
    void aViewWhoseProposerSignedTwoBranchesWaitsOnlyUntilOneMoreMemberReturns() {
        Consortium consortium = withTwoBranchesAndTheLastMemberDown();
        long height = consortium.height();
        consortium.runFor(Plots.PROMISED);
        assertEquals(height, consortium.height(), "either branch may have a certificate");

        consortium.members().get(3).start();

        Plots.assertServes(consortium);
    }

    @Test
    void anOutageInsideASwapEndsOnceBothCommitteesHaveAQuorum() {
        Consortium consortium = afterAPowerCutInsideASwap();
        List<SimNode> members = consortium.nodes().subList(0, 7);

        members.subList(3, 7).forEach(Host::start);
        consortium.node("standby-1").start();
        Payment waiting = consortium.bank(0).account(0).pay(consortium.bank(0).account(1), 1);
        consortium.runFor(Plots.PROMISED);
        assertFalse(waiting.isAnswered() && waiting.status().isCertified(), "one committee's quorum was enough");

        members.get(2).start();

        Plots.assertServes(consortium);
    }

    @Test
    void aMemberThatLiarsAndFHonestOnesEvictIsNotConvictedAndServiceGoesOn() {
        Consortium consortium = Simulation.withSeed(1)
                .cores(7)
                .standbys(1)
                .banks(1)
                .parameter(Parameter.SILENCE_MILLIS, 1000)
                .start();
        List<SimNode> members = consortium.members();
        SimNode victim = members.getLast();

        // Two liars complain exactly as they would if they did not hear it either.
        members.subList(0, 2).forEach(SimNode::distrust);
        consortium.network().cutOneWay(List.of(victim), members.subList(0, 4));
        consortium.runFor(ofSeconds(5));

        assertEquals(Role.STANDBY, consortium.roster().roleOf(victim.name()));
        Plots.assertServes(consortium);
    }

    /// No honest node can tell this disk from one that was only switched off, so it counts as one of the f liars.
    @Test
    void anOldDiskWhoseLostVotesReachedOnlyOneStoppedMemberForksNothing() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(1).start();
        List<SimNode> members = consortium.members();
        SimNode witness = members.get(1);
        SimNode old = members.getLast();
        old.distrust();
        var cut = consortium.network().drop(sent -> sent.isFrom(old) && !sent.isTo(witness));
        var late = consortium.network().delay(sent -> sent.isFrom(old) && sent.isTo(witness), ofMillis(300));
        consortium.runFor(ofMillis(100));
        var image = old.disk().copy();
        consortium.runFor(ofSeconds(1));
        old.kill();
        witness.kill();
        cut.end();
        late.end();

        old.restore(image);
        old.start();
        consortium.runFor(ofSeconds(3));

        assertEquals(0, old.fences());
        Plots.assertServes(consortium);
    }

    /// A standby that lies looks honest until it does.
    @Test
    void aLyingStandbyThatWinsASeatByCrowdingIsOneOfTheFLiars() {
        Consortium consortium = Simulation.withSeed(1)
                .cores(4)
                .standbys(1)
                .banks(1)
                .located(node -> new Location(node.equals("core-2") ? "core-1" : node))
                .parameter(Parameter.SILENCE_MILLIS, 1000)
                .start();
        SimNode liar = consortium.node("standby-1");
        consortium.await("its seat", () -> consortium.members().contains(liar));

        liar.corrupt(new Equivocator());
        consortium.startTraffic(100);
        consortium.runFor(ofSeconds(5));

        Plots.assertServes(consortium);
    }

    @Test
    @KnownBug("no view has opened")
    void aQuorumOpensAViewAfterAProposerSignedTwoBranches() {
        Consortium consortium = withTwoBranchesAndTheLastMemberDown();
        consortium.members().getFirst().reform();

        assertResumes(consortium, "no view has opened");
    }

    /// The member that was leaving is one of the five, and its successor stays down.
    @Test
    @KnownBug("five of the seven are up")
    void aQuorumOfTheOldCommitteeEndsAnOutageInsideASwap() {
        Consortium consortium = afterAPowerCutInsideASwap();
        consortium.nodes().subList(0, 5).forEach(Host::start);

        assertResumes(consortium, "five of the seven are up");
    }

    private static void assertResumes(Consortium consortium, String otherwise) {
        long height = consortium.height();
        boolean resumes = consortium.runUntil(Plots.PROMISED, () -> consortium.height() > height + 5);
        ExpectedFailure.promise(() -> assertTrue(resumes, otherwise));
    }

    private static Consortium withTwoBranchesAndTheLastMemberDown() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(2).start();
        List<SimNode> members = consortium.members();
        consortium.runFor(ofMillis(250));
        consortium
                .network()
                .drop(sent -> sent.message() instanceof Voted(var vote)
                        && vote.statement().view() == 1);
        members.getFirst().corrupt(new Equivocator());
        var _ = consortium.bank(0).account(0).pay(consortium.bank(0).account(1), 1);
        consortium.runFor(ofMillis(30));
        members.get(3).kill();
        return consortium;
    }

    /// The first member is being replaced.
    private static Consortium afterAPowerCutInsideASwap() {
        Consortium consortium = Simulation.withSeed(1)
                .cores(7)
                .standbys(1)
                .banks(2)
                .sites(4)
                .parameter(Parameter.SILENCE_MILLIS, 1000)
                .start();
        List<SimNode> members = consortium.members();
        var endings = new ArrayList<Committed>();
        consortium.network().tap((_, message) -> {
            if (message instanceof Committed it && it.commit().statement().endsEpoch()) endings.add(it);
        });
        members.getFirst().kill();
        consortium.await("the epoch's last block", () -> !endings.isEmpty());
        consortium.nodes().forEach(Host::cutPower);
        consortium.runFor(ofSeconds(3));
        return consortium;
    }
}
