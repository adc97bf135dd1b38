package meridian.gateway.iso;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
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
import org.jspecify.annotations.Nullable;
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
        Instruction sent = transaction(bank.newId(), null);
        var slow = consortium.network().hold(each -> each.carries(ClientMessage.Submit.class));
        var payment = bank.submit(sent.operation(keys.seal(sent.content())));
        consortium.runFor(ofSeconds(1));

        Answer said = atTheSpare(List.of(sent.asQuestion(Obstacle.ASK_FORMER_BANK)), ofSeconds(2))
                .getFirst();
        slow.end();

        assertTrue(consortium.awaitCertificate(payment).answer().isApplied());
        assertTrue(said.status().isOpen(), () -> "the spare called an id unused that then paid: " + said);
    }

    @Test
    void aResendOfManyTwinsGetsEveryOutcomeByItsTimeout() {
        consortium.runFor(ofSeconds(2));
        var twins = new ArrayList<Instruction>();
        for (int set = 0; set < 1000; set++) {
            UUID first = bank.newId();
            twins.addAll(List.of(transaction(first, first), transaction(bank.newId(), first)));
        }
        for (Instruction each : twins) bank.submit(each.operation(keys.seal(each.content())));
        consortium.runFor(ofSeconds(2));

        Duration timeout = Duration.ofMillis(100);
        Duration start = consortium.now();
        List<Answer> said = atTheSpare(twins, timeout);

        Duration took = consortium.now().minus(start);
        assertEquals(
                twins.size(),
                said.stream().filter(each -> each.status().isCertified()).count());
        assertTrue(took.compareTo(timeout) <= 0, () -> "in simulated time it took " + took);
    }

    private static Instruction transaction(UUID id, @Nullable UUID firstTwin) {
        return new Instruction(
                id, Hash.ZERO, new AccountId(0, 1), new AccountId(0, 2), 1, Operation.NO_DEADLINE, null, firstTwin, "");
    }

    private List<Answer> atTheSpare(List<Instruction> sent, Duration timeout) {
        var settler = new Settler(
                spare.core(),
                keys,
                Inheritance.NONE,
                UnsealedTransfers.NONE,
                () -> consortium.now().toNanos(),
                Runnable::run);
        return bank
                .awaitRead(_ -> settler.settle(sent, Settler.Rejecting.PERMANENT, null, Await.COMMIT, timeout))
                .stream()
                .map(Settlement::answer)
                .toList();
    }
}
