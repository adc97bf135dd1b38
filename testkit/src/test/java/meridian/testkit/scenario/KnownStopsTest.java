package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.roster.Parameter;
import meridian.testkit.KnownBug;
import meridian.testkit.adversary.Equivocator;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// The README's known issues in which the ledger stops, or is late to resume.
class KnownStopsTest {
    /// No design with a certificate of 3f votes has a cure: see the journal.
    @Test
    @KnownBug("waited 10000 ms")
    void aViewOpensThoughItsProposerSignedTwoBranchesAndFOthersAreDown() {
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

        Plots.assertServes(consortium);
    }

    /// No design has a cure: see the journal.
    @Test
    @KnownBug("waited 10000 ms")
    void aQuorumOfTheNewCommitteeResumesAfterAnOutageInsideASwap() {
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

        members.subList(3, 7).forEach(Host::start);
        consortium.node("standby-1").start();

        Plots.assertServes(consortium);
    }

    /// No design has a cure that also replaces a member with four broken links: see the journal.
    @Test
    @KnownBug("the honest member lost its seat")
    void liarsCannotEvictAMemberThatOnlyFHonestOnesCannotReach() {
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

        assertTrue(consortium.members().contains(victim), "the honest member lost its seat");
    }

    /// No honest node can tell this disk from one that was only switched off.
    @Test
    @KnownBug("NO_HONEST_OFFENCE")
    void anOldDiskWhoseLostVotesReachedOnlyALiarSignsNothingAgainstThem() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(1).start();
        List<SimNode> members = consortium.members();
        SimNode liar = members.get(1);
        SimNode old = members.getLast();
        liar.distrust();
        var cut = consortium.network().drop(sent -> sent.isFrom(old) && !sent.isTo(liar));
        var late = consortium.network().delay(sent -> sent.isFrom(old) && sent.isTo(liar), ofMillis(300));
        consortium.runFor(ofMillis(100));
        var image = old.disk().copy();
        consortium.runFor(ofSeconds(1));
        old.kill();
        liar.kill();
        cut.end();
        late.end();

        old.restore(image);
        old.start();
        consortium.runFor(ofSeconds(3));

        assertEquals(1, old.fences());
    }
}
