package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Verdict;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.BankSystems;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// How long payments by message wait, in simulated time, when the leader dies and a standby takes its seat.
class MessagesAtASwapTest {
    /// Those whose systems pay from a full account.
    private static final List<Integer> BANKS = List.of(0, 2, 3, 4);

    private final Consortium consortium = Simulation.withSeed(1)
            .cores(4)
            .standbys(3)
            .watchers(0)
            .banks(7)
            .sites(3)
            .start();
    private final BankSystems systems = new BankSystems(consortium, consortium.newDice());
    private final Map<UUID, Duration> uncredited = new HashMap<>();
    private final List<Duration> waits = new ArrayList<>();
    private int payments;

    @Test
    void neitherTheKillNorTheSwapCostsAPaymentMuch() {
        for (int bank : BANKS) accept(consortium.bank(bank).gateway(), 0);
        var _ = longestWaitDuring(ofSeconds(2));
        Duration calm = longestWaitDuring(ofSeconds(1));
        var committee = consortium.committee();

        consortium.leader().kill();
        Duration atTheKill = longestWaitDuring(ofSeconds(1));
        assertEquals(committee, consortium.committee());
        Duration atTheSwap = longestWaitDuring(ofSeconds(9));
        assertNotEquals(committee, consortium.committee());

        assertTrue(atTheKill.minus(calm).toMillis() < 150, atTheKill + " against " + calm);
        assertTrue(atTheSwap.minus(calm).toMillis() < 150, atTheSwap + " against " + calm);
    }

    /// Until both the payer and the payee know. Each bank pays another every 100 ms.
    private Duration longestWaitDuring(Duration span) {
        waits.clear();
        for (int round = 0; round < span.toMillis() / 100; round++) {
            for (int i = 0; i < BANKS.size(); i++)
                pay(BANKS.get(i), BANKS.get((i + 1 + round % (BANKS.size() - 1)) % BANKS.size()));
            consortium.runFor(ofMillis(100));
        }
        consortium.await("every status and credit", () -> waits.size() == 2 * payments);
        payments = 0;
        return Collections.max(waits);
    }

    private void pay(int payer, int payee) {
        var offer = new Offer(payer, consortium.bank(payer).newId());
        Duration began = consortium.now();
        payments++;
        uncredited.put(offer.id(), began);
        systems.send(
                consortium.bank(payer).gateway(), offer, systems.pacs008(offer, payee, 1), ofSeconds(25), status -> {
                    assertEquals(Verdict.PAID, status.verdict());
                    waits.add(consortium.now().minus(began));
                });
    }

    private void accept(SimGateway payee, long ack) {
        systems.poll(payee, ack, ofSeconds(5), page -> {
            for (Delivery each : page.messages()) {
                if (each instanceof Delivery.Offered offered) systems.judge(payee, offered.ticket(), "");
                else if (each instanceof Delivery.Ended ended)
                    waits.add(consortium
                            .now()
                            .minus(uncredited.remove(ended.fate().id())));
            }
            accept(payee, page.ack());
        });
    }
}
