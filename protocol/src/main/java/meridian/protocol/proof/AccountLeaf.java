package meridian.protocol.proof;

import meridian.protocol.operation.AccountId;
import meridian.protocol.wire.BigEndian;

/// The layout of one leaf of an account tree, the same in memory, in snapshots and in proofs.
///
/// A leaf answers for a range of one bank's account numbers, and lists in ascending order every account in that
/// range. A bank's ranges cover all of its numbers and never overlap. So one leaf proves a balance or an absence.
///
/// It is a row of 16-byte cells. The first holds the range's first key, then the count (16 bits) with the range's
/// last number. Each further one holds an account's flags (16 bits) with its number, then its amount.
public final class AccountLeaf {
    public static final int CAPACITY = 16;
    public static final int CELL_BYTES = 16;
    public static final int BYTES = (1 + CAPACITY) * CELL_BYTES;

    public static final int FROZEN = 1;
    public static final int CLOSED = 2;
    /// Some of the balance is reserved, and the tree of held amounts says how much.
    public static final int HELD = 4;

    private AccountLeaf() {}

    public static long firstKey(byte[] bytes, int leaf) {
        return BigEndian.getLong(bytes, leaf);
    }

    public static long lastNumber(byte[] bytes, int leaf) {
        return number(bytes, leaf + Long.BYTES);
    }

    public static int count(byte[] bytes, int leaf) {
        return flags(bytes, leaf + Long.BYTES);
    }

    public static void setRange(byte[] bytes, int leaf, long firstKey, long lastNumber, int count) {
        BigEndian.putLong(bytes, leaf, firstKey);
        setAccount(bytes, leaf + Long.BYTES, lastNumber, count);
    }

    /// Whether the leaf answers for this [AccountId#key].
    public static boolean covers(byte[] bytes, int leaf, long key) {
        long first = firstKey(bytes, leaf);
        return first <= key && key <= AccountId.key(AccountId.bankOf(first), lastNumber(bytes, leaf));
    }

    /// The offset of the cell of the leaf's account at this position.
    public static int cell(int leaf, int position) {
        return leaf + (1 + position) * CELL_BYTES;
    }

    /// The position of the account with this number, or -1.
    public static int find(byte[] bytes, int leaf, long number) {
        int count = count(bytes, leaf);
        // Where a bank numbers its accounts without gaps, the position follows from the last number.
        long guess = count - 1 - (lastNumber(bytes, leaf) - number);
        if (guess >= 0 && guess < count && number(bytes, cell(leaf, (int) guess)) == number) return (int) guess;
        for (int position = 0; position < count; position++) {
            if (number(bytes, cell(leaf, position)) == number) return position;
        }
        return -1;
    }

    public static long number(byte[] bytes, int cell) {
        return AccountId.numberOf(BigEndian.getLong(bytes, cell));
    }

    public static int flags(byte[] bytes, int cell) {
        return (int) (BigEndian.getLong(bytes, cell) >>> AccountId.NUMBER_BITS);
    }

    public static void setAccount(byte[] bytes, int cell, long number, int flags) {
        BigEndian.putLong(bytes, cell, (long) flags << AccountId.NUMBER_BITS | number);
    }

    public static long amount(byte[] bytes, int cell) {
        return BigEndian.getLong(bytes, cell + Long.BYTES);
    }

    public static void setAmount(byte[] bytes, int cell, long amount) {
        BigEndian.putLong(bytes, cell + Long.BYTES, amount);
    }
}
