package meridian.gateway.iso;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.gateway.iso.Decider.Rejecting;
import meridian.gateway.payer.BankPayer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

class SpareAnswersTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).banks(1).start();
    private final SimBank bank = consortium.bank(0);
    private final SimGateway spare = bank.addSpare();
    private final SaltKeys keys = new SaltKeys(List.of(Hash.ZERO));

    @Test
    void aTransactionThatASpareSaysItsBankLacksNeverPaysThere() {
        consortium.runFor(ofSeconds(2));
        Instruction sent = transaction(bank.newId());
        var slow = consortium.network().hold(each -> each.carries(ClientMessage.Submit.class));
        var payment = bank.submit(transferOf(sent));
        consortium.runFor(ofSeconds(1));

        Answer said = atTheSpare(List.of(sent.with(null, null, Obstacle.FOREIGN_ACCOUNT)), ofSeconds(2))
                .getFirst();
        slow.end();

        assertTrue(consortium.awaitCertificate(payment).answer().isApplied());
        assertTrue(said.status().isOpen(), () -> "the spare called an id unused that then paid: " + said);
    }

    @Test
    void aResendOfManyTransactionsGetsEveryOutcomeByItsTimeout() {
        consortium.runFor(ofSeconds(2));
        List<Instruction> all =
                Stream.generate(bank::newId).limit(2000).map(this::transaction).toList();
        for (Instruction each : all) bank.submit(transferOf(each));
        consortium.runFor(ofSeconds(2));

        Duration timeout = Duration.ofMillis(100);
        Duration start = consortium.now();
        List<Answer> said = atTheSpare(all, timeout);

        Duration took = consortium.now().minus(start);
        assertEquals(
                all.size(),
                said.stream().filter(each -> each.status().isCertified()).count());
        assertTrue(took.compareTo(timeout) <= 0, () -> "in simulated time it took " + took);
    }

    @Test
    void anAnnouncementThatTheWriterReplaysIsToldThatItsUetrHasPaid() {
        consortium.runFor(ofSeconds(2));
        UUID uetr = bank.newId();
        Instruction announcement = transaction(uetr).with(null, null, Obstacle.SETTLED_ELSEWHERE);
        bank.submit(new Operation.Transfer(uetr, new AccountId(0, 1), new AccountId(0, 2), 2));
        var rejection = new Decision.Reject(Ids.ofAnnouncement(uetr), announcement, Obstacle.SETTLED_ELSEWHERE);
        var _ = consortium.awaitCertificate(
                bank.submit(rejection.operation(keys.seal(Hash.ZERO), Payers.of(consortium.genesis()))));

        Settlement said = bank.awaitRead(_ -> payer().payReturn(
                        announcement,
                        (_, _, goOn) -> goOn.run(),
                        new BankPayer.Caller(Await.DEFAULT, ofSeconds(2), Runnable::run)));

        assertTrue(said.answer().status().isCertified(), said::toString);
        assertTrue(said.warning().contains("already applied"), said::toString);
    }

    private BankPayer payer() {
        return spare.payerOfUnasked(keys);
    }

    private Instruction transaction(UUID id) {
        var agent = new Agent("", bank.toString(), "");
        return new Instruction(
                new Identity(id, "", 0, agent, agent, "", "", false),
                Instruction.Twins.NONE,
                Hash.ZERO,
                Hash.ZERO,
                Variants.NONE,
                new AccountId(0, 1),
                new AccountId(0, 2),
                1,
                Operation.NO_DEADLINE,
                null);
    }

    private Operation transferOf(Instruction sent) {
        return new Decision.Pay(sent.identity().formerId(), sent.content(), sent)
                .operation(keys.seal(sent.content()), Payers.of(consortium.genesis()));
    }

    private List<Answer> atTheSpare(List<Instruction> sent, Duration timeout) {
        var caller = new BankPayer.Caller(Await.COMMIT, timeout, Runnable::run);
        return bank.awaitRead(_ -> payer().payUnasked(sent, Rejecting.PERMANENT, null, caller)).settlements().stream()
                .map(Settlement::answer)
                .toList();
    }
}
