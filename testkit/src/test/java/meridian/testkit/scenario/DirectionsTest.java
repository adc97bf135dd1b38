package meridian.testkit.scenario;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.Direction;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.MembershipMessage;
import meridian.protocol.message.Messages;
import meridian.protocol.roster.Role;
import meridian.replica.Replica;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Nobody decodes what its sender has no reason to send.
class DirectionsTest {
    @Test
    void everyKindOfMessageTravelsSomewhere() {
        for (var kind : Messages.kinds())
            assertTrue(Stream.of(Direction.values()).anyMatch(way -> way.carries(kind)), kind.getName());
    }

    @Test
    void eachKindOfPeerIsHeldToItsOwnMessages() {
        Consortium consortium = Simulation.withSeed(1).cores(4).watchers(1).start();
        Replica member = consortium.leader().replica();
        Peer watcher = new Peer.Node(consortium.nodes(Role.WATCHER).getFirst().name());
        for (var kind : List.of(
                ClientMessage.Epochs.class,
                ClientMessage.Reply.class,
                ConsensusMessage.RelayedBatch.class,
                MembershipMessage.Attested.class)) {
            assertFalse(member.accepts(new Peer.Gateway(0, 1), kind), kind.getName());
            assertFalse(member.accepts(watcher, kind), kind.getName());
        }
        assertFalse(member.accepts(new Peer.Gateway(0, 1), FollowMessage.WantBlocks.class));
        assertTrue(member.accepts(watcher, FollowMessage.WantBlocks.class));
        for (var kind : List.of(ClientMessage.Submit.class, FollowMessage.Offer.class, ConsensusMessage.Proposal.class))
            assertFalse(consortium.bank(0).gateway().core().accepts(watcher, kind), kind.getName());
    }
}
