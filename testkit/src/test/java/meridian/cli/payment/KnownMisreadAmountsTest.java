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

/// Open bugs in reading a file of transfers.
class KnownMisreadAmountsTest {
    @Test
    @KnownBug("guessed that 1,25 is an amount and a reference")
    void aFileWhoseEveryAmountMayHaveAnUnquotedDecimalCommaIsRefused() {
        byte[] file = "id,from,to,amount,reference\n%s,B01-1,B02-1,1,25\n%s,B01-1,B02-1,7,50\n"
                .formatted(new UUID(1, 2), new UUID(1, 3))
                .getBytes(UTF_8);
        var euros = new Spellings("EUR", 2, List.of("B01", "B02"));

        assertThrows(
                MalformedException.class,
                () -> TransferCsv.read("pay.csv", new ByteArrayInputStream(file), euros, false),
                "it guessed that 1,25 is an amount and a reference");
    }
}
