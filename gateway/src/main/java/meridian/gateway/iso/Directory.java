package meridian.gateway.iso;

import static meridian.gateway.iso.Identifiers.compact;
import static meridian.gateway.iso.Identifiers.fullBic;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.gateway.iso.Inheritance.Listing;
import meridian.gateway.json.Invalid;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// Says which bank or account an identifier in a message stands for: by the file of changes, by the main file, and by
/// one roster, where a bank's name is its member id. It never changes.
public final class Directory {
    /// The main file's name. It lies beside the genesis.
    public static final String NAME = "directory.csv";

    static final String CHANGES = "directory-changes.csv";

    private static final System.Logger LOG = System.getLogger(Directory.class.getName());

    private final DirectoryRows rows;
    private final DirectoryRows changes;
    private final List<Known> banks;
    private final Map<String, Integer> indexes = new HashMap<>();
    private final Map<String, Integer> bics = new HashMap<>();
    private final Map<String, String> members = new HashMap<>();

    private record Known(String name, @Nullable String bic) {
        static List<Known> in(Roster roster) {
            return roster.banks().stream()
                    .map(bank -> new Known(bank.name(), bank.bic()))
                    .toList();
        }
    }

    Directory(DirectoryRows rows, DirectoryRows changes, Roster roster) {
        this(rows, changes, Known.in(roster));
    }

    private Directory(DirectoryRows rows, DirectoryRows changes, List<Known> banks) {
        this.rows = rows;
        this.changes = changes;
        this.banks = banks;
        for (int index = 0; index < banks.size(); index++) {
            Known bank = banks.get(index);
            indexes.put(bank.name, index);
            // A BIC that two banks claim names neither.
            if (bank.bic != null) bics.merge(fullBic(bank.bic), index, (_, _) -> -1);
        }
        var listedBics = new HashMap<String, String>();
        for (DirectoryRows layer : List.of(rows, changes)) {
            for (DirectoryRows.Agent agent : layer.agents()) {
                Map<String, String> listed = agent.isBic() ? listedBics : members;
                if (agent.bank().isEmpty()) listed.remove(agent.identifier());
                else listed.put(agent.identifier(), agent.bank());
            }
        }
        // A bank may have joined since the rows were checked. Its name or BIC in a row of another then names neither.
        listedBics.forEach((bic, bank) -> bics.merge(bic, bankNamed(bank), (own, row) -> own.equals(row) ? own : -1));
        members.replaceAll((id, bank) -> indexes.containsKey(id) && !id.equals(bank) ? "" : bank);
    }

    /// Reads the main file and the changes beside it. Neither need exist.
    ///
    /// @throws Invalid naming the row that is wrong, or whose bank the roster lacks
    public static Directory read(Path file, Roster roster) {
        return DirectoryFile.forCommand(file).reload(roster);
    }

    /// The same for checking a receipt offline, where no roster is proven. Any further bank that the files name gets an
    /// index that no bank of the receipt has, so its rows still contradict that.
    ///
    /// @param provenNames by index, the founders' included; or empty if the receipt names only founders
    public static Directory forReceipt(Path file, Roster founders, List<String> provenNames) {
        Directory read = DirectoryFile.readUnchecked(file, founders);
        var banks = new ArrayList<>(read.banks);
        Stream.concat(
                        provenNames.stream(),
                        Stream.of(read.rows, read.changes)
                                .flatMap(layer -> layer.banks().stream())
                                .map(DirectoryRows.Named::bank))
                .distinct()
                .filter(name -> read.bankNamed(name) < 0)
                .forEach(name -> banks.add(new Known(name, null)));
        return new Directory(read.rows, read.changes, banks);
    }

    /// With no file, it knows the banks' names and the BICs in the roster.
    public static Directory of(Roster roster) {
        return new Directory(DirectoryRows.NONE, DirectoryRows.NONE, roster);
    }

    Directory under(Roster newer) {
        List<Known> known = Known.in(newer);
        if (known.equals(banks)) return this;
        try {
            rows.check(NAME, changes, newer, _ -> {});
            changes.check(CHANGES, DirectoryRows.NONE, newer, _ -> {});
        } catch (MalformedException e) {
            LOG.log(Level.ERROR, e.getMessage() + ", so it names no bank until the row is put right");
        }
        return new Directory(rows, changes, known);
    }

    /// Every bank that any row, overridden or not, gives an agent.
    List<Listing> listings() {
        var listings = new ArrayList<Listing>();
        for (List<DirectoryRows.Agent> some : List.of(rows.agents(), changes.overridden(), changes.agents())) {
            for (DirectoryRows.Agent row : some) {
                Agent identifier = row.isBic() ? Agent.withBic(row.identifier()) : Agent.withMemberId(row.identifier());
                if (!row.bank().isEmpty()) listings.add(new Listing(identifier, row.bank()));
            }
        }
        return listings;
    }

    /// A branch's BIC that is not listed stands for its head office. Negative if unknown.
    int bankWithBic(String bic) {
        String full = fullBic(bic);
        Integer exact = bics.get(full);
        return exact != null ? exact : bics.getOrDefault(Identifiers.headOffice(full), -1);
    }

    /// Negative if unknown.
    int bankNamed(String name) {
        return indexes.getOrDefault(name, -1);
    }

    /// Negative if unknown.
    int bankWithMemberId(String id) {
        String named = Agent.bankNamedBy(id);
        return bankNamed(named != null ? named : members.getOrDefault(id, id));
    }

    @Nullable
    AccountId accountWithIban(String iban) {
        return account(compact(iban));
    }

    @Nullable
    AccountId accountAt(int bank, String number) {
        return bank >= 0 && bank < banks.size()
                ? account(DirectoryRows.keyOfAccount(banks.get(bank).name, number))
                : null;
    }

    int bankCount() {
        return banks.size();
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
