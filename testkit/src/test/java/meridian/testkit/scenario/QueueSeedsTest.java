package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.Correspondents.offerOf;
import static meridian.testkit.scenario.QueueScene.QUEUED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import meridian.gateway.iso.Verdict;
import meridian.protocol.operation.Outcome;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimGateway;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The payer's gateways are killed, wiped and swapped while the money comes in drops and plain transfers compete for
/// it. A payment is sent only until it is called queued, and must still be paid, with no decline.
class QueueSeedsTest {
    private static final int PAYMENTS = 120;
    private static final int ROUNDS = 12;

    private final QueueScene scene = new QueueScene();
    private final Consortium consortium = scene.consortium;
    private final List<SimGateway> twins = List.of(scene.first, scene.second);
    private final Set<Long> taken = new HashSet<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void allThatWasCalledQueuedIsPaid(long seed) {
        var dice = new Random(seed);
        SimAccount paying = consortium.bank(0).account(0);
        SimAccount aside = consortium.bank(0).account(1);
        consortium.awaitCertificate(paying.pay(aside, paying.certifiedBalance()));
        scene.payeeAnswers(_ -> dice.nextInt(10) == 0 ? null : "");

        for (long amount = 1; amount <= PAYMENTS; amount++) {
            send(amount, amount % 2 == 0 ? scene.pacs009(amount) : scene.notUrgent(amount), dice);
            if (dice.nextBoolean()) aside.pay(paying, dice.nextInt(1, 200));
            if (dice.nextInt(4) == 0) paying.pay(aside, dice.nextInt(1, 100));
            consortium.runFor(ofMillis(dice.nextInt(60)));
            if (amount % (PAYMENTS / ROUNDS) == 0) strike(twins.get(dice.nextInt(2)), dice);
        }
        consortium.awaitCertificate(aside.pay(paying, PAYMENTS * PAYMENTS));

        consortium
                .within(ofMinutes(2))
                .await(
                        "every end",
                        () -> LongStream.rangeClosed(1, PAYMENTS).allMatch(each -> scene.outcomeOf(each) != null));
        for (long amount = 1; amount <= PAYMENTS; amount++)
            assertEquals(Outcome.APPLIED, scene.outcomeOf(amount), "the payment of " + amount);
        consortium.runFor(ofSeconds(10));
        for (SimGateway each : twins) assertEquals(0, scene.page(each).size().depth());
    }

    private void send(long amount, String xml, Random dice) {
        if (taken.contains(amount)) return;
        scene.systems.send(twins.get(dice.nextInt(2)), offerOf(amount), xml, ofSeconds(5), status -> {
            if (status.verdict().equals(QUEUED) || status.verdict().equals(Verdict.PAID)) taken.add(amount);
        });
        consortium.after(ofSeconds(7), () -> send(amount, xml, dice));
    }

    /// The next disk is lost only once this gateway has its twin's rows again.
    private void strike(SimGateway gateway, Random dice) {
        switch (dice.nextInt(3)) {
            case 0 -> consortium.bank(0).switchTo(gateway);
            case 1 -> gateway.kill();
            default -> gateway.wipe();
        }
        consortium.runFor(ofMillis(dice.nextInt(3000)));
        if (!gateway.isUp()) gateway.start();
        scene.systems.resume(gateway);
        consortium.await("a whole mirror", () -> scene.systems.mirrorOf(gateway).isWhole());
    }
}
