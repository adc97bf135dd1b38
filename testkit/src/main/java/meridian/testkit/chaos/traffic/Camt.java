package meridian.testkit.chaos.traffic;

import static meridian.testkit.chaos.traffic.Elements.all;
import static meridian.testkit.chaos.traffic.Elements.text;

import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/// Reads a camt.053. Its entries carry no balance, so each account's is carried forward from its opening one.
final class Camt {
    private Camt() {}

    /// Returns the accounts whose opening balance and entries do not add up to their closing balance.
    static List<String> read(String document, Postings into) {
        return all(document, "Stmt").stream()
                .filter(statement -> !addsUp(statement, into))
                .map(Camt::accountOf)
                .toList();
    }

    private static boolean addsUp(String statement, Postings into) {
        String account = accountOf(statement);
        long balance = balance(statement, "OPBD", into);
        for (String entry : all(statement, "Ntry")) {
            long change = signed(entry, into);
            balance += change;
            String event = text(entry, "Prtry", "Cd").toLowerCase(Locale.ROOT);
            String[] place = text(entry, "AcctSvcrRef").split("/", -1);
            String other = spellingOf(text(entry, change > 0 ? "DbtrAcct" : "CdtrAcct"));
            into.add(new Postings.Entry(
                    event,
                    Long.parseLong(place[0]),
                    Integer.parseInt(place[1]),
                    idOf(entry),
                    account,
                    other,
                    change,
                    balance));
        }
        return balance == balance(statement, "CLBD", into);
    }

    private static String accountOf(String statement) {
        return spellingOf(text(statement, "Acct"));
    }

    private static String spellingOf(String account) {
        return text(account, "IBAN").isEmpty() ? text(account, "Othr", "Id") : text(account, "Nm");
    }

    private static long balance(String statement, String type, Postings postings) {
        String balance = all(statement, "Bal").stream()
                .filter(each -> text(each, "Cd").equals(type))
                .findFirst()
                .orElseThrow();
        return signed(balance, postings);
    }

    private static long signed(String element, Postings postings) {
        long amount = postings.amount(text(element, "Amt"));
        return text(element, "CdtDbtInd").equals("CRDT") ? amount : -amount;
    }

    private static UUID idOf(String entry) {
        String uetr = text(entry, "UETR");
        if (!uetr.isEmpty()) return UUID.fromString(uetr);
        String digits = text(entry, "Refs", "Prtry", "Ref");
        // As a gateway of release 3.0.0 gives it, during an upgrade.
        if (digits.isEmpty()) digits = text(entry, "TxId");
        return new UUID(HexFormat.fromHexDigitsToLong(digits, 0, 16), HexFormat.fromHexDigitsToLong(digits, 16, 32));
    }
}
