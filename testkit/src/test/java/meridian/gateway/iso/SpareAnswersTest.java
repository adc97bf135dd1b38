package meridian.gateway.iso;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.client.Answer;
import meridian.client.Await;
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
    @Test
    void aTransactionThatASpareSaysItsBankLacksNeverPaysThere() {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(1).start();
        SimBank bank = consortium.bank(0);
        SimGateway spare = bank.addSpare();
        consortium.runFor(ofSeconds(2));
        var keys = new SaltKeys(List.of(Hash.ZERO));
        var sent = new Instruction(
                bank.newId(),
                Hash.ZERO,
                new AccountId(0, 1),
                new AccountId(0, 2),
                1,
                Operation.NO_DEADLINE,
                null,
                null,
                "");
        var slow = consortium.network().hold(each -> each.carries(ClientMessage.Submit.class));
        var payment = bank.submit(sent.operation(keys.seal(sent.content())));
        consortium.runFor(ofSeconds(1));

        Answer said = bank.awaitRead(_ -> new Settler(
                                spare.core(),
                                keys,
                                Inheritance.NONE,
                                UnsealedTransfers.NONE,
                                () -> consortium.now().toNanos(),
                                Runnable::run)
                        .settle(
                                List.of(sent.asQuestion(Obstacle.ASK_FORMER_BANK)),
                                Settler.Rejecting.PERMANENT,
                                null,
                                Await.COMMIT,
                                ofSeconds(2)))
                .getFirst()
                .answer();
        slow.end();

        assertTrue(consortium.awaitCertificate(payment).answer().isApplied());
        assertTrue(said.status().isOpen(), () -> "the spare called an id unused that then paid: " + said);
    }
}
