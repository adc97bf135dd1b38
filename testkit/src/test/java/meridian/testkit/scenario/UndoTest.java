package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// The checker compares every node's results and proofs meanwhile, with those of nodes that never speculate.
class UndoTest {
    private final Consortium consortium = Simulation.withSeed(1)
            .cores(7)
            .standbys(1)
            .watchers(1)
            .banks(4)
            .sites(4)
            .start();

    @Test
    void membersExecuteEachBlockOnceBeforeItIsFinalAndOtherNodesNever() {
        SimNode member = consortium.voters().getFirst();
        consortium.startTraffic(100);
        consortium.runFor(ofMillis(300));
        long height = consortium.height();
        long before = member.speculatedBlocks();

        consortium.runFor(ofMillis(500));

        long certified = consortium.height() - height;
        assertTrue(certified > 30);
        assertTrue(Math.abs(member.speculatedBlocks() - before - certified) <= 10, "but for those in flight");
        assertEquals(0, member.undoneBlocks());
        assertEquals(0, consortium.node("standby-1").speculatedBlocks());
        assertEquals(0, consortium.node("watcher-1").speculatedBlocks());
    }

    @Test
    void aMemberUndoesWhatOnlyItBackedAndSignsTheOtherBranch() {
        SimNode leader = consortium.leader();
        SimNode misled = consortium.voters().getLast();
        consortium.startTraffic(100);
        consortium.network().drop(sent -> sent.isFrom(leader) && sent.carries(Proposal.class) && !sent.isTo(misled));
        consortium.runFor(ofMillis(60));
        leader.kill();
        // Now no certificate can do without it.
        consortium.members().stream()
                .filter(member -> !member.equals(leader) && !member.equals(misled))
                .findFirst()
                .orElseThrow()
                .kill();

        Plots.assertServes(consortium);

        assertTrue(misled.undoneBlocks() > 0);
    }
}
