package meridian.replica.ledger;

import static meridian.protocol.wire.MalformedException.require;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.genesis.OpeningState;
import meridian.protocol.operation.AccountId;
import meridian.protocol.wire.MalformedException;
import meridian.replica.ledger.rules.Table;
import meridian.replica.ledger.tree.AccountTable;
import meridian.replica.ledger.tree.RecordTree;

/// The accounts at height 0, as ascending runs of consecutive accounts with one balance. So a generated ledger of
/// any size takes a few hundred bytes, and a real one twenty for each account.
///
/// They are streamed from their source on each use, and checked again, since a file may have changed.
public final class OpeningBalances {
    public static final long MAX_ACCOUNTS = 1_000_000_000;

    private static final int RUNS_PER_REPORT = 1 << 16;

    /// Gives the bytes of the file from their start, as often as it is asked.
    @FunctionalInterface
    public interface Source {
        InputStream open() throws IOException;
    }

    @FunctionalInterface
    private interface RunSink {
        void run(long firstKey, int count, long balance) throws IOException;
    }

    @FunctionalInterface
    private interface Runs {
        void listTo(RunSink sink) throws IOException;
    }

    private final Source source;
    private final OpeningState state;

    private OpeningBalances(Source source, OpeningState state) {
        this.source = source;
        this.state = state;
    }

    /// Reads what [#writeTo] gave.
    ///
    /// @throws MalformedException if it is anything else
    public static OpeningBalances read(Source source) throws IOException {
        return new OpeningBalances(source, scan(source, (_, _, _) -> {}));
    }

    /// Like [#read], and keeps the array.
    public static OpeningBalances fromBytes(byte[] bytes) {
        try {
            return read(() -> new ByteArrayInputStream(bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// Spreads the accounts evenly over the banks, numbered from 1. The first banks get any remainder.
    public static OpeningBalances generated(int banks, long accounts, long balance) {
        var counts = new int[banks];
        Arrays.setAll(counts, bank -> Math.toIntExact(accounts / banks + (bank < accounts % banks ? 1 : 0)));
        return generated(counts, balance);
    }

    /// So many accounts in each bank, numbered from 1.
    public static OpeningBalances generated(int[] counts, long balance) {
        return fromBytes(encode(counts.length, sink -> {
            for (int bank = 0; bank < counts.length; bank++) {
                if (counts[bank] > 0) sink.run(AccountId.key(bank, 1), counts[bank], balance);
            }
        }));
    }

    /// Writes what one [Builder] would have made of the accounts of several. It leaves the parts' streams open.
    ///
    /// @param progress hears now and then how many accounts are done
    /// @throws RepeatedAccountException if two parts share one
    public static void merge(List<Source> parts, OutputStream to, LongConsumer progress) throws IOException {
        var heads = new PriorityQueue<OpeningRuns.Cursor>(Comparator.comparingLong(cursor -> cursor.firstKey));
        for (Source part : parts) {
            var cursor = new OpeningRuns.Cursor(part.open());
            if (cursor.next()) heads.add(cursor);
        }
        var out = new OpeningRuns.Output(to);
        long lastKey = -1;
        for (long done = 1; !heads.isEmpty(); done++) {
            OpeningRuns.Cursor lowest = heads.remove();
            if (lowest.firstKey == lastKey) throw new RepeatedAccountException(lastKey);
            lastKey = lowest.firstKey;
            out.add(lowest.firstKey, lowest.count, lowest.balance);
            if (lowest.next()) heads.add(lowest);
            if (done % RUNS_PER_REPORT == 0) progress.accept(done);
        }
        out.flush();
    }

    /// What the genesis says of these balances.
    public OpeningState state() {
        return state;
    }

    public void writeTo(OutputStream to) throws IOException {
        var out = new OpeningRuns.Output(to);
        listTo(out::add);
        out.flush();
    }

    /// What [#writeTo] gives, for a ledger that is small enough.
    public byte[] toBytes() {
        return encode(0, this::listTo);
    }

    RecordTree toTree(int banks) {
        return RecordTree.built(Table.ACCOUNTS.recordBytes(), tree -> fill(tree, banks));
    }

    private void fill(RecordTree tree, int banks) {
        var table = new AccountTable(tree);
        try {
            listTo((firstKey, count, balance) -> {
                require(AccountId.bankOf(firstKey) < banks, "the opening balances name a bank that the genesis lacks");
                table.coverBanks(AccountId.bankOf(firstKey) + 1);
                table.append(firstKey, count, balance);
            });
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the opening balances: " + e.getMessage(), e);
        }
    }

    private void listTo(RunSink sink) throws IOException {
        require(scan(source, sink).equals(state), "the opening balances changed while they were being read");
    }

    private static OpeningState scan(Source source, RunSink sink) throws IOException {
        var totals = new Totals();
        MessageDigest digest = Sha256.newDigest();
        try (var in = new DigestInputStream(source.open(), digest)) {
            for (var run = new OpeningRuns.Cursor(in); run.next(); ) {
                totals.run(run.firstKey, run.count, run.balance);
                sink.run(run.firstKey, run.count, run.balance);
            }
        }
        return new OpeningState(totals.accounts, totals.supply, Hash.of(digest.digest()));
    }

    private static byte[] encode(int expectedRuns, Runs runs) {
        var bytes = new ByteArrayOutputStream(OpeningRuns.bytesFor(expectedRuns));
        var out = new OpeningRuns.Output(bytes);
        try {
            runs.listTo(out::add);
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private static final class Totals implements RunSink {
        private long accounts;
        private long supply;
        private long lastKey = -1;

        @Override
        public void run(long firstKey, int count, long balance) {
            require(firstKey > lastKey && count > 0, "the opening accounts are not in ascending order");
            require(count - 1 <= AccountId.MAX_NUMBER - AccountId.numberOf(firstKey), "an account number is too large");
            require(balance >= 0, "an opening balance cannot be negative");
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

    /// Collects accounts in memory, in any order. The same accounts give the same bytes, whatever their order.
    public static final class Builder {
        private long[] keys = new long[16];
        private long[] balances = new long[16];
        private int size;

        public Builder add(AccountId account, long balance) {
            require(balance >= 0, "an opening balance cannot be negative");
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
            var inOrder = new long[size];
            for (int i = 0; i < size; i++) {
                if (i > 0 && sorted[i] == sorted[i - 1]) throw new RepeatedAccountException(sorted[i]);
                inOrder[sorted[i] == keys[i] ? i : Arrays.binarySearch(sorted, keys[i])] = balances[i];
            }
            return fromBytes(encode(size, sink -> {
                for (int i = 0; i < sorted.length; i++) sink.run(sorted[i], 1, inOrder[i]);
            }));
        }
    }
}
