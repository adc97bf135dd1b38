package meridian.cli.layout;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.cli.csv.Spellings;
import meridian.protocol.wire.MalformedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OpeningTest {
    private static final Spellings EUROS = new Spellings("EUR", 2, List.of("B01", "B02"));

    @Test
    void theOrderOfRowsDoesNotChangeTheLedger(@TempDir Path dir) throws IOException {
        assertEquals(
                read(dir, "B01-1,5/B02-9,0").state(),
                read(dir, "B02-9,0.00/B01-1,5.0").state());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        B01-1,5/B02-1,5/B01-01,7               | row 4: the account B01-01 is listed twice
        B01-1,92233720368547758.07/B01-2,0.01  | row 3: the balances add up to more
        ''                                     | lists no accounts
        B01-281474976710656,1                  | row 2: account
        """)
    void impossibleBalancesNameTheirRow(String rows, String expected, @TempDir Path dir) {
        var failure = assertThrows(MalformedException.class, () -> read(dir, rows));
        assertTrue(String.valueOf(failure.getMessage()).contains(expected), failure.getMessage());
    }

    private static Opening read(Path dir, String rows) throws IOException {
        return Opening.read(
                Files.writeString(dir.resolve("a.csv"), "account,balance\n" + rows.replace('/', '\n') + "\n"), EUROS);
    }
}
