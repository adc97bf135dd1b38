package meridian.gateway.iso;

import static java.util.stream.Collectors.joining;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// The texts of a transaction that decide its id, its date and the bank that pays it. `docs/resends.md` has the rules,
/// and `model/identity.py` checks them. Equal [Content] gives the same id, date and agents.
///
/// @param identifiers unless it has a UETR and no `TxId`, its `MsgId`, `InstrId`, `EndToEndId` and `TxId`, a line
///     for each, in form NFKC
/// @param place with no UETR, among its message's transactions that have these very identifiers, from 1
/// @param date `IntrBkSttlmDt`, or empty
/// @param created `CreDtTm`, or empty
/// @param isFlagged whether its business header calls it a duplicate, or a possible one
public record Identity(
        @Nullable UUID uetr,
        String identifiers,
        int place,
        Agent debtorAgent,
        Agent payerAgent,
        String date,
        String created,
        boolean isFlagged) {
    private static final String NOT_PROVIDED = "NOTPROVIDED";

    /// From the eve of a long weekend to the next business day.
    private static final int DAYS_OF_A_DUPLICATE = 5;

    public boolean hasUetr() {
        return uetr != null;
    }

    /// Whether it has a name that stays the same in any message.
    public boolean isNamed() {
        return hasUetr() || !transactionId().isEmpty();
    }

    /// The day by which its payer is found. With a UETR `CreDtTm` is no content, so it cannot count.
    LocalDate day() {
        try {
            return dayText().isEmpty() ? AgentEntry.EARLIEST : LocalDate.parse(dayText());
        } catch (DateTimeException _) {
            return AgentEntry.EARLIEST;
        }
    }

    /// Under version 3 of the rules.
    public UUID id(Roster founders) {
        if (uetr != null || !isNamed()) return tidyId();
        return Ids.ofTransaction(agentNames(founders).getFirst(), transactionId(), dayText());
    }

    /// The id of its rejection if a cover moves its money, since that has the same UETR. Null with no UETR.
    public @Nullable UUID announcementId() {
        return uetr == null ? null : Ids.ofAnnouncement(uetr);
    }

    /// What releases up to 3.0.0 gave it.
    UUID formerId() {
        return uetr != null ? uetr : Ids.derived(identifiers, place);
    }

    /// What they gave its first twin, had that no surplus spaces.
    UUID tidyId() {
        if (uetr != null) return uetr;
        return Ids.derived(
                Stream.of(identifiers.split("\n", -1)).map(Content::normalised).collect(joining("\n")), 1);
    }

    /// The other ids that its `TxId` may have had in an earlier copy: one with no UETR, with fewer identifiers of its
    /// agent, or of another day. Another transaction may have them too.
    List<UUID> kindredIds(Roster founders) {
        String transactionId = transactionId();
        if (transactionId.isEmpty()) return List.of();
        List<String> names = agentNames(founders);
        var ids = new ArrayList<UUID>();
        for (String day : withoutUetr().daysOfCopies()) {
            for (String name : names) ids.add(Ids.ofTransaction(name, transactionId, day));
        }
        return hasUetr() ? ids : ids.subList(1, ids.size());
    }

    /// The id by which a message quotes it that leaves its UETR out. Null unless it has both that and a `TxId`.
    @Nullable
    UUID alias(Roster founders) {
        return uetr == null || transactionId().isEmpty() ? null : withoutUetr().id(founders);
    }

    /// As it was before a system on its way gave it one.
    Identity withoutUetr() {
        return new Identity(null, identifiers, 1, debtorAgent, payerAgent, date, created, isFlagged);
    }

    /// Its own first. A stamp's day depends on the zone of who stamped it, and a duplicate may have been dated anew.
    private List<String> daysOfCopies() {
        var days = new ArrayList<>(List.of(dayText()));
        if (!date.isEmpty() && !isFlagged) return days;
        LocalDate own = day();
        if (!own.isAfter(AgentEntry.EARLIEST)) return days;
        if (date.isEmpty()) days.add(own.plusDays(1).toString());
        for (int back = 1; back <= (isFlagged ? DAYS_OF_A_DUPLICATE : 1); back++)
            days.add(own.minusDays(back).toString());
        return days;
    }

    /// Whether a transfer under this id may be of this transaction, by the rules of any release.
    public boolean mayHave(UUID id) {
        return uetr != null ? uetr.equals(id) : Ids.mayBeDerived(id);
    }

    private String dayText() {
        return MessageReader.dayOf(Content.normalised(date.isEmpty() && uetr == null ? created : date));
    }

    private String transactionId() {
        return nameIn(identifiers.substring(identifiers.lastIndexOf('\n') + 1));
    }

    /// Empty if the text only fills the place of a name.
    static String nameIn(String text) {
        String written = Content.normalised(text);
        return written.equals(NOT_PROVIDED) ? "" : written;
    }

    /// One for each identifier of the debtor's agent, the BIC first. A founder has one name however it is spelled. The
    /// clearing system is left out, since a copy may add it, and an id counts only within its bank.
    private List<String> agentNames(Roster founders) {
        var names = new ArrayList<String>();
        var banks = new ArrayList<String>();
        if (!debtorAgent.bic().isEmpty()) {
            String founder = new Agent(debtorAgent.bic(), "", "").bankFixedBy(founders);
            names.add(founder == null ? "bic:" + debtorAgent.bic() : AgentKey.NAMED + founder);
        }
        for (Agent.Member member : debtorAgent.members()) {
            String bank = new Agent("", member.id(), "").bankFixedBy(founders);
            if (bank == null) names.add("member:" + member.id());
            else banks.add(AgentKey.NAMED + bank);
        }
        names.addAll(banks);
        return names.isEmpty() ? List.of("") : names.stream().distinct().toList();
    }
}
