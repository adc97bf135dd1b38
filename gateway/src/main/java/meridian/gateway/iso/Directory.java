package meridian.gateway.iso;

import static meridian.gateway.iso.DirectoryRows.SHORT_BIC_LENGTH;
import static meridian.gateway.iso.DirectoryRows.compact;
import static meridian.gateway.iso.DirectoryRows.fullBic;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import meridian.gateway.json.Invalid;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Says which bank or account an identifier in a message stands for: by the file's rows, and by one roster, where a
/// bank's name is its member id. It never changes.
public final class Directory {
    /// The file's name. It lies beside the genesis.
    public static final String NAME = "directory.csv";

    private final DirectoryRows rows;
    private final Roster roster;
    private final Map<String, Integer> bics = new HashMap<>();

    Directory(DirectoryRows rows, Roster roster) {
        this.rows = rows;
        this.roster = roster;
        for (Bank bank : roster.banks()) {
            // A BIC that two banks claim names neither.
            if (bank.bic() != null) bics.merge(fullBic(bank.bic()), bank.index(), (_, _) -> -1);
        }
        rows.bics.forEach((bic, bank) -> bics.put(bic, bankNamed(bank)));
    }

    /// The file need not exist.
    ///
    /// @throws Invalid naming the row that is wrong, or whose bank the roster lacks
    public static Directory read(Path file, Roster roster) {
        DirectoryRows rows = DirectoryRows.read(file, DirectoryRows.COLUMNS, roster, bank -> {
            throw new IllegalArgumentException("unknown bank " + bank);
        });
        return new Directory(rows, roster);
    }

    /// With no file, it knows the banks' names and the BICs in the roster.
    public static Directory of(Roster roster) {
        return new Directory(new DirectoryRows(roster, _ -> {}), roster);
    }

    Directory under(Roster newer) {
        return newer.banks().equals(roster.banks()) ? this : new Directory(rows, newer);
    }

    /// A branch's BIC that is not listed stands for its head office. Negative if unknown.
    int bankWithBic(String bic) {
        String full = fullBic(bic);
        Integer exact = bics.get(full);
        if (exact != null) return exact;
        return full.length() == SHORT_BIC_LENGTH + 3
                ? bics.getOrDefault(fullBic(full.substring(0, SHORT_BIC_LENGTH)), -1)
                : -1;
    }

    /// Negative if unknown.
    int bankNamed(String name) {
        Bank bank = roster.bankNamed(name);
        return bank == null ? -1 : bank.index();
    }

    /// Negative if unknown.
    int bankWithMemberId(String id) {
        return bankNamed(rows.members.getOrDefault(id, id));
    }

    @Nullable
    AccountId accountWithIban(String iban) {
        return resolved(rows.ibans.get(compact(iban)));
    }

    @Nullable
    AccountId accountAt(int bank, String number) {
        if (!roster.hasBank(bank)) return null;
        return resolved(
                rows.locals.get(new DirectoryRows.Local(roster.bank(bank).name(), number)));
    }

    /// How many identifiers the file gives.
    public int size() {
        return rows.size();
    }

    private @Nullable AccountId resolved(DirectoryRows.@Nullable Account account) {
        if (account == null) return null;
        int bank = bankNamed(account.bank());
        return bank < 0 ? null : new AccountId(bank, account.number());
    }
}
