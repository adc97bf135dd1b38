package meridian.testkit.load.check;

import java.util.Arrays;
import java.util.Map;
import meridian.testkit.load.traffic.AccountDirectory;
import meridian.testkit.load.traffic.PackedNumbers;

/// Every balance after the block at `height`.
///
/// @param differences by the directory's slots: each balance less the one before, in minor units
/// @param limits by account key, for the accounts that have one
public record Balances(long height, AccountDirectory accounts, PackedNumbers differences, Map<Long, Limit> limits) {
    /// Takes the accounts in the order of their keys.
    public static final class Builder {
        private final AccountDirectory.Builder accounts = new AccountDirectory.Builder();
        private final PackedNumbers differences = new PackedNumbers();
        private long last;

        public void add(long key, long minorUnits) {
            accounts.add(key);
            differences.add(minorUnits - last);
            last = minorUnits;
        }

        public Balances build(long height, int banks) {
            return new Balances(height, accounts.build(banks), differences, Map.of());
        }
    }

    interface Visitor {
        void visit(int slot, long minorUnits);
    }

    /// Takes the accounts in any order.
    public static Balances of(long height, long[] keys, long[] amounts, int banks) {
        long[] sorted = keys.clone();
        Arrays.sort(sorted);
        var minorUnits = new long[keys.length];
        for (int i = 0; i < keys.length; i++) {
            minorUnits[sorted[i] == keys[i] ? i : Arrays.binarySearch(sorted, keys[i])] = amounts[i];
        }
        var all = new Builder();
        for (int slot = 0; slot < sorted.length; slot++) all.add(sorted[slot], minorUnits[slot]);
        return all.build(height, banks);
    }

    public Balances with(Map<Long, Limit> known) {
        return new Balances(height, accounts, differences, known);
    }

    /// A new array of the balances, by slot.
    public long[] unpacked() {
        var all = new long[accounts.size()];
        forEach((slot, minorUnits) -> all[slot] = minorUnits);
        return all;
    }

    void forEach(Visitor visitor) {
        long balance = 0;
        var in = differences.cursor();
        for (int slot = 0; in.hasNext(); slot++) {
            balance += in.next();
            visitor.visit(slot, balance);
        }
    }
}
