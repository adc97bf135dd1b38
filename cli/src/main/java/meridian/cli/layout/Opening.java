package meridian.cli.layout;

import java.io.IOException;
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
import meridian.transport.process.DurableFiles;

/// A new ledger's banks, currency and opening balances.
public record Opening(Spellings spellings, OpeningBalances balances) {
    private static final String NUMBERED_BALANCE = "100000";
    private static final long MAX_NUMBERED_ACCOUNTS = 1_000_000_000;

    /// Accounts numbered from 1 in every bank, each with 100,000 units of the currency.
    public static Opening numbered(long accounts, BankShares shares, Spellings spellings) {
        int banks = spellings.banks().size();
        if (accounts < banks || accounts > MAX_NUMBERED_ACCOUNTS) {
            throw new CommandFailure(
                    "--accounts is from " + banks + ", one for each bank, to " + MAX_NUMBERED_ACCOUNTS);
        }
        return new Opening(
                spellings,
                OpeningBalances.generated(shares.accounts(banks, accounts), spellings.balance(NUMBERED_BALANCE)));
    }

    /// Reads CSV with the columns `account,balance`.
    public static Opening read(Path file, Spellings spellings) throws IOException {
        var builder = new OpeningBalances.Builder();
        var supply = new AtomicLong();
        var isEmpty = new AtomicBoolean(true);
        var progress = new Progress();
        CsvInput.read(file, columns(spellings), row -> {
            AccountId account = row.get("account", spellings::account);
            long balance = row.get("balance", spellings::balance);
            if (!spellings.isOurCurrency(row.text("currency"))) throw row.failure("not in " + spellings.currency());
            if (supply.addAndGet(balance) < 0) {
                throw row.failure("the balances add up to more than " + spellings.format(Long.MAX_VALUE));
            }
            builder.add(account, balance);
            isEmpty.setPlain(false);
            progress.report(() -> "Reading row " + row.number() + " of " + file);
        });
        if (isEmpty.get()) throw new MalformedException(file + " lists no accounts");
        try {
            return new Opening(spellings, builder.build());
        } catch (OpeningBalances.RepeatedAccountException e) {
            failAtRepeat(file, spellings, e.account());
            throw e;
        }
    }

    private static Columns columns(Spellings spellings) {
        return Columns.needing("account", "balance").allowing("currency").summing("balance", spellings::balance, false);
    }

    /// A second pass names the row, which spares the first from remembering one for every account.
    private static void failAtRepeat(Path file, Spellings spellings, AccountId repeated) throws IOException {
        var isSeen = new AtomicBoolean();
        CsvInput.read(file, columns(spellings), row -> {
            if (row.get("account", spellings::account).equals(repeated) && isSeen.getAndSet(true)) {
                throw row.failure("the account " + row.text("account") + " is listed twice");
            }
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

    public void write(Path file) throws IOException {
        DurableFiles.write(file, balances.toBytes());
    }
}
