package meridian.testkit.load.check;

import java.util.Arrays;
import java.util.Map;
import meridian.testkit.load.traffic.AccountDirectory;

/// Every balance after the block at `height`.
///
/// @param minorUnits by the directory's slots
/// @param limits by account key, for the accounts that have one
public record Balances(long height, AccountDirectory accounts, long[] minorUnits, Map<Long, Limit> limits) {
    /// Takes the accounts in any order.
    public static Balances of(long height, long[] keys, long[] amounts, int banks) {
        long[] sorted = keys.clone();
        Arrays.sort(sorted);
        var minorUnits = new long[keys.length];
        for (int i = 0; i < keys.length; i++) {
            minorUnits[sorted[i] == keys[i] ? i : Arrays.binarySearch(sorted, keys[i])] = amounts[i];
        }
        return new Balances(height, new AccountDirectory(sorted, banks), minorUnits, Map.of());
    }

    public Balances with(Map<Long, Limit> known) {
        return new Balances(height, accounts, minorUnits, known);
    }
}
