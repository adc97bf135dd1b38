package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.protocol.chain.Batch;
import meridian.protocol.crypto.Hash;
import meridian.protocol.flow.FloodLimit;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// A program offers one of its gateways a million transfers a second, for a moment.
class SdkFloodTest {
    private final Consortium consortium = Simulation.withSeed(7).cores(4).start();
    private final SimAccount alice = consortium.accountHolding(1_000_000);
    private final SimAccount bob = consortium.accountHolding(0);
    private final SimGateway gateway = alice.bank().gateway();
    private final List<Payment> payments = new ArrayList<>();
    private final Map<Hash, Integer> signed = new HashMap<>();

    @Test
    void itIsHeldWhileAnotherBankOfTheProcessPaysAndServedOnceItEnds() {
        consortium.awaitCertificate(alice.pay(bob, 1));
        long now = gateway.loop("neighbour").nanoTime();
        new FloodLimit(gateway.core().budgets().company(), now).paid(now);

        int operations = signedInAFlood();
        assertTrue(operations < 15_000, operations + " were signed");

        consortium.within(ofSeconds(1)).awaitAnswers(payments);
        assertEquals(1 + payments.size(), bob.certifiedBalance());
    }

    @Test
    void itIsNotHeldForItsOwnPayments() {
        consortium.awaitCertificate(alice.pay(bob, 1));
        int operations = signedInAFlood();
        assertTrue(operations > 30_000, operations + " were signed");
    }

    private int signedInAFlood() {
        consortium.network().watch(envelope -> {
            if (envelope.message() instanceof ClientMessage.Submit(Batch batch))
                signed.put(batch.hash(), batch.count());
        });
        for (int call = 0; call < 80; call++) {
            var array = Stream.generate(
                            () -> new Operation.Transfer(alice.bank().newId(), alice.id(), bob.id(), 1))
                    .limit(1000)
                    .toList();
            payments.addAll(alice.bank().submit(array));
            consortium.runFor(ofMillis(1));
        }
        return signed.values().stream().mapToInt(count -> count).sum();
    }
}
