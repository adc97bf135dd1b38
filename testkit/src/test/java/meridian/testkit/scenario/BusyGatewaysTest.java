package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.LongStream;
import meridian.gateway.letter.Ticket;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.OfferTraffic;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A busy gateway holds its letters and its writes until the next tick of its clock.
class BusyGatewaysTest {
    private static final int OFFERS = 100;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("message.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void banksAgreeWhileGatewaysTurnBusyAndQuietAndDieAndTheirClocksJump(long seed) {
        Consortium run = Simulation.withSeed(seed)
                .rules(seed % 2 == 0 ? 5 : 4)
                .cores(4)
                .standbys(2)
                .watchers(0)
                .banks(6)
                .start();
        Dice dice = run.newDice();
        var traffic = new OfferTraffic(run, dice.fork());
        for (int i = 0; i < 400; i++) {
            run.runFor(dice.millis(10, 100));
            SimGateway gateway = dice.pick(run.bank(dice.nextInt(3)).gateways());
            gateway.setBusyTick(dice.chance(0.8) ? ofMillis(6 << (i % 3)) : Duration.ZERO);
            gateway.setClockError(dice.chance(0.05) ? ofMillis(dice.nextInt(2000) - 1000) : Duration.ZERO);
            if (!dice.chance(0.01)) continue;
            gateway.kill();
            gateway.start();
        }

        assertTrue(traffic.finish() > 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void theirPaymentsShareFewerBatches(int rules) {
        int quiet = batchesToPayAll(rules, false);
        int busy = batchesToPayAll(rules, true);

        assertTrue(2 * busy < quiet, busy + " batches when busy, and " + quiet + " when quiet");
    }

    /// The payee accepts one every 7 ms.
    private static int batchesToPayAll(int rules, boolean isBusy) {
        var banks = new Correspondents(rules);
        var _ = banks.paid(OFFERS + 1);
        List.of(banks.payer, banks.payee).forEach(gateway -> gateway.setBusyTick(ofMillis(isBusy ? 12 : 0)));
        var batches = new HashSet<Hash>();
        banks.consortium.network().tap((_, message) -> {
            if (message instanceof ClientMessage.Submit(var batch)) batches.add(batch.hash());
        });
        for (int first = 1; first <= OFFERS; first += 10) {
            var tickets = new ArrayList<Ticket>();
            for (int amount = first; amount < first + 10; amount++) tickets.add(banks.offered(amount));
            for (Ticket ticket : tickets) {
                banks.systems.judge(banks.consortium.bank(PAYEE).gateway(), ticket, "");
                banks.consortium.runFor(ofMillis(7));
            }
        }
        banks.consortium.runFor(ofSeconds(2));
        for (int amount = 1; amount <= OFFERS; amount++)
            assertTrue(banks.systems.agreement().isPaid(Correspondents.offerOf(amount)), "the offer of " + amount);
        return batches.size();
    }
}
