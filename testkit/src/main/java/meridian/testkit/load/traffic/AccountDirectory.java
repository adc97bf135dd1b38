package meridian.testkit.load.traffic;

import java.util.Arrays;
import meridian.protocol.operation.AccountId;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Which accounts exist. Each has a slot, counted from 0 in the order of the keys. They are kept as runs of consecutive
/// keys, so a bank whose numbers have no gaps takes a few bytes.
public final class AccountDirectory implements Writable {
    private static final int MAX_RUNS = 1 << 30;

    private final long[] firstKeys;

    // Each has one more element, for the end.
    private final int[] firstSlots;
    private final int[] firstRuns;

    /// Takes distinct keys in ascending order.
    public static final class Builder {
        private long[] firstKeys = new long[16];
        private int[] firstSlots = new int[17];
        private int runs;
        private long lastKey = -1;

        public void add(long key) {
            addRun(key, 1);
        }

        private void addRun(long firstKey, int count) {
            if (firstKey <= lastKey) throw new IllegalArgumentException("the accounts are not in ascending order");
            if (firstKey != lastKey + 1 || AccountId.numberOf(firstKey) == 0) {
                if (runs == firstKeys.length) {
                    firstKeys = Arrays.copyOf(firstKeys, runs + runs / 2);
                    firstSlots = Arrays.copyOf(firstSlots, firstKeys.length + 1);
                }
                firstKeys[runs++] = firstKey;
                firstSlots[runs] = firstSlots[runs - 1];
            }
            firstSlots[runs] += count;
            lastKey = firstKey + count - 1;
        }

        public AccountDirectory build(int banks) {
            return new AccountDirectory(this, banks);
        }
    }

    /// @param keys distinct and ascending
    public AccountDirectory(long[] keys, int banks) {
        this(builderOf(keys), banks);
    }

    private AccountDirectory(Builder all, int banks) {
        firstKeys = Arrays.copyOf(all.firstKeys, all.runs);
        firstSlots = Arrays.copyOf(all.firstSlots, all.runs + 1);
        firstRuns = new int[banks + 1];
        for (int bank = 0; bank <= banks; bank++) {
            int found = Arrays.binarySearch(firstKeys, AccountId.key(bank, 0));
            firstRuns[bank] = found >= 0 ? found : -found - 1;
        }
    }

    private static Builder builderOf(long[] keys) {
        var all = new Builder();
        for (long key : keys) all.add(key);
        return all;
    }

    public static AccountDirectory read(Reader in) {
        int banks = in.u16();
        var all = new Builder();
        for (int left = in.count(MAX_RUNS); left > 0; left--) all.addRun(in.i64(), in.u32());
        return all.build(banks);
    }

    @Override
    public void write(Writer out) {
        out.u16(banks()).u32(firstKeys.length);
        for (int run = 0; run < firstKeys.length; run++) out.i64(firstKeys[run]).u32(lengthOf(run));
    }

    public AccountDirectory without(int bank) {
        var rest = new Builder();
        for (int run = 0; run < firstKeys.length; run++) {
            if (AccountId.bankOf(firstKeys[run]) != bank) rest.addRun(firstKeys[run], lengthOf(run));
        }
        return rest.build(banks());
    }

    public boolean hasSameAccountsAs(AccountDirectory other) {
        return Arrays.equals(firstKeys, other.firstKeys) && Arrays.equals(firstSlots, other.firstSlots);
    }

    public int banks() {
        return firstRuns.length - 1;
    }

    public int size() {
        return firstSlots[firstKeys.length];
    }

    public int countOf(int bank) {
        return firstSlots[firstRuns[bank + 1]] - firstSlots[firstRuns[bank]];
    }

    /// The key of a bank's account, counted from 0.
    public long keyOf(int bank, int ordinal) {
        return keyAmong(firstRuns[bank], firstRuns[bank + 1], firstSlots[firstRuns[bank]] + ordinal);
    }

    public long keyAt(int slot) {
        return keyAmong(0, firstKeys.length, slot);
    }

    private long keyAmong(int firstRun, int endRun, int slot) {
        int run = atOrBelow(Arrays.binarySearch(firstSlots, firstRun, endRun, slot));
        return firstKeys[run] + (slot - firstSlots[run]);
    }

    /// Negative if there is no such account.
    public int slotOf(long key) {
        int bank = AccountId.bankOf(key);
        if (bank >= banks()) return -1;
        int run = atOrBelow(Arrays.binarySearch(firstKeys, firstRuns[bank], firstRuns[bank + 1], key));
        if (run < firstRuns[bank] || key - firstKeys[run] >= lengthOf(run)) return -1;
        return firstSlots[run] + (int) (key - firstKeys[run]);
    }

    private int lengthOf(int run) {
        return firstSlots[run + 1] - firstSlots[run];
    }

    private static int atOrBelow(int searched) {
        return searched >= 0 ? searched : -searched - 2;
    }
}
