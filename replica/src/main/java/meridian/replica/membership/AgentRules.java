package meridian.replica.membership;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import meridian.protocol.act.Change;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRecords;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.roster.Bank;
import meridian.protocol.wire.MalformedException;

/// What may be entered in the register of agents. No entry may give a date to another bank while a gateway can still
/// settle that date by a register without the entry.
final class AgentRules {
    private AgentRules() {}

    static void register(Draft draft, Change.RegisterAgents change) {
        AgentRecords agents = draft.agents;
        if (agents == null) throw new MalformedException("agents are registered only from version 3 of the rules");
        AgentRegister before = agents.register();
        var owners = new HashMap<AgentKey, String>();
        for (Bank bank : draft.roster.banks()) AgentKey.ownOf(bank).forEach(key -> owners.put(key, bank.name()));
        // No gateway has seen any register before the cut-over's block has ended.
        boolean isUnseen = agents.cutOver().height() == draft.now.height();
        LocalDate noticed = AgentRegister.firstDayWithNotice(draft.now.timeMillis());
        for (AgentEntry entry : change.entries()) {
            AgentKey key = entry.key();
            if (entry.bank() != null) draft.roster.requireBank(entry.bank());
            if (owners.containsKey(key) || key.id().startsWith(AgentKey.NAMED))
                throw new MalformedException(key + " names a bank of the ledger, and never moves");
            boolean isMove = isUnseen ? !before.entriesOf(key).isEmpty() : before.needsNotice(key);
            if (isMove && entry.firstDay().isBefore(noticed))
                throw new MalformedException(key + " already has a bank, so it can move only from " + noticed + " on");
        }
        AgentRegister after = before.with(change.entries());
        after.requireRoomForAdmissions();
        draft.agents = agents.with(after);
    }

    /// Gives banks that are admitted or readmitted their own keys, with notice where another may have had them.
    static void admit(Draft draft, List<Bank> banks) {
        AgentRecords agents = draft.agents;
        if (agents == null) return;
        AgentRegister register = agents.register();
        LocalDate noticed = AgentRegister.firstDayWithNotice(draft.now.timeMillis());
        var entries = banks.stream()
                .flatMap(bank -> entriesFor(bank, register, noticed).stream())
                .toList();
        draft.agents = agents.with(register.with(entries));
    }

    private static List<AgentEntry> entriesFor(Bank bank, AgentRegister register, LocalDate noticed) {
        var entries = new ArrayList<AgentEntry>();
        for (AgentKey key : AgentKey.ownOf(bank)) {
            List<AgentEntry> earlier = register.entriesOf(key);
            if (!earlier.isEmpty()
                    && earlier.stream().allMatch(entry -> bank.name().equals(entry.bank()))) continue;
            entries.add(new AgentEntry(key, register.needsNotice(key) ? noticed : AgentEntry.EARLIEST, bank.name()));
            // A move that is entered for a later day is overruled too.
            for (AgentEntry entry : earlier) {
                if (entry.firstDay().isAfter(noticed)) entries.add(new AgentEntry(key, entry.firstDay(), bank.name()));
            }
        }
        return entries;
    }
}
