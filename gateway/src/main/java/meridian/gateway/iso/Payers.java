package meridian.gateway.iso;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentView;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;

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
    public boolean isUpgraded() {
        return view.cutOver() == null || !view.cutOver().isNone();
    }

    /// From version 4 of the rules on, a seal has room for every name.
    boolean hasLongSeals() {
        return view.fourth() != null;
    }

    /// Negative if there is none. An `InstgAgt` that names no bank is not passed over, since its first entry could
    /// then take the transaction from the bank that has paid it.
    public int bankOf(Identity identity) {
        return bankOf(identity.payerAgent(), identity.day());
    }

    private int bankOf(Agent agent, LocalDate day) {
        String found = null;
        for (AgentKey key : keysOf(agent)) {
            String name = view.register().bankOn(key, day);
            if (name != null && found != null && !name.equals(found)) return NONE;
            if (name != null) found = name;
        }
        return found == null ? NONE : indexOf(found);
    }

    public boolean isDue(Identity identity) {
        LocalDate last = view.lastDay();
        return !identity.day().isAfter(last)
                && !Identity.parsed(MessageReader.dayOf(identity.hiddenDate())).isAfter(last);
    }

    /// False if its date is hidden, and a copy that shows it is another bank's.
    boolean agreeOnBothDays(Identity identity) {
        return identity.hiddenDate().isEmpty()
                || bankOf(identity.payerAgent(), Identity.parsed(identity.dayOfNames())) == bankOf(identity);
    }

    private List<AgentKey> keysOf(Agent agent) {
        var keys = new ArrayList<AgentKey>(2);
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
