package meridian.testkit.load.traffic;

import java.util.Arrays;
import meridian.protocol.operation.AccountId;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Which accounts exist. Each has a slot, counted from 0 in the order of the keys.
public final class AccountDirectory implements Writable {
    private static final int MAX_ACCOUNTS = 1 << 30;

    private final long[] keys;
    private final int[] firstSlots;
    private final long[] firstKeys;
    private final boolean[] isGapless;

    /// @param keys distinct and ascending
    public AccountDirectory(long[] keys, int banks) {
        this.keys = keys;
        firstSlots = new int[banks + 1];
        firstKeys = new long[banks];
        isGapless = new boolean[banks];
        for (int bank = 0; bank <= banks; bank++) {
            int found = Arrays.binarySearch(keys, AccountId.key(bank, 0));
            firstSlots[bank] = found >= 0 ? found : -found - 1;
        }
        for (int bank = 0; bank < banks; bank++) {
            if (countOf(bank) == 0) continue;
            firstKeys[bank] = keys[firstSlots[bank]];
            isGapless[bank] = keys[firstSlots[bank + 1] - 1] - firstKeys[bank] == countOf(bank) - 1;
        }
    }

    public static AccountDirectory read(Reader in) {
        int banks = in.u16();
        var keys = new long[in.count(MAX_ACCOUNTS)];
        for (int slot = 0; slot < keys.length; ) {
            long key = in.i64();
            for (int left = in.count(keys.length - slot); left > 0; left--) keys[slot++] = key++;
        }
        return new AccountDirectory(keys, banks);
    }

    /// As runs of consecutive keys.
    @Override
    public void write(Writer out) {
        out.u16(banks()).u32(keys.length);
        for (int first = 0, end = 0; first < keys.length; first = end) {
            while (end < keys.length && keys[end] == keys[first] + (end - first)) end++;
            out.i64(keys[first]).u32(end - first);
        }
    }

    public AccountDirectory without(int bank) {
        return new AccountDirectory(
                Arrays.stream(keys).filter(key -> AccountId.bankOf(key) != bank).toArray(), banks());
    }

    public int banks() {
        return isGapless.length;
    }

    public int size() {
        return keys.length;
    }

    public int countOf(int bank) {
        return firstSlots[bank + 1] - firstSlots[bank];
    }

    /// The key of a bank's account, counted from 0. Numbers without gaps are computed, which saves a cache miss.
    public long keyOf(int bank, int ordinal) {
        return isGapless[bank] ? firstKeys[bank] + ordinal : keys[firstSlots[bank] + ordinal];
    }

    public long keyAt(int slot) {
        return keys[slot];
    }

    /// Negative if there is no such account.
    public int slotOf(long key) {
        int bank = AccountId.bankOf(key);
        if (bank >= banks()) return -1;
        if (!isGapless[bank]) return Arrays.binarySearch(keys, firstSlots[bank], firstSlots[bank + 1], key);
        long ordinal = key - firstKeys[bank];
        return ordinal >= 0 && ordinal < countOf(bank) ? firstSlots[bank] + (int) ordinal : -1;
    }
}
