package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/// Every bank that each agent's identifier has stood for, oldest first. It never changes.
///
/// Ids belong to banks, and no bank can see another's. So a transaction is paid once only if one bank alone can ever
/// pay it, whatever the directory comes to say. That is the first bank that its debtor's agent stood for.
final class AgentHistory {
    static final AgentHistory NONE = new AgentHistory(List.of());

    /// Stands for a first bank that the roster lacks. It may have paid, if the roster is old, or may yet join.
    static final int NOT_IN_ROSTER = -2;

    /// @param identifier a BIC has all 11 characters
    record Key(boolean isBic, String identifier) {}

    record Entry(Key key, String bank) {}

    private final List<Entry> entries;
    private final Map<Key, List<Integer>> positions = new HashMap<>();

    AgentHistory(List<Entry> oldestFirst) {
        entries = List.copyOf(new LinkedHashSet<>(oldestFirst));
        for (int i = 0; i < entries.size(); i++) {
            positions
                    .computeIfAbsent(entries.get(i).key, _ -> new ArrayList<>(1))
                    .add(i);
        }
    }

    /// Of entries that come into force together. A branch that is listed from the start has never stood for the bank of
    /// its head office, so it goes first.
    static AgentHistory together(Stream<Entry> entries) {
        return new AgentHistory(entries.sorted(Comparator.comparing(entry -> entry.key.identifier.endsWith("XXX")))
                .toList());
    }

    List<Entry> entries() {
        return entries;
    }

    /// This very one, if the later has nothing new.
    AgentHistory then(AgentHistory later) {
        var joined = new AgentHistory(
                Stream.concat(entries.stream(), later.entries.stream()).toList());
        return joined.entries.size() == entries.size() ? this : joined;
    }

    /// The bank that any identifier of a party's agent stood for first, or [#NOT_IN_ROSTER], or -1 if there is none.
    /// A bank's own name goes before all others. That is safe only for a founder, which every directory knows.
    ///
    /// @param bankNamed negative for a bank that the roster lacks
    int firstBankOf(Message.Party party, ToIntFunction<String> bankNamed) {
        var keys = new ArrayList<Key>();
        for (String member : List.of(party.memberId(), party.otherAgent())) {
            var key = new Key(false, member);
            int named = bankNamed.applyAsInt(member);
            if (named >= 0 && firstBankOf(List.of(key), bankNamed, named) == named) return named;
            keys.add(key);
        }
        String bic = Identifiers.fullBic(party.bic());
        keys.add(new Key(true, bic));
        keys.add(new Key(true, Identifiers.headOffice(bic)));
        return firstBankOf(keys, bankNamed, -1);
    }

    private int firstBankOf(List<Key> keys, ToIntFunction<String> bankNamed, int ifNone) {
        int bank = ifNone;
        int earliest = entries.size();
        for (Key key : keys) {
            for (int position : positions.getOrDefault(key, List.of())) {
                if (position >= earliest) continue;
                int listed = bankNamed.applyAsInt(entries.get(position).bank);
                earliest = position;
                bank = listed < 0 ? NOT_IN_ROSTER : listed;
            }
        }
        return bank;
    }
}
