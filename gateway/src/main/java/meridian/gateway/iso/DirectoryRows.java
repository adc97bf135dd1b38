package meridian.gateway.iso;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import meridian.gateway.csv.Columns;
import meridian.gateway.csv.CsvInput;
import meridian.gateway.json.Invalid;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;

/// The rows of `directory.csv`. They hold banks by name, so they stay true when another bank joins.
final class DirectoryRows {
    static final int SHORT_BIC_LENGTH = 8;

    static final Columns COLUMNS = Columns.needing("type", "identifier", "target");
    private static final Pattern IBAN = Pattern.compile("[A-Z]{2}[0-9]{2}[A-Z0-9]{1,30}");
    private static final Pattern BIC = Pattern.compile("[A-Z0-9]{11}");
    private static final Pattern SCIENTIFIC = Pattern.compile("[0-9][.,][0-9]+E\\+[0-9]+");
    private static final Pattern SPACES = Pattern.compile("\\h");

    record Account(String bank, long number) {}

    /// Unlike an IBAN, a bank's own account number means something only at that bank.
    record Local(String bank, String number) {}

    final Map<String, String> bics = new HashMap<>();
    final Map<String, String> members = new HashMap<>();
    final Map<String, Account> ibans = new HashMap<>();
    final Map<Local, Account> locals = new HashMap<>();

    private final Roster roster;
    private final Consumer<String> onUnknownBank;

    DirectoryRows(Roster roster, Consumer<String> onUnknownBank) {
        this.roster = roster;
        this.onUnknownBank = onUnknownBank;
    }

    /// There are none if the file does not exist.
    ///
    /// @param onUnknownBank hears of each bank that the roster lacks, and may throw `IllegalArgumentException`
    /// @throws Invalid naming the row that is wrong
    static DirectoryRows read(Path file, Columns columns, Roster roster, Consumer<String> onUnknownBank) {
        var rows = new DirectoryRows(roster, onUnknownBank);
        try {
            if (Files.exists(file)) CsvInput.read(file, columns, rows::add);
            return rows;
        } catch (MalformedException e) {
            throw new Invalid(409, "bad_directory", String.valueOf(e.getMessage()));
        } catch (IOException | UncheckedIOException e) {
            throw new Invalid(409, "bad_directory", "cannot read " + file + ": " + e);
        }
    }

    int size() {
        return bics.size() + members.size() + ibans.size() + locals.size();
    }

    private void add(CsvInput.Row row) {
        switch (row.text("type").toLowerCase(Locale.ROOT)) {
            case "bic" -> {
                String bic = row.get("identifier", DirectoryRows::checkedBic);
                putOnce(row, bics, bic, row.get("target", this::bank));
                for (Bank bank : roster.banks()) {
                    if (bank.bic() != null && fullBic(bank.bic()).equals(bic)) putOnce(row, bics, bic, bank.name());
                }
            }
            case "member" -> {
                String id = row.get("identifier", DirectoryRows::unrounded);
                putOnce(row, members, id, row.get("target", this::bank));
                if (roster.bankNamed(id) != null) putOnce(row, members, id, id);
            }
            case "iban" ->
                putOnce(
                        row,
                        ibans,
                        row.get("identifier", DirectoryRows::checkedIban),
                        row.get("target", this::account));
            case "account" -> {
                Account account = row.get("target", this::account);
                putOnce(row, locals, new Local(account.bank, row.get("identifier", DirectoryRows::unrounded)), account);
            }
            default -> throw row.failure("the type must be bic, member, iban or account");
        }
    }

    private Account account(String text) {
        long number = AccountId.parse(text, _ -> 0).number();
        return new Account(bank(text.substring(0, text.lastIndexOf('-'))), number);
    }

    /// The roster's own string where it has one, which a million rows then share.
    private String bank(String name) {
        Bank known = roster.bankNamed(name);
        if (known != null) return known.name();
        onUnknownBank.accept(name);
        return name;
    }

    private static <K, V> void putOnce(CsvInput.Row row, Map<K, V> map, K key, V value) {
        V earlier = map.putIfAbsent(key, value);
        if (earlier != null && !earlier.equals(value)) {
            throw row.failure("the identifier already stands for something else");
        }
    }

    private static String unrounded(String identifier) {
        if (!SCIENTIFIC.matcher(identifier).matches()) return identifier;
        throw new IllegalArgumentException("a spreadsheet has rounded it; format the column as text");
    }

    private static String checkedBic(String written) {
        String bic = fullBic(compact(written));
        if (BIC.matcher(bic).matches()) return bic;
        throw new IllegalArgumentException("a BIC has 8 or 11 letters and digits");
    }

    private static String checkedIban(String written) {
        String iban = compact(written);
        if (!IBAN.matcher(iban).matches()) throw new IllegalArgumentException("not an IBAN");
        int remainder = 0;
        for (int i = 0; i < iban.length(); i++) {
            int value = Character.digit(iban.charAt((i + 4) % iban.length()), Character.MAX_RADIX);
            remainder = (remainder * (value < 10 ? 10 : 100) + value) % 97;
        }
        if (remainder != 1) throw new IllegalArgumentException("its check digits are wrong");
        return iban;
    }

    static String fullBic(String bic) {
        return bic.length() == SHORT_BIC_LENGTH ? compact(bic) + "XXX" : compact(bic);
    }

    static String compact(String text) {
        return SPACES.matcher(text).replaceAll("").toUpperCase(Locale.ROOT);
    }
}
