package meridian.cli.payment;

import static meridian.testkit.fuzz.Samples.CONSORTIUM;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.ByteArrayInputStream;
import meridian.cli.csv.Spellings;
import meridian.protocol.operation.Amount;
import meridian.protocol.wire.MalformedException;
import meridian.testkit.fuzz.Fuzzer;
import org.junit.jupiter.api.Test;

class TransferCsvFuzzTest {
    @Test
    void everyAmountThatIsTakenIsOneThatTheLedgerCanHold() {
        var spellings = Spellings.of(CONSORTIUM.genesis());
        String id = "3f2c1a9e-7b4d-4c6a-9e1f-0a1b2c3d4e5f";
        var samples = Fuzzer.bytes(
                "id,from,to,amount,currency\n" + id + ",B01-1,B02-2,\"1,250.00\",EUR\n",
                "Amount\tID\tFrom\tTo\r\n12,5\t" + id + "\tB01-1\tB09-2\r\n");

        Fuzzer.text(samples, MalformedException.class, input -> {
            Transfers transfers = TransferCsv.read("pay.csv", new ByteArrayInputStream(input), spellings, false);
            for (int row = 0; row < transfers.size(); row++) {
                String amount = transfers.order(row).amount();
                assertDoesNotThrow(() -> Amount.parse(amount, 2));
            }
        });
    }
}
