package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Basis;
import meridian.client.GatewayState;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.ResultCertificate;
import meridian.protocol.vote.Signed;
import meridian.replica.restart.Backing;
import meridian.replica.restart.Report;
import meridian.testkit.adversary.Lies;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.FakeSignatures;
import meridian.testkit.simulation.network.Interference;
import meridian.testkit.simulation.search.Ceremony;
import org.junit.jupiter.api.Test;

/// Members show one gateway OUTCOMEs of their own making, and no COMMITs. The other nodes hear nothing of it.
class FalseEarlyCertificateTest {
    private final Consortium consortium =
            Simulation.withSeed(172).cores(7).standbys(3).start();
    private final SimAccount alice = consortium.accountHolding(100);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimGateway gateway = alice.bank().gateway();
    private final List<LedgerFork> published = new ArrayList<>();

    FalseEarlyCertificateTest() {
        consortium.network().drop(envelope -> {
            if (envelope.message() instanceof EvidenceMessage.Forked(var fork)) published.add(fork);
            return envelope.isFrom(gateway)
                    && (envelope.carries(EvidenceMessage.class) || envelope.carries(ClientMessage.Present.class));
        });
    }

    @Test
    void fiveVotedOutcomesAreNoCertificate() {
        show(seat -> seat < 5, FalseEarlyCertificateTest::voted);
        assertFalse(payAndWait().isDone());
    }

    @Test
    void sixVotedOutcomesAreOne() {
        show(seat -> seat < 6, FalseEarlyCertificateTest::voted);
        assertEquals(Basis.VOTED, payAndWait().join().basis());
    }

    @Test
    void aGatewayHaltsWhenTheLedgerHasAnotherResult() {
        answerFalsely().end();
        assertHaltsAndPublishes();
    }

    @Test
    void aGatewayThatIsKilledBetweenTheTwoCertificatesStillHalts() {
        Interference lies = answerFalsely();
        gateway.kill();
        lies.end();
        consortium.runFor(ofSeconds(1));
        gateway.start();
        assertHaltsAndPublishes();
    }

    @Test
    void aCertificateThatACeremonyLeftOutIsSetAsideAndHaltsNothing() {
        Interference lies = answerFalsely();
        gateway.kill();
        lies.end();
        consortium.runFor(ofSeconds(1));
        consortium.hosts().forEach(Host::kill);
        consortium.voters().subList(0, 3).forEach(SimNode::wipe);
        assertTrue(new Ceremony(consortium, consortium.newDice())
                .reporting(FalseEarlyCertificateTest::withoutCertificates)
                .hold());
        consortium.startAll();

        consortium.awaitCertificate(alice.pay(bob, 1));
        consortium.runFor(ofSeconds(1));
        assertTrue(gateway.isServing());
        assertTrue(gateway.storedCertificates().stream().noneMatch(ResultCertificate.Early.class::isInstance));
    }

    private Interference answerFalsely() {
        Interference lies = show(_ -> true, FalseEarlyCertificateTest::withAnotherState);
        assertTrue(payAndWait().join().basis().isEarly());
        return lies;
    }

    private void assertHaltsAndPublishes() {
        consortium.await("the halt", () -> gateway.core().status().state() == GatewayState.HALTED);
        consortium.await("the fork is shown", () -> !published.isEmpty());
        assertTrue(published.getFirst().isValid(EpochChain.of(consortium.domain(), consortium.committee())));
    }

    private CompletableFuture<Answer> payAndWait() {
        var transfer = new Operation.Transfer(alice.bank().newId(), alice.id(), bob.id(), 60);
        var answer = new CompletableFuture<Answer>();
        // The checker never sees the OUTCOMEs that were made up, so it is not shown the answer either.
        var _ = consortium.checker().banks().submitted(alice.bank().index(), "unchecked", transfer, Await.FIRST);
        var _ = gateway.core().submit(transfer, Await.FIRST, ofSeconds(5)).thenAccept(answer::complete);
        consortium.runFor(ofMillis(150));
        return answer;
    }

    private Interference show(IntPredicate seats, UnaryOperator<Outcome> change) {
        return consortium.network().alter(envelope -> {
            if (!envelope.isTo(gateway) || envelope.message().statements().isEmpty())
                return List.of(envelope.message());
            if (!(envelope.message() instanceof Executed(var pushes))) return List.of();
            var shown = new ArrayList<Executed.Push>();
            for (Executed.Push push : pushes) {
                int seat = push.signed().seat();
                if (seats.test(seat) && push.signed().statement() instanceof Outcome outcome)
                    shown.add(Executed.Push.of(signed(change.apply(outcome), seat), push.batches()));
            }
            return List.of(new Executed(shown));
        });
    }

    private Signed<Outcome> signed(Outcome outcome, int seat) {
        var key = FakeSignatures.signerOf(consortium.committee().member(seat).votingKey());
        return new Signed<>(outcome, seat, consortium.domain().sign(key, outcome));
    }

    private static Report withoutCertificates(Report report) {
        Backing all = report.backing();
        var less = new Backing(all.votes(), List.of(), all.headers(), all.trails(), all.blocks());
        return new Report(
                report.bank(), report.timeMillis(), report.certificate(), report.tail(), less, report.offers());
    }

    private static Outcome voted(Outcome real) {
        return new Outcome(Outcome.Grade.VOTED, real.view(), real.lineage(), real.commit());
    }

    private static Outcome withAnotherState(Outcome outcome) {
        Commit rival = Lies.withAnotherState(outcome.commit());
        return new Outcome(outcome.grade(), outcome.view(), outcome.lineage(), rival);
    }
}
