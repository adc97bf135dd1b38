package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.protocol.act.Change;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// A bank that cannot pay is told why, in its answers and in its gateway's status.
class BankCannotPayTest {
    private final Consortium consortium = Simulation.withSeed(105).standbys(1).start();
    private final SimAccount alice = consortium.accountHolding(100);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimBank bank = alice.bank();

    @Test
    void aSuspendedBankIsToldSoAtOnceAndPaysAgainAsSoonAsItIsReinstated() {
        Payment earlier = consortium.awaitCertificate(alice.pay(bob, 1));
        suspend(true);

        assertEquals(Answer.uncertified(Status.PENDING, Reasons.BANK_SUSPENDED), promptly(alice.pay(bob, 2)));
        assertEquals(Answer.refusedAsUnused(Reasons.BANK_SUSPENDED), promptly(alice.pay(bob, 4)));
        assertEquals(Status.APPLIED, promptly(bank.submit(earlier.operation())).status());
        assertEquals(Reasons.BANK_SUSPENDED, problem());

        suspend(false);
        assertEquals(Status.APPLIED, promptly(alice.pay(bob, 8)).status());
        assertEquals(11, bob.certifiedBalance());
        consortium.runFor(ofMillis(100));
        assertTrue(bank.gateway().core().status().canPay());
    }

    @Test
    void aGatewayThatStartsWithAKeyThatIsNotInForceSaysSo() {
        bank.gateway().kill();
        bank.gateway().usePaymentKey(consortium.bank(1).gateway().paymentKey());
        bank.gateway().start();

        assertEquals(Answer.uncertified(Status.UNKNOWN, Reasons.KEY_NOT_IN_FORCE), promptly(alice.pay(bob, 1)));
        consortium.runFor(ofMillis(100));
        assertEquals(Reasons.KEY_NOT_IN_FORCE, problem());
    }

    @Test
    void aSpareIsNotWellWhileTheLedgerTakesNothingOfItsBank() {
        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(1));
        var loss = consortium.network().drop(envelope -> envelope.carries(ClientMessage.Submit.class));
        var _ = bank.gateway().submit(new Operation.Cancel(bank.newId()), null, ofSeconds(1));
        consortium.runFor(ofSeconds(6));
        for (int second = 0; second < 10; second++) {
            consortium.runFor(ofSeconds(1));
            assertFalse(spare.core().status().canPay());
        }

        loss.end();
        consortium.await("it can pay", () -> spare.core().status().canPay());
    }

    @Test
    void aWipedSpareWithNoWriterAndNoCallerIsWellOnlyOnceItHasRebuilt() {
        SimGateway spare = bank.addSpare();
        for (int i = 0; i < 1100; i++) consortium.awaitCertificate(bank.submit(new Operation.Cancel(bank.newId())));
        bank.gateway().kill();
        spare.wipe();
        var noPages = consortium
                .network()
                .drop(sent -> sent.message() instanceof ClientMessage.Reply reply
                        && reply.finding() instanceof Finding.Chain);
        spare.start();
        consortium.runFor(ofSeconds(3));
        assertEquals("opening", spare.core().status().problem());

        noPages.end();
        consortium.await("it can pay", () -> spare.core().status().canPay());
    }

    @Test
    void aSpareTakesOverFromAStuckWriterThoughNoCallerComesToIt() {
        SimGateway writer = bank.gateway();
        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(1));
        consortium.network().drop(envelope -> envelope.isFrom(writer) && envelope.carries(ClientMessage.Submit.class));
        var _ = writer.submit(new Operation.Cancel(bank.newId()), null, ofSeconds(1));

        consortium.await("it takes over", spare::isServing);
    }

    @Test
    void aChainThatStandsStillWhileTheLedgerGoesOnIsAProblemUntilItMoves() {
        var loss = consortium.network().drop(envelope -> envelope.carries(ClientMessage.Submit.class));
        Payment payment = alice.pay(bob, 1);
        consortium.runFor(ofSeconds(4));
        assertEquals("", problem());

        payment.retry();
        consortium.await("the answer", payment::isAnswered);
        assertEquals(Answer.uncertified(Status.PENDING, Reasons.CHAIN_STUCK), payment.answer());
        assertEquals(Reasons.CHAIN_STUCK, problem());

        loss.end();
        consortium
                .within(ofSeconds(2))
                .await("the problem to go", () -> problem().isEmpty());
    }

    private void suspend(boolean suspended) {
        var change = new Change.SuspendBank(bank.toString(), suspended);
        var others = consortium.roster().banks().stream().skip(1).toList();
        Plots.enact(consortium, consortium.node("standby-1"), change, others);
    }

    private Answer promptly(Payment payment) {
        consortium.within(ofSeconds(1)).await("the answer", payment::isAnswered);
        return payment.answer();
    }

    private String problem() {
        return bank.gateway().core().status().problem();
    }
}
