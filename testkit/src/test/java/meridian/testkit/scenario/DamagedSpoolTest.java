package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import meridian.gateway.exchange.Spool;
import meridian.gateway.iso.Verdict;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimSpool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Damage to one of a gateway's files costs nothing that another file or the feed still has.
class DamagedSpoolTest {
    private final Correspondents banks = new Correspondents();
    private final SimGateway payer = banks.payer;
    private final SimGateway payee = banks.payee;

    /// A resend after a restore leaves a second file of one message.
    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void aSoundFileOfAMessageOutlivesADamagedOne(int laterMs) {
        payee.kill();
        var _ = banks.recall(PAYEE);
        SimSpool spool = payer.spool();
        Spool.Item sound = spool.items(Spool.Side.TO).getFirst();
        var damaged = new Spool.Item(sound.side(), sound.bank(), sound.ref(), sound.madeMs() + laterMs, sound.bytes());
        var _ = spool.put(damaged, new byte[sound.bytes()]);
        banks.restart(payer);
        banks.restart(payee);

        assertEquals(List.of("camt.056"), banks.take(payee));
        banks.consortium.runFor(ofSeconds(5));
        assertEquals(0, spool.size());
    }

    @Test
    void aCreditThatIsFoundAgainIsToldAndCanBeReturned() {
        banks.systems.judge(payee, banks.offered(5), "");
        assertEquals(List.of("ACSC 5"), banks.take(payee));
        banks.consortium.runFor(ofSeconds(5));
        Offer paid = Correspondents.offerOf(5);
        payee.spool().forgetCreditsOf(paid.id());
        banks.restart(payee);

        assertEquals(List.of("ACSC 5"), banks.take(payee));
        assertEquals(Verdict.PAID, banks.giveBack(paid, 4));
    }
}
