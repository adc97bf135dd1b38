package meridian.replica.membership;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.genesis.NodeDescription;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Charter;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Quotas;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;

/// How banks and nodes come into the roster, and what class and quotas a bank may have.
final class AdmissionRules {
    private AdmissionRules() {}

    static Roster admitted(Draft draft, List<BankDescription> banks) {
        Roster before = draft.roster;
        int count = before.banks().size() + banks.size();
        Roster.requireRoomFor(count);
        require(
                hasCharters(draft) || count <= Roster.MAX_BANKS_BEFORE_THE_SWITCH,
                "a ledger has at most " + Roster.MAX_BANKS_BEFORE_THE_SWITCH + " banks before version 3 of the rules");
        var added = new ArrayList<Bank>();
        for (BankDescription described : banks) {
            Bank bank = described.toBank(before.banks().size() + added.size());
            added.add(hasCharters(draft) ? bank.with(described.charter().ofNewcomerTo(before)) : bank);
        }
        requireNew(draft, added.stream().flatMap(Bank::keys));
        Roster grown = before.withAll(added);
        AgentRules.admit(draft, added);
        for (int i = 0; i < banks.size(); i++)
            grown = withNodes(draft, grown, banks.get(i).nodes(), added.get(i).index());
        return bounded(draft, grown);
    }

    /// Its earlier keys are pardoned, or an old proof would bar it again at once. It keeps its quotas, unless it asks
    /// for others, and from version 4 of the rules its suspension.
    static Roster readmitted(Draft draft, BankDescription described) {
        Bank earlier = draft.roster.requireBank(described.name());
        int index = earlier.index();
        Roster cleared = draft.roster;
        for (Node node : draft.roster.nodes()) {
            if (node.bank() == index) cleared = cleared.without(node);
        }
        draft.answerable = draft.answerable.stream()
                .filter(member -> member.bank() != index)
                .toList();
        Charter asked = described.charter();
        Bank bank = described
                .toBank(index)
                .with(earlier.charter().governing(asked.governs()).with(asked.quotas()))
                .withStanding(draft.hasVersion4() && earlier.suspended(), false);
        requireNew(draft, bank.keys());
        Roster renewed = cleared.with(bank);
        AgentRules.admit(draft, List.of(bank));
        return bounded(draft, withNodes(draft, renewed, described.nodes(), index));
    }

    static Roster withClass(Draft draft, Bank bank, boolean governs) {
        require(bank.governs() != governs, bank.name() + " is already a " + (governs ? "governor" : "participant"));
        return bounded(draft, draft.roster.with(bank.with(bank.charter().governing(governs))));
    }

    static Roster withQuotas(Draft draft, Bank bank, Quotas quotas) {
        require(
                quotas.credits() == Quotas.USUAL_CREDITS || draft.hasVersion5(),
                "a quota of recent credits needs version 5 of the rules");
        Roster changed = draft.roster.with(bank.with(bank.charter().with(quotas)));
        long credits = changed.banks().stream()
                .mapToLong(each -> changed.quotasOf(each.index()).credits())
                .sum();
        require(
                credits <= Quotas.MOST_OWN_CREDITS,
                "banks' own quotas can come to at most " + Quotas.MOST_OWN_CREDITS
                        + " recent credits, or no snapshot could hold the state");
        return bounded(draft, changed);
    }

    static Roster withNodes(Draft draft, Roster roster, List<NodeDescription> nodes, int bank) {
        Roster grown = roster;
        for (NodeDescription node : nodes) {
            require(node.role() != Role.CORE, node.name() + " must join as a standby or a watcher");
            require(grown.node(node.name()) == null, "there is already a node called " + node.name());
            requireNew(draft, Stream.concat(Stream.of(node.identityKey()), Stream.ofNullable(node.votingKey())));
            grown = grown.with(node.toNode(bank));
        }
        return grown;
    }

    /// An older ledger may be past a limit already, and may then do all that takes it no further.
    static Roster bounded(Draft draft, Roster changed) {
        Roster before = draft.roster;
        require(!changed.governors().stream().allMatch(Bank::suspended), "no bank would be left to govern");
        if (changed.banks().stream().allMatch(bank -> bank.charter().equals(Charter.EQUAL))) return changed;
        if (changed.governors().size() > before.governors().size()) changed.requireFewGovernors();
        if (changed.allAccounts() > before.allAccounts() || changed.allHolds() > before.allHolds())
            changed.requireQuotasToFit();
        return changed;
    }

    /// The register of agents begins with the first block under version 3 of the rules.
    private static boolean hasCharters(Draft draft) {
        return draft.agents != null;
    }

    private static void requireNew(Draft draft, Stream<PublicKey> keys) {
        Set<PublicKey> inUse = draft.roster.keys().collect(Collectors.toSet());
        keys.forEach(key -> {
            require(draft.domain.scheme().isValidKey(key), key + " is not a usable key");
            require(!inUse.contains(key), "the key " + key + " is not new");
        });
    }
}
