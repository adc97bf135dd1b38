package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.iso.Verdict;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.SimGateway;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// An offer that is sent once, just after a gateway has started, is paid within its usual deadline.
class FirstOfferTest {
    private final Correspondents banks = new Correspondents();

    @ParameterizedTest
    @CsvSource({"true,false", "false,true", "true,true"})
    void itNeedsNoResend(boolean restartsPayer, boolean restartsPayee) {
        long amount = 1;
        assertEquals(Verdict.PAID, payOnce(amount));
        for (boolean losesDisk : List.of(false, true)) {
            for (int afterMs : List.of(0, 1, 3, 10, 30, 100, 300, 1000)) {
                if (restartsPayer) restart(banks.payer, losesDisk);
                if (restartsPayee) restart(banks.payee, losesDisk);
                banks.consortium.runFor(ofMillis(afterMs));
                assertEquals(Verdict.PAID, payOnce(++amount), afterMs + " ms after, with no disk: " + losesDisk);
            }
        }
    }

    private static void restart(SimGateway gateway, boolean losesDisk) {
        gateway.kill();
        if (losesDisk) gateway.wipe();
        gateway.start();
    }

    private Verdict payOnce(long amount) {
        Offer offer = Correspondents.offerOf(amount);
        var heard = new ArrayList<Verdict>();
        String xml = banks.systems.pacs008(offer, PAYEE, amount);
        banks.systems.send(banks.payer, offer, xml, Correspondents.LONG, status -> heard.add(status.verdict()));
        for (long next = 0; heard.isEmpty(); ) {
            long ack = next;
            Tray.Page page = banks.await(then -> banks.systems.poll(banks.payee, ack, ofSeconds(1), then));
            for (Delivery each : page.messages()) {
                if (each instanceof Delivery.Offered shown) banks.systems.judge(banks.payee, shown.ticket(), "");
            }
            next = page.ack();
        }
        return heard.getFirst();
    }
}
