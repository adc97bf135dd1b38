package meridian.cli.layout;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import meridian.protocol.roster.Roster;
import org.junit.jupiter.api.Test;

class BankSharesTest {
    @Test
    void nationalSharesAreThoseOfTheManual() {
        double[] weights = BankShares.NATIONAL.weights(1000);
        assertEquals(0.25, weights[0], 1e-9);
        assertEquals(0.70, Arrays.stream(weights, 0, 10).sum(), 1e-9);
        assertEquals(0.08, Arrays.stream(weights, 30, 1000).sum(), 1e-9);
        assertEquals(1, Arrays.stream(weights).sum(), 1e-9);
    }

    @Test
    void everyBankHasAccountsAndNoneOutgrowsTheOneBefore() {
        for (int banks : new int[] {1, 2, 11, 31, 300, 4096}) {
            for (long all : new long[] {banks, 100_000, 1_000_000_000}) {
                int[] counts = BankShares.NATIONAL.accounts(banks, all);
                assertEquals(all, Arrays.stream(counts).asLongStream().sum());
                for (int bank = 1; bank < banks; bank++)
                    assertTrue(counts[bank] > 0 && counts[bank] <= counts[bank - 1]);
            }
        }
        assertArrayEquals(new int[] {4, 4, 3}, BankShares.RANK.accounts(3, 11));
    }

    @Test
    void namesSortByNumberAtEverySize() {
        assertEquals("B07", namesOf(30).get(6));
        assertEquals("B007", namesOf(999).get(6));
        assertEquals("B0007", namesOf(1000).get(6));
        List<String> most = namesOf(Roster.MAX_BANKS);
        assertEquals(most.stream().sorted().toList(), most);
    }

    private static List<String> namesOf(int banks) {
        var options = new SandboxOptions();
        options.banks = banks;
        return options.size(1).bankNames();
    }
}
