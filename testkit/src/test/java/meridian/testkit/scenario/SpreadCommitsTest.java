package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;

import meridian.client.Await;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Costs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Members finish a large block at very different times. If gateways forgot the first COMMITs meanwhile, all of them
/// would have to ask for its results, just when the members have least time to answer.
class SpreadCommitsTest {
    private static final Costs SLOW_EXECUTION =
            new Costs(0, 0, 0, 0, 0, 0, ofMillis(1600).toNanos());

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void commitsThatComeOverASecondApartCertifyAPaymentWithoutAQuestion(long seed) {
        Consortium consortium = Simulation.withSeed(seed).cores(4).banks(2).start();
        consortium.members().stream().skip(2).forEach(member -> member.limitCores(4, SLOW_EXECUTION));
        consortium.network().drop(sent -> sent.carries(ClientMessage.Query.class));
        SimBank bank = consortium.bank(0);
        bank.waitFor(Await.COMMIT);

        Payment payment = bank.submit(new Operation.Transfer(
                bank.newId(), bank.account(0).id(), bank.account(1).id(), 1));

        assertFalse(consortium.runUntil(ofMillis(1400), payment::isCertified), "the quorum was not held up");
        consortium.within(ofSeconds(3)).await("its certificate", payment::isCertified);
    }
}
