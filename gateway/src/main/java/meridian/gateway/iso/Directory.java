package meridian.gateway.iso;

import static meridian.gateway.iso.Identifiers.SHORT_BIC_LENGTH;
import static meridian.gateway.iso.Identifiers.compact;
import static meridian.gateway.iso.Identifiers.fullBic;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.gateway.json.Invalid;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Says which bank or account an identifier in a message stands for: by the file of changes, by the main file, and by
/// one roster, where a bank's name is its member id. It never changes.
public final class Directory {
    /// The main file's name. It lies beside the genesis.
    public static final String NAME = "directory.csv";

    static final String CHANGES = "directory-changes.csv";

    private final DirectoryRows rows;
    private final DirectoryRows changes;
    private final Roster roster;
    private final Map<String, Integer> bics = new HashMap<>();
    private final Map<String, String> members = new HashMap<>();

    Directory(DirectoryRows rows, DirectoryRows changes, Roster roster) {
        this.rows = rows;
        this.changes = changes;
        this.roster = roster;
        for (Bank bank : roster.banks()) {
            // A BIC that two banks claim names neither.
            if (bank.bic() != null) bics.merge(fullBic(bank.bic()), bank.index(), (_, _) -> -1);
        }
        var listedBics = new HashMap<String, String>();
        for (DirectoryRows layer : List.of(rows, changes)) {
            for (DirectoryRows.Agent agent : layer.agents()) {
                Map<String, String> listed = agent.isBic() ? listedBics : members;
                if (agent.bank().isEmpty()) listed.remove(agent.identifier());
                else listed.put(agent.identifier(), agent.bank());
            }
        }
        listedBics.forEach((bic, bank) -> bics.put(bic, bankNamed(bank)));
    }

    /// Reads the main file and the changes beside it. Neither need exist.
    ///
    /// @throws Invalid naming the row that is wrong, or whose bank the roster lacks
    public static Directory read(Path file, Roster roster) {
        return DirectoryFile.readOnce(file, roster);
    }

    /// With no file, it knows the banks' names and the BICs in the roster.
    public static Directory of(Roster roster) {
        return new Directory(DirectoryRows.NONE, DirectoryRows.NONE, roster);
    }

    Directory under(Roster newer) {
        return newer.banks().equals(roster.banks()) ? this : new Directory(rows, changes, newer);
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
        return bankNamed(members.getOrDefault(id, id));
    }

    @Nullable
    AccountId accountWithIban(String iban) {
        return account(compact(iban));
    }

    @Nullable
    AccountId accountAt(int bank, String number) {
        return roster.hasBank(bank)
                ? account(DirectoryRows.keyOfAccount(roster.bank(bank).name(), number))
                : null;
    }

    int bankCount() {
        return roster.banks().size();
    }

    /// How many identifiers the main file gives.
    public long size() {
        return rows.count();
    }

    /// How many identifiers the file of changes sets or removes.
    public long changes() {
        return changes.count();
    }

    private @Nullable AccountId account(String key) {
        for (DirectoryRows layer : List.of(changes, rows)) {
            long value =
                    layer.count() == 0 ? AccountSlots.ABSENT : layer.accounts().get(key);
            if (value == AccountSlots.ABSENT) continue;
            if (value == DirectoryRows.REMOVED) return null;
            int bank = bankNamed(layer.banks().get(AccountId.bankOf(value) - 1).bank());
            return bank < 0 ? null : new AccountId(bank, AccountId.numberOf(value));
        }
        return null;
    }
}
