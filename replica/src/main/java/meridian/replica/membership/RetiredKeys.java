package meridian.replica.membership;

import static java.util.stream.Collectors.groupingBy;
import static meridian.protocol.wire.MalformedException.require;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.protocol.act.Change;
import meridian.protocol.act.Enactment;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.genesis.NodeDescription;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;

/// From version 4 of the rules, a key that an act has taken out of force never comes back. A bank cannot withdraw what
/// it has signed, so a second act for the same key would otherwise undo a revocation.
///
/// The keys are kept among the allowances, as deadlines that never pass and that sort by age.
final class RetiredKeys {
    /// Beyond this, the bank with the most forgets its oldest. So no bank can make the ledger forget a smaller one's.
    static final int MOST = 16_384;

    private static final String PREFIX = "retired ";
    private static final String AFTER_PREFIX = "retired!";
    private static final long NEVER = 1L << 62;
    private static final int FINGERPRINT_DIGITS = 16;

    private record Held(int bank, PublicKey key) {
        String name() {
            return PREFIX + bank + " "
                    + Sha256.of("retired-key/1", key).toString().substring(0, FINGERPRINT_DIGITS);
        }
    }

    private RetiredKeys() {}

    /// Refuses a roster that has a retired key, and retires the keys that it lacks.
    static void follow(Draft draft, Roster before, Roster after) {
        Set<Held> were = keysOf(before, after);
        Set<Held> are = keysOf(after, before);
        for (Held held : are) {
            require(
                    were.contains(held) || !draft.allowances.has(held.name()),
                    "the key " + held.key()
                            + " has been revoked or replaced, and cannot come back: delete its .next file, if any, and make a new one");
        }
        were.removeAll(are);
        draft.allowances = with(draft.allowances, were, draft.now.height());
    }

    /// At the switch, takes in each key that a listed act names and that is no longer in force.
    static Deadlines withListed(Deadlines allowances, List<Enactment> enactments, Roster roster) {
        var revoked = new LinkedHashSet<Held>();
        for (Enactment enactment : enactments) {
            if (enactment.deed() instanceof Enactment.Governed governed)
                namedBy(governed.proposal().change(), roster).forEach(revoked::add);
        }
        Set<PublicKey> inForce = roster.keys().collect(Collectors.toSet());
        revoked.removeIf(held -> inForce.contains(held.key()));
        return with(allowances, revoked, 0);
    }

    static boolean has(Deadlines allowances, int bank, PublicKey key) {
        return allowances.has(new Held(bank, key).name());
    }

    private static Stream<Held> namedBy(Change change, Roster roster) {
        return switch (change) {
            case Change.RevokeKey(var bank, var key) -> held(roster, bank, Stream.of(key));
            case Change.AddKey added ->
                held(roster, added.bank(), Stream.of(added.key().key()));
            case Change.AddNode(var bank, var node) -> held(roster, bank, Stream.of(node.identityKey()));
            case Change.ReplaceNodeKey(var node, var key) ->
                Stream.ofNullable(roster.node(node)).map(known -> new Held(known.bank(), key.key()));
            case Change.ReadmitBank(var bank) ->
                held(
                        roster,
                        bank.name(),
                        Stream.concat(
                                bank.toBank(0).keys(), bank.nodes().stream().map(NodeDescription::identityKey)));
            default -> Stream.empty();
        };
    }

    private static Stream<Held> held(Roster roster, String bank, Stream<PublicKey> keys) {
        return keys.map(key -> new Held(roster.requireBank(bank).index(), key));
    }

    /// Leaves out the banks that are the same in the other roster, which are most of them.
    private static Set<Held> keysOf(Roster roster, Roster other) {
        var keys = new LinkedHashSet<Held>();
        for (Bank bank : roster.banks()) {
            if (!other.hasBank(bank.index()) || !other.bank(bank.index()).equals(bank))
                bank.keys().forEach(key -> keys.add(new Held(bank.index(), key)));
        }
        for (Node node : roster.nodes()) keys.add(new Held(node.bank(), node.identityKey()));
        return keys;
    }

    private static Deadlines with(Deadlines allowances, Set<Held> keys, long height) {
        if (keys.isEmpty()) return allowances;
        var all = new TreeMap<>(allowances.byName());
        keys.forEach(held -> all.put(held.name(), NEVER + height));
        SortedMap<String, Long> retired = all.subMap(PREFIX, AFTER_PREFIX);
        while (retired.size() > MOST) retired.remove(oldestOfTheLargestHolder(retired));
        return new Deadlines(all);
    }

    private static String oldestOfTheLargestHolder(SortedMap<String, Long> retired) {
        Map<String, List<Map.Entry<String, Long>>> byBank = new TreeMap<>(retired.entrySet().stream()
                .collect(groupingBy(
                        entry -> entry.getKey().substring(0, entry.getKey().lastIndexOf(' ')))));
        var largest = Collections.max(byBank.values(), Comparator.comparingInt(List::size));
        return Collections.min(largest, Map.Entry.comparingByValue()).getKey();
    }
}
