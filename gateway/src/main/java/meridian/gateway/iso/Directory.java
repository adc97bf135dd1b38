package meridian.gateway.iso;

import static meridian.gateway.iso.Identifiers.compact;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import meridian.gateway.iso.AgentTable.Known;
import meridian.gateway.json.Invalid;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// Says which bank or account an identifier in a message stands for: by the file of changes, by the main file, and by
/// one roster, where a bank's name is its member id. It never changes.
public final class Directory {
    /// The main file's name. It lies beside the genesis.
    public static final String NAME = "directory.csv";

    static final String CHANGES = "directory-changes.csv";

    private static final int MOST_REGISTERED = 4;
    private static final System.Logger LOG = System.getLogger(Directory.class.getName());

    private final DirectoryRows rows;
    private final DirectoryRows changes;
    private final List<Known> banks;
    private final AgentTable agents;

    /// The last results of [#withRegister], since requests ask for the same few.
    private final Map<Registered, Directory> registered = new ConcurrentHashMap<>();

    private record Registered(AgentRegister register, LocalDate day) {}

    Directory(DirectoryRows rows, DirectoryRows changes, Roster roster) {
        this(rows, changes, banksIn(roster));
    }

    private Directory(DirectoryRows rows, DirectoryRows changes, List<Known> banks) {
        this(
                rows,
                changes,
                banks,
                new AgentTable(banks, agentRows(rows, changes), AgentRegister.EMPTY, AgentEntry.EARLIEST));
    }

    private Directory(DirectoryRows rows, DirectoryRows changes, List<Known> banks, AgentTable agents) {
        this.rows = rows;
        this.changes = changes;
        this.banks = banks;
        this.agents = agents;
    }

    private static List<Known> banksIn(Roster roster) {
        return roster.banks().stream()
                .map(bank -> new Known(bank.name(), bank.bic()))
                .toList();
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
                .filter(name -> read.agents.bankNamed(name) < 0)
                .forEach(name -> banks.add(new Known(name, null)));
        return new Directory(read.rows, read.changes, banks);
    }

    /// With no file, it knows the banks' names and the BICs in the roster.
    public static Directory of(Roster roster) {
        return new Directory(DirectoryRows.NONE, DirectoryRows.NONE, roster);
    }

    Directory under(Roster newer) {
        if (hasBanksOf(newer)) return this;
        try {
            rows.check(NAME, changes, newer, _ -> {});
            changes.check(CHANGES, DirectoryRows.NONE, newer, _ -> {});
        } catch (MalformedException e) {
            LOG.log(Level.ERROR, e.getMessage() + ", so it names no bank until the row is put right");
        }
        return new Directory(rows, changes, newer);
    }

    /// Each request asks this.
    private boolean hasBanksOf(Roster roster) {
        if (roster.banks().size() != banks.size()) return false;
        for (int index = 0; index < banks.size(); index++) {
            Known known = banks.get(index);
            Bank bank = roster.bank(index);
            if (!known.name().equals(bank.name()) || !Objects.equals(known.bic(), bank.bic())) return false;
        }
        return true;
    }

    /// Whether it has a `bic` or `member` row.
    public boolean listsAgents() {
        return !agentRows().isEmpty();
    }

    /// The last `bic` or `member` row of each identifier, also if that removes it.
    List<DirectoryRows.Agent> agentRows() {
        return agentRows(rows, changes);
    }

    private static List<DirectoryRows.Agent> agentRows(DirectoryRows rows, DirectoryRows changes) {
        var last = new LinkedHashMap<AgentKey, DirectoryRows.Agent>();
        for (DirectoryRows layer : List.of(rows, changes)) layer.agents().forEach(row -> last.put(row.key(), row));
        return List.copyOf(last.values());
    }

    /// The same with the register's word on that day in place of any row's or the roster's. Where it has none, those
    /// still count.
    public Directory withRegister(AgentRegister register, LocalDate day) {
        if (registered.size() > MOST_REGISTERED) registered.clear();
        return registered.computeIfAbsent(
                new Registered(register, day),
                _ -> new Directory(rows, changes, banks, new AgentTable(banks, agentRows(), register, day)));
    }

    /// Of 11 characters, or empty if the bank has none that stands out.
    public String bicOf(int bank) {
        return agents.bicOf(bank);
    }

    /// Whether both come from the same reading of the files.
    @SuppressWarnings("ReferenceEquality")
    boolean hasRowsOf(Directory other) {
        return rows == other.rows && changes == other.changes;
    }

    AgentTable agents() {
        return agents;
    }

    @Nullable
    AccountId accountWithIban(String iban) {
        return account(compact(iban));
    }

    /// By the row that has nothing but the number.
    @Nullable
    AccountId accountAt(int bank, String number) {
        return account(bank, number, "", Qualifier.NONE);
    }

    /// By all rows of this number that have one of these agents, and each qualifier or `*`.
    Set<AccountId> accountsAt(int bank, String number, List<String> agentCells, List<String> qualifiers) {
        int forms = rows.forms() | changes.forms();
        var found = new HashSet<AccountId>();
        for (List<String> cells : withWildcards(qualifiers, forms)) {
            for (String agent : agentCells) {
                AccountId account = forms == 0 && !agent.isEmpty() ? null : account(bank, number, agent, cells);
                if (account != null) found.add(account);
            }
        }
        return found;
    }

    private static List<List<String>> withWildcards(List<String> qualifiers, int forms) {
        var all = new ArrayList<>(List.of(qualifiers));
        for (int column = 0; column < qualifiers.size(); column++) {
            if ((forms & DirectoryRows.anyIn(column)) == 0) continue;
            for (List<String> cells : List.copyOf(all)) {
                var wild = new ArrayList<>(cells);
                wild.set(column, Qualifier.ANY);
                all.add(wild);
            }
        }
        return all;
    }

    private @Nullable AccountId account(int bank, String number, String agentCell, List<String> qualifiers) {
        if (bank < 0 || bank >= banks.size()) return null;
        return account(DirectoryRows.keyOfAccount(banks.get(bank).name(), number, agentCell, qualifiers));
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
            int bank = agents.bankNamed(
                    layer.banks().get(AccountId.bankOf(value) - 1).bank());
            return bank < 0 ? null : new AccountId(bank, AccountId.numberOf(value));
        }
        return null;
    }
}
