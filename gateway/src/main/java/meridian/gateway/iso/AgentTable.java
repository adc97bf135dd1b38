package meridian.gateway.iso;

import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.gateway.iso.Agent.Member;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.roster.Names;
import org.jspecify.annotations.Nullable;

/// Which bank each BIC and member id stands for, by the register, a roster and the rows. A bank is given by its index,
/// and is
/// negative if there is none. It never changes.
final class AgentTable {
    static final int NONE = -1;

    /// What it needs of a bank in the roster.
    record Known(String name, @Nullable String bic) {}

    private final Map<String, Integer> indexes = new HashMap<>();
    private final Map<String, Integer> bics = new HashMap<>();

    /// By id, and then by clearing system.
    private final Map<String, Map<String, Integer>> members = new HashMap<>();

    private final Map<Integer, Set<String>> bicsOfBanks = new HashMap<>();
    private final Map<Integer, Set<String>> idsOfBanks = new HashMap<>();
    private final Set<String> moved = new HashSet<>();

    AgentTable(List<Known> banks, List<DirectoryRows.Agent> rows, AgentRegister register, LocalDate day) {
        for (int index = 0; index < banks.size(); index++) indexes.put(banks.get(index).name, index);
        var registered = new HashSet<AgentKey>();
        for (AgentEntry entry : register.entries()) {
            if (!entry.firstDay().isAfter(day)) registered.add(entry.key());
        }
        for (AgentKey key : registered) {
            add(key, register.bankOn(key, day));
            noteMoves(key, register, day);
        }
        for (Known bank : banks) {
            if (bank.bic == null) continue;
            AgentKey key = AgentKey.bic(Identifiers.fullBic(bank.bic));
            if (!registered.contains(key)) add(key, bank.name);
        }
        for (DirectoryRows.Agent row : rows) {
            if (!row.bank().isEmpty() && !registered.contains(row.key())) add(row.key(), row.bank());
        }
    }

    /// A bank's rows with no agent were written for the identifiers that it had. So none becomes its only one by a
    /// move, whether that brings it or takes another away.
    private void noteMoves(AgentKey key, AgentRegister register, LocalDate day) {
        String first = register.bankOn(key, AgentEntry.EARLIEST);
        String present = register.bankOn(key, day);
        if (first == null || first.equals(present)) return;
        moved.add(key.id());
        (key.kind() == AgentKey.Kind.BIC ? bicsOfBanks : idsOfBanks)
                .computeIfAbsent(bankNamed(first), _ -> new HashSet<>())
                .add(key.id());
    }

    private void add(AgentKey key, @Nullable String name) {
        int bank = name == null ? NONE : bankNamed(name);
        if (key.kind() == AgentKey.Kind.BIC) addBic(key.id(), bank);
        else addMember(new Member(key.system(), key.id()), bank);
    }

    /// A BIC that two banks claim names neither.
    private void addBic(String bic, int bank) {
        bics.merge(bic, bank, (one, other) -> one.equals(other) ? one : NONE);
        bicsOfBanks.computeIfAbsent(bank, _ -> new HashSet<>()).add(bic);
    }

    /// A bank may have joined since the rows were checked. Its name in a row of another then names neither.
    private void addMember(Member member, int bank) {
        boolean isAnothersName = indexes.getOrDefault(member.id(), bank) != bank;
        members.computeIfAbsent(member.id(), _ -> new HashMap<>()).put(member.system(), isAnothersName ? NONE : bank);
        if (!isName(member))
            idsOfBanks.computeIfAbsent(bank, _ -> new HashSet<>()).add(member.id());
    }

    int bankNamed(String name) {
        return indexes.getOrDefault(name, NONE);
    }

    /// A branch's BIC that is not listed stands for its head office.
    int bankWithBic(String bic) {
        Integer exact = bics.get(bic);
        return exact != null ? exact : bics.getOrDefault(Identifiers.headOffice(bic), NONE);
    }

    /// Also one that several banks share.
    boolean hasBic(String bic) {
        return bics.containsKey(bic) || bics.containsKey(Identifiers.headOffice(bic));
    }

    /// A bank's bare name is a member id with no clearing system.
    int bankWith(Member member, String currency) {
        String named = Agent.bankNamedBy(member.id());
        if (named != null) return bankNamed(named);
        Map<String, Integer> bySystem = members.getOrDefault(member.id(), Map.of());
        Integer exact = bySystem.get(member.system());
        if (exact != null) return exact;
        return member.isAtHome(currency) ? bySystem.getOrDefault("", bankNamed(member.id())) : NONE;
    }

    /// Whether it is a bank's name, and so says nothing of a branch.
    boolean isName(Member member) {
        return Agent.bankNamedBy(member.id()) != null || indexes.containsKey(member.id());
    }

    /// Whether its id is listed, and only the want of a clearing system on one side keeps it from counting.
    boolean mayBeListed(Member member) {
        Map<String, Integer> bySystem = members.getOrDefault(member.id(), Map.of());
        if (bySystem.containsKey(member.system())) return false;
        return indexes.containsKey(member.id())
                || (member.system().isEmpty() ? !bySystem.isEmpty() : bySystem.containsKey(""));
    }

    /// The clearing systems in which a bank has this id. A row with none gives the empty one.
    Set<String> systemsOf(int bank, String id) {
        var systems = new HashSet<String>();
        members.getOrDefault(id, Map.of()).forEach((system, listed) -> {
            if (listed == bank) systems.add(system);
        });
        return systems;
    }

    /// Its only BIC, or else its only head office's. Empty if it has neither.
    String bicOf(int bank) {
        List<String> all = bicsOfBanks.getOrDefault(bank, Set.of()).stream()
                .filter(bic -> Names.isBic(bic) && bankWithBic(bic) == bank)
                .toList();
        List<String> found = all.size() == 1
                ? all
                : all.stream()
                        .filter(bic -> bic.equals(Identifiers.headOffice(bic)))
                        .toList();
        return found.size() == 1 ? found.getFirst() : "";
    }

    boolean isOnlyBic(int bank, String bic) {
        return isOnly(bic, bicsOfBanks.getOrDefault(bank, Set.of()));
    }

    boolean isOnlyMemberId(int bank, String id) {
        return isOnly(id, idsOfBanks.getOrDefault(bank, Set.of()));
    }

    private boolean isOnly(String identifier, Set<String> all) {
        return all.size() == 1 && all.contains(identifier) && !moved.contains(identifier);
    }
}
