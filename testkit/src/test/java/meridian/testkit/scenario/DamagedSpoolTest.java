package meridian.testkit.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.UUID;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Reach;
import meridian.gateway.store.Spool;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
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
        spool.put(damaged, new byte[sound.bytes()]);
        banks.restart(payer);
        banks.restart(payee);

        assertEquals(List.of("camt.056"), banks.take(payee));
        banks.consortium.runFor(ofSeconds(5));
        assertEquals(0, spool.size());
    }

    /// The resend makes a file of its own, since the store has not yet listed the first.
    @Test
    void aResendInTheMomentOfAStartIsAnsweredThoughItsFirstFileIsNewer() {
        payee.kill();
        payer.setClockError(ofDays(1));
        var _ = banks.recall(PAYEE);
        payer.kill();
        payer.setClockError(ofDays(0));
        payer.start();

        assertEquals(Reach.NOT_REACHED, banks.recall(PAYEE));
        assertEquals(2, payer.spool().size());
        banks.restart(payee);
        assertEquals(List.of("camt.056"), banks.take(payee));
        banks.consortium.runFor(ofSeconds(5));
        assertEquals(0, payer.spool().size());
    }

    @Test
    void aGatewayThatHasLostEverythingOwesEveryCreditHoweverOld() {
        banks.systems.judge(payee, banks.offered(5), "");
        banks.consortium.await("the payment", () -> banks.systems.agreement().isPaid(Correspondents.offerOf(5)));
        payee.kill();
        payee.wipe();
        // A page of the feed has the time of its end, so it must end well before the present.
        for (int i = 0; i < 3; i++) {
            for (int n = 0; n < 5000; n++) {
                var _ = banks.consortium
                        .bank(2)
                        .submit(new Operation.Transfer(
                                new UUID(i + 1, n), new AccountId(2, 0), new AccountId(PAYEE, 0), 1));
            }
            banks.consortium.runFor(ofSeconds(2));
        }
        banks.consortium.hosts().forEach(host -> host.setClockError(ofDays(1)));
        banks.restart(payee);

        assertEquals(List.of("ACSC 5"), banks.take(payee));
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
