package meridian.protocol.act;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRegister;

/// Turns a table of agents into the changes that a consortium must approve.
public final class AgentPlan {
    private AgentPlan() {}

    /// The entries after which every wanted key goes to its bank, or to none, from `moveDay` on. A key that the
    /// register does not speak for yet is entered from the earliest date.
    ///
    /// @param isWithSwitch whether they are meant for the cut-over's own block, where a branch needs no notice
    public static List<AgentEntry> entries(
            AgentRegister register, Map<AgentKey, Optional<String>> wanted, LocalDate moveDay, boolean isWithSwitch) {
        var entries = new ArrayList<AgentEntry>();
        // Head offices first, since a branch that goes with its head office needs no entry.
        for (boolean isBranch : List.of(false, true)) {
            AgentRegister planned = register.with(entries);
            wanted.forEach((key, choice) -> {
                if ((key.headOffice() != null) != isBranch) return;
                String bank = choice.orElse(null);
                boolean isMove = isWithSwitch ? !register.entriesOf(key).isEmpty() : register.needsNotice(key);
                LocalDate from = isMove ? moveDay : AgentEntry.EARLIEST;
                for (LocalDate day : daysOfChange(planned, key, from)) {
                    if (!Objects.equals(planned.bankOn(key, day), bank)) entries.add(new AgentEntry(key, day, bank));
                }
            });
        }
        return entries;
    }

    /// `from`, and each later day on which a move that is already entered would take the key elsewhere.
    private static List<LocalDate> daysOfChange(AgentRegister register, AgentKey key, LocalDate from) {
        var entries = new ArrayList<>(register.entriesOf(key));
        AgentKey headOffice = key.headOffice();
        if (headOffice != null) entries.addAll(register.entriesOf(headOffice));
        var days = new ArrayList<>(List.of(from));
        entries.stream()
                .map(AgentEntry::firstDay)
                .filter(from::isBefore)
                .distinct()
                .sorted()
                .forEach(days::add);
        return days;
    }

    /// The entries in as few changes as fit in acts. A head office's entry would make a later one of its branches a
    /// move, so an office stays in one change where it fits, and otherwise its branches come first.
    public static List<Change.RegisterAgents> inParts(List<AgentEntry> entries) {
        var offices = new LinkedHashMap<AgentKey, List<AgentEntry>>();
        for (AgentEntry entry : entries) {
            AgentKey office = Objects.requireNonNullElse(entry.key().headOffice(), entry.key());
            offices.computeIfAbsent(office, _ -> new ArrayList<>()).add(entry);
        }
        var parts = new ArrayList<Change.RegisterAgents>();
        var part = new ArrayList<AgentEntry>();
        int room = Change.RegisterAgents.MAX_BYTES;
        for (List<AgentEntry> office : offices.values()) {
            office.sort(Comparator.comparing(entry -> entry.key().headOffice() == null));
            for (int i = 0; i < office.size(); i++) {
                int needed = Change.RegisterAgents.bytesOf(i == 0 ? office : office.subList(i, i + 1));
                if (needed > room && !part.isEmpty()) {
                    parts.add(new Change.RegisterAgents(part));
                    part = new ArrayList<>();
                    room = Change.RegisterAgents.MAX_BYTES;
                }
                part.add(office.get(i));
                room -= office.get(i).encoded().length;
            }
        }
        if (!part.isEmpty()) parts.add(new Change.RegisterAgents(part));
        return parts;
    }
}
