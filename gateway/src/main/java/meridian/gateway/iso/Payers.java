package meridian.gateway.iso;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentView;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Finds the one bank that may pay or reject a transaction, by the ledger's register of agents.
///
/// All identifiers that the register has must agree. A first entry only adds a bank to those found, and any other
/// takes notice. So for a date that [#isDue], a later register gives the same bank or none, and never another.
public record Payers(Genesis genesis, Roster roster, AgentView view) {
    static final int NONE = -1;

    /// As far as the genesis tells.
    public static Payers of(Genesis genesis) {
        return new Payers(genesis, genesis.roster(), AgentView.of(genesis));
    }

    /// Until then the directory said which bank pays, as it must for a proof of that time.
    boolean hasSwitched() {
        return view.cutOver() != null;
    }

    /// Whether a release up to 3.0.0 may have paid on this ledger.
    boolean isUpgraded() {
        return view.cutOver() == null || !view.cutOver().isNone();
    }

    /// From version 4 of the rules on, a seal has room for every name.
    boolean hasLongSeals() {
        return view.fourth() != null;
    }

    boolean hasHadShortSeals() {
        return view.fourth() == null || !view.fourth().isNone();
    }

    /// As far as that can be told without knowing the sender's zone.
    boolean mayPredateCutOver(Identity identity) {
        return isUpgraded()
                && (view.cutOver() == null
                        || Age.of(identity, null).mayBeOlderThan(view.cutOver().timeMillis()));
    }

    /// Negative if there is none. An `InstgAgt` that names no bank is not passed over, since its first entry could
    /// then take the transaction from the bank that has paid it.
    public int bankOf(Identity identity) {
        return bankOf(identity.payerAgent(), identity.day());
    }

    private int bankOf(Agent agent, LocalDate day) {
        List<String> names = keysOf(agent).stream()
                .map(key -> view.register().bankOn(key, day))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        return names.size() == 1 ? indexOf(names.getFirst()) : NONE;
    }

    /// Every identifier that the register has for this transaction's payer. Null if it has more than so many.
    @Nullable
    List<Agent> agentsBeside(Identity identity, int most) {
        int bank = bankOf(identity);
        if (bank < 0) return null;
        String name = roster.nameOfBank(bank);
        List<Agent> all = view.register().entries().stream()
                .filter(entry -> name.equals(entry.bank()))
                .map(AgentEntry::key)
                .map(key -> key.kind() == AgentKey.Kind.BIC ? new Agent(key.id(), "", "") : new Agent("", key.id(), ""))
                .distinct()
                .limit(most + 1L)
                .toList();
        return all.size() > most ? null : all;
    }

    public boolean isDue(Identity identity) {
        return !identity.day().isAfter(view.lastDay());
    }

    /// Whether release 3.0.0 left this agent to whichever bank claimed it first: see [WonAgents].
    boolean neededClaim(Agent agent) {
        return agent.bankFixedBy(genesis.roster()) == null;
    }

    /// The bank that an agent's spelling fixed in release 3.0.0, or a negative number.
    int bankFixedBy(Agent agent) {
        String name = agent.bankFixedBy(genesis.roster());
        return name == null || agent.restsOnSharedBic(genesis.roster(), roster) ? NONE : indexOf(name);
    }

    /// Whether it is a founder by its own name or BIC, which every release has paid at that bank alone.
    boolean isFounder(Agent agent) {
        return bankFixedBy(agent) >= 0
                && agent.members().stream().allMatch(member -> Agent.bankNamedBy(member.id()) == null);
    }

    private List<AgentKey> keysOf(Agent agent) {
        var keys = new ArrayList<AgentKey>();
        if (!agent.bic().isEmpty()) keys.add(AgentKey.bic(agent.bic()));
        for (Agent.Member member : agent.members()) {
            if (!member.system().isEmpty()) keys.add(AgentKey.member(member.system(), member.id()));
            if (member.isAtHome(genesis.currency()) || Agent.bankNamedBy(member.id()) != null)
                keys.add(AgentKey.member(member.id()));
        }
        return keys;
    }

    private int indexOf(String name) {
        Bank bank = roster.bankNamed(name);
        return bank == null ? NONE : bank.index();
    }
}
