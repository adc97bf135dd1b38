package meridian.cli.layout;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Currency;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import meridian.cli.CommandFailure;
import meridian.cli.Progress;
import meridian.cli.csv.Spellings;
import meridian.gateway.csv.Columns;
import meridian.gateway.csv.CsvInput;
import meridian.protocol.genesis.OpeningState;
import meridian.protocol.operation.AccountId;
import meridian.protocol.wire.MalformedException;
import meridian.replica.ledger.OpeningBalances;

/// A new ledger's banks, currency and opening balances.
///
/// @param scratch holds the balances, which cannot be read once this is closed
public record Opening(Spellings spellings, OpeningBalances balances, Closeable scratch) implements Closeable {
    private static final String NUMBERED_BALANCE = "100000";
    private static final int SLICE_ACCOUNTS = 1 << 20;
    private static final long MAX_FILE_GIBIBYTES = 64;
    /// As in `B-1,0` and its line end.
    private static final int LEAST_ROW_BYTES = 6;
    /// For a title, the header and a total.
    private static final int OTHER_LINES = 102;

    public Opening(Spellings spellings, OpeningBalances balances) {
        this(spellings, balances, () -> {});
    }

    /// Accounts numbered from 1 in every bank, each with 100,000 units of the currency.
    public static Opening numbered(long accounts, BankShares shares, Spellings spellings) {
        int banks = spellings.banks().size();
        if (accounts < banks || accounts > OpeningBalances.MAX_ACCOUNTS) {
            throw new CommandFailure(
                    "--accounts is from " + banks + ", one for each bank, to " + OpeningBalances.MAX_ACCOUNTS);
        }
        return new Opening(
                spellings,
                OpeningBalances.generated(shares.accounts(banks, accounts), spellings.balance(NUMBERED_BALANCE)));
    }

    /// Reads CSV with the columns `account,balance`, in bounded memory.
    ///
    /// @param folder where many accounts are sorted. It is created if they need it
    public static Opening read(Path file, Spellings spellings, Path folder) throws IOException {
        return read(file, spellings, new AccountSorter(folder, SLICE_ACCOUNTS), OpeningBalances.MAX_ACCOUNTS);
    }

    static Opening read(Path file, Spellings spellings, AccountSorter sorter, long maxAccounts) throws IOException {
        try {
            if (Files.isRegularFile(file)) requireNotTooLong(file, maxAccounts);
            readRows(file, spellings, sorter, maxAccounts);
            if (sorter.count() == 0) throw new MalformedException(file + " lists no accounts");
            return new Opening(spellings, sorter.finish(), sorter::close);
        } catch (IOException | RuntimeException e) {
            sorter.close();
            if (e instanceof OpeningBalances.RepeatedAccountException repeat)
                failAtRepeat(file, spellings, repeat.account());
            throw e;
        }
    }

    private static void readRows(Path file, Spellings spellings, AccountSorter sorter, long maxAccounts)
            throws IOException {
        var supply = new AtomicLong();
        var progress = new Progress();
        CsvInput.read(file, columns(spellings), row -> {
            AccountId account = row.get("account", spellings::account);
            long balance = row.get("balance", spellings::balance);
            if (!spellings.isOurCurrency(row.text("currency"))) throw row.failure("not in " + spellings.currency());
            if (supply.addAndGet(balance) < 0) {
                throw row.failure("the balances add up to more than " + spellings.format(Long.MAX_VALUE));
            }
            if (sorter.count() == maxAccounts) throw tooLong(file, maxAccounts);
            try {
                sorter.add(account, balance);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            progress.report(() -> "Reading row " + row.number() + " of " + file);
        });
    }

    /// Counting lines is many times quicker than reading rows up to the limit.
    private static void requireNotTooLong(Path file, long maxAccounts) throws IOException {
        if (Files.size(file) > MAX_FILE_GIBIBYTES << 30) {
            throw new MalformedException(
                    file + " is too long: a file of accounts has at most " + MAX_FILE_GIBIBYTES + " GiB");
        }
        if (Files.size(file) <= maxAccounts * LEAST_ROW_BYTES) return;
        var progress = new Progress();
        var buffer = new byte[1 << 16];
        long lines = 0;
        try (InputStream in = Files.newInputStream(file)) {
            for (int read; (read = in.read(buffer)) > 0; ) {
                for (int i = 0; i < read; i++) lines += buffer[i] == '\n' ? 1 : 0;
                if (lines > maxAccounts + OTHER_LINES) throw tooLong(file, maxAccounts);
                progress.report(() -> "Counting the rows of " + file);
            }
        }
    }

    private static MalformedException tooLong(Path file, long maxAccounts) {
        return new MalformedException(
                file + " has too many rows: a ledger opens with at most " + maxAccounts + " accounts");
    }

    private static Columns columns(Spellings spellings) {
        return Columns.needing("account", "balance").allowing("currency").summing("balance", spellings::balance, false);
    }

    /// A second pass names the row, which spares the first from remembering one for every account.
    private static void failAtRepeat(Path file, Spellings spellings, AccountId repeated) throws IOException {
        // A pipe cannot be read again.
        if (Files.isRegularFile(file)) failAtSecondRow(file, spellings, repeated);
        throw new MalformedException(file + ": the account " + spellings.format(repeated) + " is listed twice");
    }

    private static void failAtSecondRow(Path file, Spellings spellings, AccountId repeated) throws IOException {
        var isSeen = new AtomicBoolean();
        var progress = new Progress();
        CsvInput.read(file, columns(spellings), row -> {
            if (row.get("account", spellings::account).equals(repeated) && isSeen.getAndSet(true)) {
                throw row.failure("the account " + row.text("account") + " is listed twice");
            }
            progress.report(
                    () -> spellings.format(repeated) + " is listed twice; looking for it in row " + row.number());
        });
    }

    /// By ISO 4217.
    public static int decimalsOf(String currency) {
        try {
            return Math.max(0, Currency.getInstance(currency).getDefaultFractionDigits());
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(currency + " is not an ISO 4217 currency code, such as EUR", e);
        }
    }

    public OpeningState state() {
        return balances.state();
    }

    @Override
    public void close() throws IOException {
        scratch.close();
    }
}
