package meridian.replica.ledger;

import static meridian.protocol.wire.MalformedException.require;

import java.nio.ByteBuffer;
import java.util.Arrays;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.genesis.OpeningState;
import meridian.protocol.operation.AccountId;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.ledger.rules.Table;
import meridian.replica.ledger.tree.AccountTable;
import meridian.replica.ledger.tree.RecordTree;

/// The accounts at height 0, as ascending runs of consecutive accounts with one balance. So a generated ledger of
/// any size takes a few hundred bytes, and a real one twenty for each account.
public final class OpeningBalances {
    public static final int MAX_RUNS = 100_000_000;

    private static final String FORMAT = "meridian-opening/1";
    private static final int RUN_BYTES = 20;

    private final byte[] bytes;
    private final OpeningState state;

    @FunctionalInterface
    private interface RunSink {
        void run(long firstKey, int count, long balance);
    }

    private OpeningBalances(byte[] bytes) {
        this.bytes = bytes;
        var totals = new Totals();
        forEachRun(bytes, totals);
        this.state = new OpeningState(
                totals.accounts, totals.supply, Hash.at(Sha256.digest().digest(bytes), 0));
    }

    /// Reads what [#toBytes] gave, and keeps the array.
    ///
    /// @throws MalformedException if it is anything else
    public static OpeningBalances fromBytes(byte[] bytes) {
        return new OpeningBalances(bytes);
    }

    /// Spreads the accounts evenly over the banks, numbered from 1. The first banks get any remainder.
    public static OpeningBalances generated(int banks, long accounts, long balance) {
        var counts = new int[banks];
        Arrays.setAll(counts, bank -> Math.toIntExact(accounts / banks + (bank < accounts % banks ? 1 : 0)));
        return generated(counts, balance);
    }

    /// So many accounts in each bank, numbered from 1.
    public static OpeningBalances generated(int[] counts, long balance) {
        var out = new Writer().text(FORMAT);
        for (int bank = 0; bank < counts.length; bank++) {
            if (counts[bank] > 0)
                out.i64(AccountId.key(bank, 1)).u32(counts[bank]).u64(balance);
        }
        return new OpeningBalances(out.toBytes());
    }

    /// What the genesis says of these balances.
    public OpeningState state() {
        return state;
    }

    /// The file's content, which the caller must not change.
    public byte[] toBytes() {
        return bytes;
    }

    RecordTree toTree(int banks) {
        var tree = new RecordTree(Table.ACCOUNTS.recordBytes());
        var table = new AccountTable(tree);
        forEachRun(bytes, (firstKey, count, balance) -> {
            require(AccountId.bankOf(firstKey) < banks, "the opening balances name a bank that the genesis lacks");
            table.coverBanks(AccountId.bankOf(firstKey) + 1);
            table.append(firstKey, count, balance);
        });
        return tree;
    }

    private static void forEachRun(byte[] bytes, RunSink sink) {
        var in = new Reader(bytes);
        require(in.text(FORMAT.length()).equals(FORMAT), "not a file of the format " + FORMAT);
        while (in.remaining() > 0) sink.run(in.u64(), in.u32(), in.u64());
    }

    private static final class Totals implements RunSink {
        private long accounts;
        private long supply;
        private long lastKey = -1;

        @Override
        public void run(long firstKey, int count, long balance) {
            require(firstKey > lastKey && count > 0, "the opening accounts are not in ascending order");
            require(count - 1 <= AccountId.MAX_NUMBER - AccountId.numberOf(firstKey), "an account number is too large");
            require(balance <= (Long.MAX_VALUE - supply) / count, "the opening balances add up to more than 2^63 - 1");
            lastKey = firstKey + count - 1;
            accounts += count;
            supply += count * balance;
        }
    }

    /// An account that was added twice.
    public static final class RepeatedAccountException extends IllegalArgumentException {
        private final long key;

        RepeatedAccountException(long key) {
            super("account " + AccountId.numberOf(key) + " of one bank is listed twice");
            this.key = key;
        }

        public AccountId account() {
            return AccountId.ofKey(key);
        }
    }

    /// Collects accounts in any order. The same accounts give the same bytes, whatever their order.
    public static final class Builder {
        private long[] keys = new long[16];
        private long[] balances = new long[16];
        private int size;

        public Builder add(AccountId account, long balance) {
            require(balance >= 0, "an opening balance cannot be negative");
            require(size < MAX_RUNS, "too many opening accounts");
            if (size == keys.length) {
                keys = Arrays.copyOf(keys, 2 * size);
                balances = Arrays.copyOf(balances, 2 * size);
            }
            keys[size] = account.key();
            balances[size++] = balance;
            return this;
        }

        /// Sorts the accounts.
        ///
        /// @throws RepeatedAccountException if one was added twice
        /// @throws MalformedException if the balances overflow
        public OpeningBalances build() {
            long[] sorted = Arrays.copyOf(keys, size);
            Arrays.sort(sorted);
            byte[] header = new Writer().text(FORMAT).toBytes();
            var out = ByteBuffer.allocate(header.length + size * RUN_BYTES).put(header);
            for (int i = 0; i < size; i++) {
                if (i > 0 && sorted[i] == sorted[i - 1]) throw new RepeatedAccountException(sorted[i]);
                int position = sorted[i] == keys[i] ? i : Arrays.binarySearch(sorted, keys[i]);
                out.position(header.length + position * RUN_BYTES);
                out.putLong(keys[i]).putInt(1).putLong(balances[i]);
            }
            return new OpeningBalances(out.array());
        }
    }
}
