package meridian.transport.network;

import static java.util.Objects.requireNonNull;
import static meridian.transport.network.Sandbox.A;
import static meridian.transport.network.Sandbox.B;
import static meridian.transport.network.Sandbox.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Lane;
import meridian.protocol.message.Message;
import meridian.protocol.message.Question;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.transport.network.Sandbox.Inbox;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// When a connection is read, and what its buffers are charged.
class ReadingTest {
    @AutoClose
    private final Sandbox sandbox = new Sandbox();

    /// Nothing is urgent to it. It is asked that only when a pause may follow.
    private static final class Unhurried extends Inbox {
        final AtomicInteger pauses = new AtomicInteger();

        @Override
        public boolean isUrgent(Peer from, Lane lane) {
            if (lane == Lane.BULK) pauses.incrementAndGet();
            return false;
        }
    }

    private final Unhurried unhurried = new Unhurried();

    @Test
    void aKindOfMessageThatIsNotAcceptedIsNotDecoded() throws Exception {
        var inbox = new Inbox() {
            @Override
            public boolean accepts(Peer from, Class<? extends Message> kind) {
                return kind != ClientMessage.Query.class;
            }
        };
        sandbox.node(B, inbox);
        var gateway = sandbox.gateway(sandbox.gatewayKey, new Inbox());

        // Decoding this one would end the connection.
        var tooMany = Collections.nCopies(Question.Balance.MAX_ACCOUNTS + 1, new AccountId(0, 1));
        gateway.send(B, new ClientMessage.Query(1, 1, new Question.Balance(tooMany, 0)));
        gateway.send(B, new ClientMessage.Poll(1));

        assertEquals(new ClientMessage.Poll(1), inbox.next().message());
    }

    @Test
    void aBanksSessionsShareItsRatesOfQuestionsAndOfJoins() {
        var endpoint = new Endpoint(
                Sandbox.LEDGER, B, 0, new TlsIdentity(sandbox.keyOfB), sandbox.threads, new Directory(sandbox.roster));

        assertFalse(LongStream.range(0, 1_000_000)
                .allMatch(session -> endpoint.mayJoin(new Peer.Gateway(0, session), Lane.VOTES)));
        assertTrue(endpoint.mayJoin(new Peer.Gateway(1, 1), Lane.VOTES));
        assertSame(
                requireNonNull(endpoint.readingRate(new Peer.Gateway(0, 1), Lane.QUERIES)),
                endpoint.readingRate(new Peer.Gateway(0, 2), Lane.QUERIES));
    }

    @Test
    void aStandbyReadsABanksLettersEightTimesAsFastAsItDoesOnceItHasASeat() {
        Roster roster = sandbox.roster;
        var endpoint = new Endpoint(
                Sandbox.LEDGER, B, 0, new TlsIdentity(sandbox.keyOfB), sandbox.threads, new Directory(roster));
        TokenBucket letters = requireNonNull(endpoint.readingRate(new Peer.Gateway(0, 1), Lane.BULK));
        assertEquals(1, secondsFor(64 << 20, letters), 0.01);

        var member = new Member("b", 0, "B01", requireNonNull(sandbox.entry(B).votingKey()));
        var seated = new Committee(2, 2, List.of(member));
        endpoint.pin(new Directory(new Roster(roster.banks(), roster.nodes(), seated, roster.parameters())));
        assertEquals(8, secondsFor(64 << 20, letters), 0.01);
    }

    private static double secondsFor(long bytes, TokenBucket pace) {
        long now = System.nanoTime();
        pace.emptyFor(Duration.ZERO, now);
        pace.take(bytes, now);
        return pace.nanosUntilTokens(now) / 1e9;
    }

    @Test
    void whatIsNotUrgentIsReadOnlyTenTimesASecond() throws Exception {
        sandbox.node(B, unhurried);
        var a = sandbox.node(A, new Inbox());
        a.send(B, new ClientMessage.Subscribe(0));
        unhurried.next();

        long startNanos = System.nanoTime();
        for (int i = 1; i <= 6; i++) {
            a.send(B, new ClientMessage.Subscribe(i));
            assertEquals(new ClientMessage.Subscribe(i), unhurried.next().message());
        }

        assertTrue(System.nanoTime() - startNanos >= Duration.ofMillis(400).toNanos());
    }

    @Test
    void aPauseInReadingLeavesNoBacklogWithTheSender() throws Exception {
        sandbox.node(B, unhurried);
        var a = sandbox.node(A, new Inbox());
        var megabyte = new FollowMessage.Chunk(1, 1, new Bytes(new byte[1 << 20]));
        a.send(B, megabyte);
        unhurried.next();
        unhurried.pauses.set(0);

        for (int i = 0; i < 15; i++) a.send(B, megabyte);
        for (int i = 0; i < 15; i++) unhurried.next();

        assertTrue(unhurried.pauses.get() < 15, unhurried.pauses + " pauses");
    }

    @Test
    void aConnectionThatClosesWhileItIsReadIsChargedForNoBuffers() throws Exception {
        var atB = new Inbox() {
            @Override
            public void receive(Peer from, Message message) {
                throw new Refusal("malformed_message", "the test refuses it");
            }
        };
        var b = sandbox.node(B, atB);

        sandbox.gateway(sandbox.gatewayKey, new Inbox()).send(B, new ClientMessage.Subscribe(0));

        await("it is cut off", () -> atB.changes.stream().anyMatch(change -> !change.connected()));
        assertEquals(0, b.evictions());
    }
}
