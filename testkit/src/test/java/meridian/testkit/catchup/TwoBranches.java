package meridian.testkit.catchup;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.message.MembershipMessage;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Role;
import meridian.replica.restart.Rivals;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.search.Ceremony;

/// The checker cannot take a block back, so two branches are two runs from one genesis, and a disk of the other is
/// carried over to the one that is kept.
final class TwoBranches {
    final Consortium other = Stories.plan(1).standbys(2).start();
    final Consortium kept = Stories.plan(1).standbys(2).start();

    /// From here on they have different blocks.
    void part() {
        other.startTraffic(15);
        kept.runFor(ofSeconds(1));
        kept.startTraffic(14);
    }

    void holdCeremony() {
        holdCeremony(Rivals.NONE);
    }

    /// @param reported what the banks know of the other branch
    void holdCeremony(Rivals reported) {
        kept.hosts().forEach(Host::kill);
        assertTrue(new Ceremony(kept, kept.newDice())
                .reporting(report -> report.with(reported))
                .hold());
        kept.awaitService();
    }

    SimNode standby(int index) {
        return kept.nodes(Role.STANDBY).get(index);
    }

    /// Gives a standby the disk that it has on the other branch. Every member has then signed on both. They are kept
    /// from being convicted for it, which is not what these stories are about.
    SimNode carryOver(int index) {
        return carryOver(standby(index));
    }

    SimNode carryOver(SimNode node) {
        SimNode twin = other.node(node.name());
        other.awaitCaughtUp(twin);
        twin.kill();
        kept.nodes().forEach(each -> kept.checker().distrust(each.name()));
        // Only some of the nodes that are carried over have anything to tell.
        kept.network()
                .drop(sent -> sent.message() instanceof EvidenceMessage || sent.message() instanceof MembershipMessage)
                .mayMiss();
        node.restore(twin.disk());
        return node;
    }

    void assertFollows(SimNode node) {
        EpochChain epochs = epochsOf(kept.members().getFirst());
        long height = kept.members().getFirst().height();
        kept.await(node + " to follow the restart", () -> {
            var certified = node.replica().follower().status().certified();
            return certified != null
                    && certified.height() > height
                    && epochsOf(node).current().equals(epochs.current())
                    && certified.epoch() == epochs.epoch();
        });
        assertNull(node.replica().accountability().report().alarm());
        assertEquals(
                epochs.current(), node.replica().follower().status().roster().committee());
    }

    static EpochChain epochsOf(SimNode node) {
        return node.replica().follower().epochs();
    }
}
