package meridian.transport.network;

import static meridian.transport.network.Sandbox.A;
import static meridian.transport.network.Sandbox.B;
import static meridian.transport.network.Sandbox.await;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Address;
import meridian.transport.FreePorts;
import meridian.transport.network.Sandbox.Change;
import meridian.transport.network.Sandbox.Inbox;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// A watcher's address may lead to an honest node. That node must not take such a call for the caller's newest, and
/// close the real one.
class RelayedDialTest {
    private static final Message BEAT = new ConsensusMessage.WantBlock(Sandbox.LEDGER);

    @AutoClose
    private final Sandbox sandbox = new Sandbox();

    private final Inbox atA = new Inbox();
    private final Inbox atB = new Inbox();

    @Test
    void aWatchersAddressCannotCutTwoMembersApartOrDrawAStormOfCalls() throws Exception {
        Address address = FreePorts.next();
        Peer.Node watcher = sandbox.addWatcher("watcher", Sandbox.newKey(), address);
        try (var relay = new Relay(address.port(), sandbox.entry(B).address().port())) {
            sandbox.node(B, atB);
            var a = sandbox.node(A, atA);
            a.send(B, BEAT);
            atB.next();

            long beganNanos = System.nanoTime();
            a.send(watcher, BEAT);
            a.send(watcher, new FollowMessage.Probe(1));
            for (int i = 0; i < 1000; i++) {
                a.send(B, BEAT);
                Thread.sleep(10);
            }

            assertFalse(atA.changes.contains(new Change(B, false)), "the members were cut apart");
            await("every message has arrived", () -> atB.deliveries.size() == 1000);
            long seconds = (System.nanoTime() - beganNanos) / 1_000_000_000;
            assertTrue(relay.calls() > 2 && relay.calls() < 16 + 2 * seconds, relay.calls() + " calls");
        }
    }

    @Test
    void aCallCannotBeMovedToAnotherLane() throws Exception {
        Address address = FreePorts.next();
        try (var _ = new Relay(address.port(), sandbox.entry(B).address().port())) {
            var b = sandbox.node(B, atB);
            var a = sandbox.node(A, atA);
            a.update(sandbox.roster.with(sandbox.entry(B).withAddress(address)));

            a.send(B, new FollowMessage.Probe(1));

            await("the call for the data lane is refused", () -> b.refusals() > 0);
        }
    }
}
