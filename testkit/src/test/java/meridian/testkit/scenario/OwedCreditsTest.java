package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.scenario.Correspondents.LONG;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimBank;
import org.junit.jupiter.api.Test;

class OwedCreditsTest {
    private static final int BEYOND_THE_TRAY = 52_000;
    private static final int AT_ONCE = 2000;
    private static final Duration WAIT_FOR_A_MESSAGE = ofSeconds(12);

    /// The transfers borrow the seal of an accepted one, which spares their offers.
    @Test
    void moreCreditsThanTheInboxHoldsAreEachToldOnce() {
        var banks = new Correspondents();
        Consortium consortium = banks.consortium;
        var receipt = banks.payer.receipt(banks.paid(1).id());
        consortium.await("its receipt", receipt::isDone);
        var model =
                (Operation.Transfer) requireNonNull(receipt.join().receipt()).operation();
        assertEquals(2, banks.take(banks.payee).size());

        for (int made = 0; made < BEYOND_THE_TRAY; made += AT_ONCE) {
            var payments = new ArrayList<Payment>();
            for (int i = 0; i < AT_ONCE; i++) {
                SimBank bank = consortium.bank(0);
                payments.add(bank.submit(new Operation.Transfer(
                        bank.newId(), model.from(), model.to(), 1, Operation.NO_DEADLINE, model.reference(), false)));
            }
            consortium.within(LONG).awaitAnswers(payments);
        }
        // Each has the seal of a pacs.009, so it first waits for its message: those in the tray, and then the rest.
        consortium.runFor(WAIT_FOR_A_MESSAGE);
        int told = banks.take(banks.payee).size();
        consortium.runFor(WAIT_FOR_A_MESSAGE);
        told += banks.take(banks.payee).size();

        assertEquals(BEYOND_THE_TRAY, told);
        consortium.runFor(WAIT_FOR_A_MESSAGE);
        assertEquals(List.of(), banks.take(banks.payee));
    }
}
