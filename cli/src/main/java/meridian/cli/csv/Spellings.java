package meridian.cli.csv;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import meridian.gateway.json.Vocabulary;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;

/// Reads the ids, accounts and amounts in the cells of one ledger's files. Each method throws
/// `IllegalArgumentException` with the reason why the text will not do.
public final class Spellings {
    /// The API takes 18 digits.
    private static final long MAX_MILLISECONDS = 999_999_999_999_999_999L;

    private final String currency;
    private final int decimals;
    private final List<String> banks;
    private final Map<String, Integer> bankIndexes = new HashMap<>();

    /// Takes the banks' names in the order of their indexes.
    public Spellings(String currency, int decimals, List<String> banks) {
        this.currency = currency;
        this.decimals = decimals;
        this.banks = List.copyOf(banks);
        for (String bank : banks) bankIndexes.put(bank, bankIndexes.size());
    }

    public static Spellings of(Genesis genesis) {
        return of(genesis, genesis.roster());
    }

    public static Spellings of(Genesis genesis, Roster roster) {
        List<String> banks = roster.banks().stream().map(Bank::name).toList();
        return new Spellings(genesis.currency(), genesis.decimals(), banks);
    }

    public static UUID id(String text) {
        if (Vocabulary.isId(text)) return UUID.fromString(text);
        throw new IllegalArgumentException("an id is a UUID, such as 3f2b8c1e-5d47-4a9b-8e21-7c6f0a1d9b34");
    }

    /// Milliseconds since 1970, with or without a spreadsheet's marks.
    public static long milliseconds(String text) {
        try {
            long milliseconds = Long.parseLong(WrittenAmount.plain(text, "ms", 0));
            if (milliseconds > MAX_MILLISECONDS) throw new IllegalArgumentException("too large");
            return milliseconds;
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "write whole milliseconds since 1970, with every digit; in a spreadsheet, format the column as text",
                    e);
        }
    }

    /// Checks the form of an account but not that its bank exists, and returns its usual spelling.
    public String accountText(String text) {
        long number = AccountId.parse(text, _ -> 0).number();
        int bank = bankIndex(bankOf(text));
        return (bank < 0 ? bankOf(text) : banks.get(bank)) + "-" + number;
    }

    /// The bank's name in a well-formed account.
    public static String bankOf(String account) {
        return account.substring(0, account.lastIndexOf('-'));
    }

    public AccountId account(String text) {
        return AccountId.parse(text, this::bankIndex);
    }

    /// Like [#account], but empty if the form is right and the bank does not exist.
    public Optional<AccountId> knownAccount(String text) {
        long number = AccountId.parse(text, _ -> 0).number();
        int bank = bankIndex(bankOf(text));
        return bank < 0 ? Optional.empty() : Optional.of(new AccountId(bank, number));
    }

    /// Negative if there is no such bank.
    public int bankIndex(String name) {
        Integer exact = bankIndexes.get(name);
        if (exact != null) return exact;
        List<String> alike = banks.stream().filter(name::equalsIgnoreCase).toList();
        if (alike.size() > 1)
            throw new IllegalArgumentException("'" + name + "' could be " + String.join(" or ", alike));
        return alike.isEmpty() ? -1 : banks.indexOf(alike.getFirst());
    }

    public List<String> banks() {
        return banks;
    }

    /// An amount to move, in minor units.
    public long amount(String text) {
        return Amount.parse(WrittenAmount.plain(text, currency, decimals), decimals);
    }

    /// Like [#amount], but it may be zero.
    public long balance(String text) {
        return Amount.parseBalance(WrittenAmount.plain(text, currency, decimals), decimals);
    }

    public String format(long minorUnits) {
        return Amount.format(minorUnits, decimals);
    }

    public String format(AccountId account) {
        return account.format(banks.get(account.bank()));
    }

    /// A file needs no currency column, but one that names another currency must not be passed over.
    public boolean isOurCurrency(String cell) {
        return cell.isEmpty() || cell.equalsIgnoreCase(currency);
    }

    public String currency() {
        return currency;
    }

    public int decimals() {
        return decimals;
    }
}
