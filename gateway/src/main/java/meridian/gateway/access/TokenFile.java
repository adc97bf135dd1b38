package meridian.gateway.access;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;
import meridian.transport.process.SecretFiles;
import meridian.transport.process.StartupException;

/// The file of one of a bank's tokens: the secret, and below it a line for each limit. So no gateway has the secret
/// without its limits. Release 5.0.0 takes the whole file for the secret, and no header can carry a line break, so it
/// admits nobody by such a file.
public record TokenFile(String secret, TokenLimits limits) {
    public static final String ACCOUNTS = "accounts";
    public static final String MAX_AMOUNT = "max_amount";
    public static final String MAX_PER_DAY = "max_per_day";

    private static final List<String> NAMES = List.of(ACCOUNTS, MAX_AMOUNT, MAX_PER_DAY);

    /// What a caller shows.
    public static String secretIn(Path file) {
        return SecretFiles.read(file).lines().findFirst().orElse("").strip();
    }

    /// Refuses with a [StartupException] if any line is not understood, since that may have been meant as a limit.
    ///
    /// @param decimals of the currency. It is asked only if the file has an amount
    public static TokenFile read(Path file, String bank, IntSupplier decimals) {
        List<String> lines = SecretFiles.read(file).lines().map(String::strip).toList();
        var values = new HashMap<String, String>();
        try {
            for (int at = 1; at < lines.size(); at++) {
                if (lines.get(at).isEmpty()) continue;
                String[] words = lines.get(at).split("\\s+", 2);
                // The line is not quoted, since it may be another secret.
                if (words.length < 2 || !NAMES.contains(words[0]))
                    throw new IllegalArgumentException("line " + (at + 1) + " is not one of " + NAMES + " and a value");
                if (values.put(words[0], words[1]) != null)
                    throw new IllegalArgumentException("it has '" + words[0] + "' twice");
            }
            return new TokenFile(lines.isEmpty() ? "" : lines.getFirst(), limitsOf(values, bank, decimals));
        } catch (IllegalArgumentException e) {
            throw new StartupException("bad_limits", file + ": " + e.getMessage());
        }
    }

    /// Reads the values of the lines, by their names.
    ///
    /// @throws IllegalArgumentException if one is no amount, or no account of this bank
    public static TokenLimits limitsOf(Map<String, String> values, String bank, IntSupplier decimals) {
        String accounts = values.get(ACCOUNTS);
        return new TokenLimits(
                accounts == null ? Set.of() : numbersOf(accounts, bank),
                amountOf(values, MAX_AMOUNT, decimals),
                amountOf(values, MAX_PER_DAY, decimals));
    }

    private static Set<Long> numbersOf(String accounts, String bank) {
        var numbers = new HashSet<Long>();
        for (String account : accounts.split("[\\s,]+", -1)) {
            if (!account.startsWith(bank + "-"))
                throw new IllegalArgumentException("'" + account + "' is no account of " + bank);
            numbers.add(
                    AccountId.parse(account, name -> name.equals(bank) ? 0 : -1).number());
        }
        return numbers;
    }

    private static long amountOf(Map<String, String> values, String name, IntSupplier decimals) {
        String text = values.get(name);
        try {
            return text == null ? TokenLimits.NO_MOST : Amount.parseBalance(text, decimals.getAsInt());
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("'" + name + "': " + e.getMessage(), e);
        }
    }

    /// As [#read] takes it.
    public String text(String bank, int decimals) {
        var text = new StringBuilder(secret + "\n");
        values(bank, decimals).forEach((name, value) -> text.append(name + " " + value + "\n"));
        return text.toString();
    }

    /// As [#limitsOf] takes them.
    public Map<String, String> values(String bank, int decimals) {
        var values = new LinkedHashMap<String, String>();
        if (!limits.accounts().isEmpty())
            values.put(
                    ACCOUNTS,
                    limits.accounts().stream()
                            .sorted()
                            .map(number -> bank + "-" + number)
                            .collect(Collectors.joining(" ")));
        if (limits.maxAmount() != TokenLimits.NO_MOST)
            values.put(MAX_AMOUNT, Amount.format(limits.maxAmount(), decimals));
        if (limits.maxPerDay() != TokenLimits.NO_MOST)
            values.put(MAX_PER_DAY, Amount.format(limits.maxPerDay(), decimals));
        return values;
    }

    @Override
    public String toString() {
        return "a token with " + limits;
    }
}
