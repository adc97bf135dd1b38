package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Message;
import meridian.protocol.message.Question;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BlockFeeds;
import meridian.protocol.proof.FeedPage;
import meridian.protocol.proof.FeedSection;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.StoredBlock;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Reads are proven, never go backwards, and outlast the nodes that serve them. The simulation checks each answer
/// against the certified chain.
class GatewayReadsTest {
    private final Consortium consortium =
            Simulation.withSeed(103).standbys(1).watchers(2).start();
    private final SimAccount alice = consortium.accountHolding(100);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimBank bank = alice.bank();

    @Test
    void followersServeReadsSoThatMembersNeedNot() {
        consortium
                .network()
                .drop(envelope -> envelope.carries(ClientMessage.Query.class)
                        && consortium.members().stream().anyMatch(envelope::isTo));
        consortium.awaitCertificate(alice.pay(bob, 10));

        assertEquals(90, balanceOfAlice());
    }

    @Test
    void membersServeReadsWhenEveryFollowerIsBehind() {
        var followers = new ArrayList<>(consortium.nodes());
        followers.removeAll(consortium.members());
        consortium.network().cutOneWay(consortium.members(), followers);
        consortium.awaitCertificate(alice.pay(bob, 10));

        assertEquals(90, balanceOfAlice());
    }

    @Test
    void followersThatHaveDiedSoonCostReadsNothing() {
        consortium.nodes().stream()
                .filter(node -> !consortium.members().contains(node))
                .forEach(SimNode::cutPower);
        consortium.runFor(ofSeconds(10));
        for (int i = 0; i < 30; i++) {
            var read = bank.gateway().balance(alice.id(), 0);
            consortium.within(ofMillis(50)).await("the read", read::isDone);
            assertEquals(100, read.join().state().orElseThrow().balance());
            consortium.runFor(ofMillis(230));
        }
    }

    @Test
    void aReadMovesOnAsSoonAsItsNodeIsSeenToBeGone() {
        var followers = new ArrayList<>(consortium.nodes());
        followers.removeAll(consortium.members());
        consortium.awaitCertificate(alice.pay(bob, 10));
        consortium.runFor(ofSeconds(1));
        followers.forEach(SimNode::kill);

        var read = bank.gateway().balance(alice.id(), 0);

        consortium.within(ofMillis(50)).await("the read", read::isDone);
        assertEquals(90, read.join().state().orElseThrow().balance());
    }

    @Test
    void aMemberThatOnlySaysNoDoesNotKeepAReadFromThoseThatWereSlow() {
        SimNode naysayer = consortium.members().getLast();
        consortium.awaitCertificate(alice.pay(bob, 10));
        consortium
                .network()
                .alter(envelope -> envelope.message() instanceof ClientMessage.Reply reply && envelope.isFrom(naysayer)
                        ? List.of(new ClientMessage.Unavailable(reply.id()))
                        : List.of(envelope.message()));
        var silence = consortium
                .network()
                .drop(envelope -> envelope.carries(ClientMessage.Query.class) && !envelope.isTo(naysayer));
        var read = bank.gateway().balance(alice.id(), 0);
        consortium.runFor(ofMillis(1200));
        silence.end();

        consortium.within(ofMillis(900)).await("the read", read::isDone);
        assertEquals(90, read.join().state().orElseThrow().balance());
    }

    @Test
    void aRestartedGatewayOpensWithoutWaitingForSilentFollowers() {
        for (int i = 0; i < 5; i++) consortium.awaitCertificate(alice.pay(bob, 1));
        consortium
                .network()
                .drop(envelope -> envelope.carries(ClientMessage.Query.class)
                        && consortium.members().stream().noneMatch(envelope::isTo));
        bank.gateway().wipe();
        bank.gateway().start();

        consortium.within(ofMillis(400)).awaitCertificate(alice.pay(bob, 1));
        assertEquals(94, balanceOfAlice());
    }

    @Test
    void aMemberThatWasReportedGoneIsAskedAgainOnceItIsHeard() {
        SimNode onlyServer = consortium.members().getLast();
        consortium.awaitCertificate(alice.pay(bob, 10));
        consortium
                .network()
                .alter(envelope ->
                        envelope.message() instanceof ClientMessage.Reply reply && !envelope.isFrom(onlyServer)
                                ? List.of(new ClientMessage.Unavailable(reply.id()))
                                : List.of(envelope.message()));
        bank.gateway().core().disconnected(onlyServer.peer());

        assertEquals(90, balanceOfAlice());
    }

    @Test
    void aGenuineButOldProofIsNotAnAnswerEvenAfterTheGatewayLostItsDisk() {
        var recorded = new ArrayList<ClientMessage.Reply>();
        consortium.network().alter(envelope -> {
            if (!(envelope.message() instanceof ClientMessage.Reply reply
                    && reply.finding() instanceof Finding.Balance)) {
                return List.of(envelope.message());
            }
            recorded.add(reply);
            var old = recorded.getFirst();
            return List.of(new ClientMessage.Reply(reply.id(), old.handovers(), old.anchor(), old.finding()), reply);
        });
        assertEquals(100, balanceOfAlice());
        consortium.awaitCertificate(alice.pay(bob, 10));
        assertEquals(90, balanceOfAlice());

        bank.gateway().wipe();
        bank.gateway().start();
        assertEquals(90, balanceOfAlice());
    }

    @Test
    void aReplyWithoutAQuorumsSignaturesProvesNothing() {
        consortium.network().drop(envelope -> envelope.carries(ClientMessage.Certified.class));
        consortium
                .network()
                .alter(envelope -> envelope.message() instanceof ClientMessage.Reply reply
                        ? withBadCertificates(reply)
                        : List.of(envelope.message()));
        consortium.runFor(ofSeconds(1));
        var read = bank.gateway().balance(alice.id(), consortium.height());
        consortium.await("the read to end", read::isDone);

        assertTrue(read.isCompletedExceptionally());
    }

    @Test
    void readsThatShareAQuestionEachGetTheirOwnAccountAndDoNotWaitForOneFromTheFuture() {
        var doomed = bank.gateway().balance(alice.id(), consortium.height() + 1_000_000);
        var reads = IntStream.range(0, 150)
                .mapToObj(i -> bank.gateway().balance(bank.account(i).id(), 0))
                .toList();
        consortium.within(ofMillis(200)).await("the reads", () -> reads.stream().allMatch(Future::isDone));

        for (int i = 0; i < reads.size(); i++)
            assertEquals(bank.account(i).id(), reads.get(i).join().proof().account());
        assertFalse(doomed.isDone());
    }

    @Test
    void aBalanceFromAnotherHeightUnderAFreshCertificateProvesNothing() {
        var recorded = new ArrayList<Finding>();
        consortium.network().alter(envelope -> {
            if (!(envelope.message() instanceof ClientMessage.Reply reply
                    && reply.finding() instanceof Finding.Balance)) return List.of(envelope.message());
            recorded.add(reply.finding());
            return List.of(
                    new ClientMessage.Reply(reply.id(), reply.handovers(), reply.anchor(), recorded.getFirst()), reply);
        });
        assertEquals(100, balanceOfAlice());
        consortium.awaitCertificate(alice.pay(bob, 10));

        assertEquals(90, balanceOfAlice());
    }

    @Test
    void aFloodOfReadsWaitsAtTheGatewayAndIsAllAnswered() {
        // Service can begin before the followers follow, and until then they decline every read.
        consortium.nodes().forEach(consortium::awaitCaughtUp);
        var askedFor = new AtomicInteger();
        consortium.network().watch(envelope -> {
            if (envelope.message() instanceof ClientMessage.Query query
                    && query.question() instanceof Question.Balance balance)
                askedFor.addAndGet(balance.accounts().size());
        });
        var reads = IntStream.range(0, 10_000)
                .mapToObj(_ -> bank.gateway().balance(alice.id(), 0))
                .toList();
        consortium.await(
                "the reads", () -> reads.getLast().isDone() && reads.stream().allMatch(Future::isDone));

        assertTrue(reads.stream().noneMatch(read -> read.isCompletedExceptionally()));
        assertEquals(10_000, askedFor.get(), "a node had to refuse some");
    }

    @Test
    void aReadFromTheFutureIsUnavailable() {
        var read = bank.gateway().balance(alice.id(), consortium.height() + 1_000_000);
        consortium.await("the read to end", read::isDone);

        assertTrue(read.isCompletedExceptionally());
    }

    @Test
    void aMissingAccountAndAnUnusedIdAreProvenAtACertifiedHeight() {
        long height = consortium.awaitCertificate(alice.pay(bob, 1)).answer().height();
        var account =
                bank.awaitRead(gateway -> gateway.balance(bank.account(123_456).id(), 0));
        var id = bank.awaitRead(gateway -> gateway.lookup(new UUID(1, 2), 0));

        assertTrue(account.state().isEmpty() && account.height() >= height);
        assertTrue(id.answer() == null && id.asOf() >= height);
    }

    @Test
    void aGatewayThatHasNotHeardOfATakeoverDoesNotCallTheNewWritersIdUnused() {
        SimGateway old = bank.gateway();
        learnTheFloor();
        consortium.network().drop(envelope -> envelope.isTo(old) && !isHead(envelope.message()));
        bank.switchTo(bank.addSpare());
        Payment payment = consortium.awaitCertificate(alice.pay(bob, 10));
        var lookup = old.lookup(payment.operation().id(), payment.answer().height());
        consortium.await("the lookup to end", lookup::isDone);

        assertTrue(lookup.isCompletedExceptionally());
    }

    @Test
    void anIdIsNotCalledPendingAtAHeightThatHasItsOutcome() {
        SimGateway gateway = bank.gateway();
        learnTheFloor();
        consortium.network().drop(envelope -> envelope.isTo(gateway) && !isHead(envelope.message()));
        Payment payment = alice.pay(bob, 10);
        consortium.runFor(ofSeconds(1));
        assertEquals(
                10,
                bob.bank()
                        .awaitRead(other -> other.feed(1))
                        .entries()
                        .getFirst()
                        .change());
        var lookup = gateway.lookup(payment.operation().id(), consortium.height());
        consortium.await("the lookup to end", lookup::isDone);

        assertTrue(lookup.isCompletedExceptionally());
    }

    @Test
    void aFeedHasNoGapAndNoRepeatWhileItsSourcesDie() {
        var paid = new ArrayList<UUID>();
        var seen = new ArrayList<UUID>();
        long next = consortium.height() + 1;
        for (SimNode source : consortium.nodes()) {
            Payment payment = consortium.awaitCertificate(alice.pay(bob, 1));
            paid.add(payment.operation().id());
            var _ = bob.bank().gateway().feed(next);
            source.cutPower();
            while (next <= payment.answer().height()) {
                long from = next;
                var page = bob.bank().awaitRead(gateway -> gateway.feed(from));
                page.entries().forEach(entry -> seen.add(entry.id()));
                next = page.throughHeight() + 1;
            }
            source.start();
            consortium.awaitCaughtUp(source);
        }
        assertEquals(paid, seen);
    }

    @Test
    void aFeedPageThatLacksItsEntriesIsNotBelieved() {
        var lies = new AtomicInteger();
        for (SimNode node : consortium.nodes()) {
            if (consortium.members().contains(node)) continue;
            node.corrupt(new Adversary() {
                @Override
                public void outgoing(Peer to, Message message, Hands hands) {
                    if (message
                            instanceof ClientMessage.Reply(var id, var handovers, var anchor, Finding.Feed(var page))) {
                        lies.incrementAndGet();
                        var emptied = new FeedPage(page.bank(), page.start(), List.of(), page.end());
                        hands.send(to, new ClientMessage.Reply(id, handovers, anchor, new Finding.Feed(emptied)));
                    } else {
                        hands.send(to, message);
                    }
                }
            });
        }
        Payment payment = consortium.awaitCertificate(alice.pay(bob, 1));
        consortium.runFor(ofSeconds(1));

        var page = bank.awaitRead(gateway -> gateway.feed(1));
        assertEquals(payment.operation().id(), page.entries().getLast().id());
        assertTrue(lies.get() > 0);
    }

    @Test
    void aStandbyThatCutsEachPageShortCannotHoldAFeedBack() {
        consortium.startTraffic(20);
        consortium.runFor(ofSeconds(1));
        SimNode liar = consortium.node("standby-1");
        liar.corrupt(new Adversary() {
            @Override
            public void outgoing(Peer to, Message message, Hands hands) {
                if (message instanceof ClientMessage.Reply reply
                        && reply.finding() instanceof Finding.Feed(var page)
                        && !page.sections().isEmpty())
                    hands.after(ofMillis(300), () -> hands.send(to, firstBlockOf(page, reply, liar)));
                else hands.send(to, message);
            }
        });

        long next = consortium.height();
        for (var until = consortium.now().plusSeconds(10); consortium.now().compareTo(until) < 0; ) {
            long from = next;
            next = bank.awaitRead(gateway -> gateway.feed(from)).throughHeight() + 1;
        }

        long behindMillis = consortium.chain().commitAt(consortium.height()).timeMillis()
                - consortium.chain().commitAt(next - 1).timeMillis();
        assertTrue(behindMillis < 1000, "the feed is " + behindMillis + " ms behind");
    }

    private static Message firstBlockOf(FeedPage page, ClientMessage.Reply reply, SimNode server) {
        FeedSection first = page.sections().getFirst();
        BlockStore store = server.replica().follower().blocks();
        StoredBlock block = store.block(first.height()).orElseThrow();
        var end = BlockFeeds.of(block.block(), block.results()).endFor(page.bank());
        var cut = new Finding.Feed(new FeedPage(page.bank(), page.start(), List.of(first), end));
        return new ClientMessage.Reply(
                reply.id(), reply.handovers(), store.anchor(first.height()).orElseThrow(), cut);
    }

    /// Until a poll has been answered every read fails, which would prove nothing.
    private void learnTheFloor() {
        assertEquals(100, balanceOfAlice());
    }

    private static boolean isHead(Message message) {
        return message instanceof ClientMessage.Reply reply && reply.finding() instanceof Finding.Head;
    }

    /// One signer short, and one signer repeated.
    private static List<Message> withBadCertificates(ClientMessage.Reply reply) {
        Certificate<Commit> genuine = reply.anchor().certificate();
        var few = genuine.signatures().subList(0, 2);
        return Stream.of(few, List.of(few.get(0), few.get(1), few.get(0)))
                .map(signatures -> new Anchor(
                        new Certificate<>(genuine.statement(), signatures),
                        reply.anchor().earlier()))
                .<Message>map(anchor -> new ClientMessage.Reply(reply.id(), reply.handovers(), anchor, reply.finding()))
                .toList();
    }

    private long balanceOfAlice() {
        return bank.awaitRead(gateway -> gateway.balance(alice.id(), 0))
                .state()
                .orElseThrow()
                .balance();
    }
}
