package meridian.cli.payment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.UUID;
import meridian.cli.csv.Spellings;
import meridian.protocol.wire.MalformedException;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;

class KnownShiftsTest {
    @Test
    @KnownBug("the row was read")
    void aRowWhoseAmountANoteHasPushedIntoTheDeadlineIsRefused() {
        String file = "id,from,to,#note,amount,deadline_ms\n" + new UUID(1, 2) + ",B01-1,B02-1,Paid 12.50,13.75,7550\n";
        var bytes = new ByteArrayInputStream(file.getBytes(UTF_8));
        var spellings = new Spellings("EUR", 2, List.of("B01", "B02"));

        assertThrows(
                MalformedException.class,
                () -> TransferCsv.read("pay.csv", bytes, spellings, false),
                "the row was read");
    }
}
