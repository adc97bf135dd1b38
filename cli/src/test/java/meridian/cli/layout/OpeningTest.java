package meridian.cli.layout;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.cli.csv.Spellings;
import meridian.protocol.wire.MalformedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(ints = {7, 2500, 4999, 5000})
    void accountsSortedOnDiskGiveTheSameLedgerAndLeaveNothingBehind(int slice, @TempDir Path dir) throws IOException {
        var random = new Random(slice);
        String rows = IntStream.range(0, 5000)
                .mapToObj(
                        i -> "B0%d-%d,%d".formatted(1 + i % 2, random.nextLong(1L << 48), random.nextInt(1 << i % 30)))
                .collect(Collectors.joining("/"));
        try (Opening spilled = Opening.read(write(dir, rows), EUROS, new AccountSorter(dir, slice), 5000);
                var files = Files.list(dir)) {
            assertEquals(List.of(dir.resolve("a.csv")), files.toList());
            assertArrayEquals(
                    read(dir, rows).balances().toBytes(), spilled.balances().toBytes());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aRepeatIsFoundWithinASliceAndAcrossSlices(int slice, @TempDir Path dir) throws IOException {
        Path file = write(dir, "B01-1,5/B02-1,5/B01-1,7/B01-2,1");
        var failure = assertThrows(
                MalformedException.class, () -> Opening.read(file, EUROS, new AccountSorter(dir, slice), 9));
        assertEquals(file + ", row 4: the account B01-1 is listed twice", failure.getMessage());
    }

    @Test
    void tooManyRowsAreRefusedAndFarTooManyAreNotEvenRead(@TempDir Path dir) throws IOException {
        for (String rows : List.of("B01-1,5/B01-2,5/B01-3,5", "not a row/".repeat(200))) {
            Path file = write(dir, rows);
            var failure = assertThrows(
                    MalformedException.class, () -> Opening.read(file, EUROS, new AccountSorter(dir, 9), 2));
            assertEquals(file + " has too many rows: a ledger opens with at most 2 accounts", failure.getMessage());
        }
    }

    private static Opening read(Path dir, String rows) throws IOException {
        return Opening.read(write(dir, rows), EUROS, dir);
    }

    private static Path write(Path dir, String rows) throws IOException {
        return Files.writeString(dir.resolve("a.csv"), "account,balance\n" + rows.replace('/', '\n') + "\n");
    }
}
