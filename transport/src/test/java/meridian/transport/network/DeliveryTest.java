package meridian.transport.network;

import static meridian.transport.network.Sandbox.A;
import static meridian.transport.network.Sandbox.B;
import static meridian.transport.network.Sandbox.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.Lane;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.transport.FreePorts;
import meridian.transport.loop.ThreadLoop;
import meridian.transport.network.Sandbox.Change;
import meridian.transport.network.Sandbox.Delivery;
import meridian.transport.network.Sandbox.Inbox;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DeliveryTest {
    @AutoClose
    private final Sandbox sandbox = new Sandbox();

    private final Inbox atA = new Inbox();
    private final Inbox atB = new Inbox();

    private static Message onVotesLane(long number) {
        return new ClientMessage.Subscribe(number);
    }

    private static Message onQueriesLane(long number) {
        return new ClientMessage.Unavailable(number);
    }

    @Test
    void messagesSentBeforeTheConnectionExistsArriveInOrder() throws Exception {
        sandbox.node(B, atB);
        var a = sandbox.node(A, atA);
        for (int i = 0; i < 1000; i++) a.broadcast(List.of(A, B), onVotesLane(i));

        for (int i = 0; i < 1000; i++) {
            assertEquals(new Delivery(A, onVotesLane(i)), atB.next());
            assertEquals(new Delivery(A, onVotesLane(i)), atA.next());
        }
    }

    @Test
    void theReceiverHearsThatANodesPortRefuses() throws Exception {
        var refusing = new CompletableFuture<Peer>();
        var a = sandbox.node(A, new Inbox() {
            @Override
            public void refused(Peer peer) {
                refusing.complete(peer);
            }
        });
        a.send(B, onVotesLane(1));

        await("the refusal", refusing::isDone);
        assertEquals(B, refusing.get());
    }

    @Test
    void aNodeThatIsNotWantedIsDialledOnlyOnceItHasDialledIn() throws Exception {
        var b = sandbox.node(B, atB);
        var a = sandbox.node(A, atA);
        a.dialOnly(_ -> false);
        a.send(B, onVotesLane(1));
        assertEquals(Set.of(), a.urgentCallers());

        b.send(A, onVotesLane(2));
        assertEquals(new Delivery(B, onVotesLane(2)), atA.next());
        a.send(B, onVotesLane(3));

        assertEquals(new Delivery(A, onVotesLane(3)), atB.next());
        assertEquals(Set.of(B), a.urgentCallers());
    }

    @Test
    void anUnusedConnectionToAWatcherIsClosedAndTheNextMessageStillArrives() throws Exception {
        Node b = sandbox.entry(B);
        var watcher = new Node("b", 0, b.identityKey(), null, b.address(), Location.UNKNOWN, false, false);
        Roster old = sandbox.roster;
        var roster = new Roster(old.banks(), List.of(sandbox.entry(A), watcher), old.committee(), old.parameters());
        var a = sandbox.node(A, atA);
        a.update(roster);
        sandbox.node(B, atB).update(roster);
        a.send(B, onVotesLane(1));
        assertEquals(new Delivery(A, onVotesLane(1)), atB.next());

        Sandbox.await("both have hung up", () -> a.connectionCount() == 0);
        a.send(B, onVotesLane(2));

        assertEquals(new Delivery(A, onVotesLane(2)), atB.next());
        assertEquals(Map.of(), a.problems());
    }

    @Test
    void eachGatewaySessionIsAnsweredOnItsOwnConnections() throws Exception {
        var a = sandbox.node(A, atA);
        var atWriter = new Inbox();
        var atSpare = new Inbox();
        var writer = sandbox.gateway(sandbox.gatewayKey, atWriter);
        var spare = sandbox.gateway(sandbox.gatewayKey, atSpare);
        assertNotEquals(writer.self(), spare.self());
        writer.send(A, onVotesLane(1));
        assertEquals(writer.self(), atA.next().from());
        spare.send(A, onVotesLane(2));
        assertEquals(spare.self(), atA.next().from());

        a.send(spare.self(), onQueriesLane(2));
        a.send(writer.self(), onQueriesLane(1));

        assertEquals(new Delivery(A, onQueriesLane(1)), atWriter.next());
        assertEquals(new Delivery(A, onQueriesLane(2)), atSpare.next());
    }

    @Test
    void aGatewayOpensALaneThatAWatcherWantsToAnswerOn() throws Exception {
        var b = sandbox.node(B, atB);
        var atGateway = new Inbox();
        var gateway = sandbox.gateway(sandbox.gatewayKey, atGateway);
        var entry = sandbox.entry(B);
        gateway.update(sandbox.roster.with(
                new Node("b", 0, entry.identityKey(), null, entry.address(), Location.UNKNOWN, false, false)));
        gateway.send(B, onVotesLane(1));

        b.send(atB.next().from(), onQueriesLane(2));

        assertEquals(new Delivery(B, onQueriesLane(2)), atGateway.next());
    }

    @Test
    void aPeerThatDiesIsReportedAndReachedAgainWhenItReturns() throws Exception {
        var b = sandbox.node(B, atB);
        var a = sandbox.node(A, atA);
        a.send(B, onVotesLane(1));
        assertEquals(new Change(B, true), atA.nextChange());

        b.close();
        assertEquals(new Change(B, false), atA.nextChange());
        var atNewB = new Inbox();
        sandbox.node(B, atNewB);

        assertEquals(new Change(B, true), atA.nextChange());
        a.send(B, onVotesLane(2));
        assertEquals(onVotesLane(2), atNewB.next().message());
    }

    @Test
    void aConnectionThatGoesDeadWithoutAResetIsReplacedAndCostsBoundedMemory() throws Exception {
        sandbox.node(B, atB);
        try (var wire = new Wire(sandbox.entry(B).address())) {
            var a = sandbox.node(A, atA);
            a.update(sandbox.roster.with(sandbox.entry(B).withAddress(wire.address())));
            a.send(B, onVotesLane(1));
            assertEquals(new Change(B, true), atA.nextChange());
            atB.next();

            wire.cut();
            var large = new ConsensusMessage.OfferAct(new Bytes(new byte[Limits.ACT_BYTES]));
            for (int i = 0; i < 1000; i++) a.send(B, large);
            assertTrue(a.traffic(large.lane()).droppedMessages() > 500);

            assertEquals(new Change(B, false), atA.nextChange());
            assertEquals(new Change(B, true), atA.nextChange());
            a.send(B, onVotesLane(2));
            assertEquals(onVotesLane(2), atB.next().message());
        }
    }

    @Test
    void aStarvedWatcherKeepsItsConnectionThroughASilenceThatCostsAMemberTwo() throws Exception {
        var key = Sandbox.newKey();
        var listen = FreePorts.next();
        try (var toWatcher = new Wire(listen);
                var toB = new Wire(sandbox.entry(B).address())) {
            Peer.Node watcher = sandbox.addWatcher("w", key, toWatcher.address());
            sandbox.node(Sandbox.LEDGER, watcher, key, listen, new Inbox());
            sandbox.node(B, atB);
            var a = sandbox.node(A, atA);
            a.update(sandbox.roster.with(sandbox.entry(B).withAddress(toB.address())));
            a.send(watcher, onVotesLane(1));
            assertEquals(new Change(watcher, true), atA.nextChange());
            a.send(B, onVotesLane(1));

            toWatcher.cut();
            for (int i = 0; i < 2; i++) {
                assertEquals(new Change(B, true), atA.nextChange());
                toB.cut();
                assertEquals(new Change(B, false), atA.nextChange());
            }
        }
    }

    @Test
    void aNodeIsFollowedToItsNewAddress() throws Exception {
        sandbox.node(B, atB);
        var a = sandbox.node(A, atA);
        a.send(B, onVotesLane(1));
        atB.next();
        var moved = FreePorts.next();
        var atNewB = new Inbox();
        sandbox.node(Sandbox.LEDGER, B, sandbox.keyOfB, moved, atNewB);

        a.update(sandbox.roster.with(sandbox.entry(B).withAddress(moved)));

        await("the new address hears from a", () -> {
            a.send(B, onVotesLane(2));
            return !atNewB.deliveries.isEmpty();
        });
    }

    @Test
    void aFloodDoesNotFillAStuckMailboxAndDoesNotHoldUpVotes() throws Exception {
        var release = new CompletableFuture<Void>();
        var posted = new AtomicLong();
        var refused = new AtomicLong();
        var handled = new AtomicLong();
        try (var stuck = new ThreadLoop("stuck")) {
            stuck.post(release::join);
            var mailbox = new Mailbox<Peer>(stuck, 4096 * Mailbox.MIN_TASK_BYTES, Duration.ofMinutes(5));
            sandbox.node(B, (from, message) -> {
                if (message.lane() == Lane.VOTES) atB.receive(from, message);
                else if (mailbox.post(from, 0, handled::incrementAndGet)) posted.incrementAndGet();
                else refused.incrementAndGet();
            });
            var a = sandbox.node(A, atA);
            a.send(B, onQueriesLane(0));
            await("the lane is open", () -> posted.get() == 1);

            try {
                for (int i = 1; i < 100_000; i++) a.send(B, onQueriesLane(i));
                await("the mailbox is full", () -> posted.get() > 3000);
                a.send(B, onVotesLane(1));
                assertEquals(onVotesLane(1), atB.next().message());
                Thread.sleep(200);
                assertTrue(posted.get() < 20_000, posted + " messages were queued");
            } finally {
                release.complete(null);
            }
            await(
                    "all that was sent is accounted for",
                    () -> handled.get()
                                    + refused.get()
                                    + a.traffic(Lane.QUERIES).droppedMessages()
                            == 100_000);
        }
    }
}
