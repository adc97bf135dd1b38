package meridian.testkit.load.check;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import meridian.protocol.operation.AccountId;

/// Reads a node's export of balances and limits straight from its bytes. With a string for each cell, 15 million rows
/// took longer than most runs.
final class BalanceRows {
    private final ToIntFunction<String> bankIndex;
    private final int banks;
    private final Balances.Builder balances = new Balances.Builder();
    private final Map<Long, Limit> limits = new HashMap<>();
    private final byte[] buffer = new byte[1 << 18];
    private byte[] bankName = {};
    private int bank;

    /// Rows of any but the first `banks` are left out.
    BalanceRows(ToIntFunction<String> bankIndex, int banks) {
        this.banks = banks;
        this.bankIndex = bankIndex;
    }

    Balances read(InputStream csv, long height) throws IOException {
        for (int skipped = csv.read(); skipped != '\n'; skipped = csv.read()) {
            if (skipped < 0) throw new EOFException("the export has no heading");
        }
        int kept = 0;
        for (int added; (added = csv.readNBytes(buffer, kept, buffer.length - kept)) > 0; ) {
            int end = kept + added;
            int start = 0;
            for (int at = kept; at < end; at++) {
                if (buffer[at] != '\n') continue;
                row(start, at);
                start = at + 1;
            }
            kept = end - start;
            System.arraycopy(buffer, start, buffer, 0, kept);
        }
        if (kept > 0) throw new EOFException("the export ends in the middle of a row");
        return balances.build(height, banks).with(limits);
    }

    private void row(int start, int end) {
        int afterAmount = last(',', end);
        int afterAccount = last(',', afterAmount);
        int dash = last('-', afterAccount);
        if (!Arrays.equals(bankName, 0, bankName.length, buffer, start, dash)) {
            bankName = Arrays.copyOfRange(buffer, start, dash);
            bank = bankIndex.applyAsInt(new String(bankName, US_ASCII));
        }
        if (bank >= banks) return;
        long key = AccountId.key(bank, digits(dash + 1, afterAccount));
        balances.add(key, digits(afterAccount + 1, afterAmount));
        if (afterAmount + 1 == end) return;
        String limit = new String(buffer, afterAmount + 1, end - afterAmount - 1, US_ASCII);
        limits.put(key, Limit.valueOf(limit.toUpperCase(Locale.ROOT)));
    }

    private int last(char wanted, int before) {
        int at = before - 1;
        while (buffer[at] != wanted) at--;
        return at;
    }

    /// A node writes all of the currency's decimals, so an amount without its point is in minor units.
    private long digits(int start, int end) {
        long value = 0;
        for (int at = start; at < end; at++) {
            if (buffer[at] != '.') value = 10 * value + Objects.checkIndex(buffer[at] - '0', 10);
        }
        return value;
    }
}
