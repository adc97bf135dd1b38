package meridian.gateway.iso;

import static java.util.stream.Collectors.joining;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// The texts of a transaction that decide its id, its date and the bank that pays it. `docs/resends.md` has the rules,
/// and `model/identity.py` checks them. Equal [Content] gives the same id, date and agents.
///
/// @param identifiers its `MsgId`, `InstrId`, `EndToEndId` and `TxId`, a line for each, in form NFKC. Empty if its
///     UETR is all that is known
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

    /// Those of the [#agentNames] that name nothing.
    static final List<String> BLANK_AGENTS = List.of("", "member:" + NOT_PROVIDED);

    /// From the eve of a long weekend to the next business day.
    static final int DAYS_OF_A_DUPLICATE = 5;

    /// No system on the way begins an `InstrId` so.
    private static final String NOT_A_COPY = "NOTACOPY";

    private static final int QUALIFIERS_SOUGHT = 7;
    private static final int PLACE_OF_A_RETURN = -1;

    /// Of an agent's identifiers, the best first. Seals hold these positions, so they never change.
    enum AgentKind {
        HEAD_OFFICE,
        BRANCH,
        MEMBER_ID,
        OTHER_ID,
        BANK_NAME
    }

    /// A return's id stands as its UETR, its payment as its `EndToEndId`, and its `RtrId` as its `TxId`.
    static Identity ofReturn(UUID id, @Nullable UUID payment, String returnId, String messageId, Agent bank) {
        String name = nameIn(returnId).isEmpty() ? "" : payment + " " + nameIn(returnId);
        String identifiers =
                payment == null ? "" : String.join("\n", Content.normalised(messageId), "", payment.toString(), name);
        return new Identity(id, identifiers, PLACE_OF_A_RETURN, bank, bank, "", "", false);
    }

    boolean isReturn() {
        return place == PLACE_OF_A_RETURN;
    }

    public boolean hasUetr() {
        return uetr != null;
    }

    /// Whether it has a name that stays the same in any message.
    public boolean isNamed() {
        return hasUetr() || !transactionId().isEmpty();
    }

    /// The day by which its payer is found. With a UETR `CreDtTm` is no content, so it cannot count.
    LocalDate day() {
        return parsed(dayText());
    }

    static LocalDate parsed(String day) {
        try {
            return day.isEmpty() ? AgentEntry.EARLIEST : LocalDate.parse(day);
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

    /// The tidy ids that it would have with this `InstrId` and `TxId`, however blanks are written.
    List<UUID> tidyIdsWith(String instructionId, String transactionId) {
        String messageId = messageId();
        var ids = new ArrayList<UUID>();
        for (String second : spellingsOf(instructionId)) {
            for (String third : spellingsOf(endToEndId())) {
                for (String fourth : spellingsOf(transactionId))
                    ids.add(Ids.derived(String.join("\n", messageId, second, third, fourth), 1));
            }
        }
        return ids;
    }

    private static List<String> spellingsOf(String name) {
        return name.isEmpty() ? List.of("", NOT_PROVIDED) : List.of(name);
    }

    /// The day in its names other than a UETR.
    String dayOfNames() {
        return MessageReader.dayOf(Content.normalised(date.isEmpty() ? created : date));
    }

    /// The days that its original may have had, its own first and the earliest last. A stamp's day depends on the zone
    /// of who stamped it, and a duplicate may have been dated anew.
    List<String> daysOfCopies() {
        var days = new ArrayList<>(List.of(dayOfNames()));
        if (!date.isEmpty() && !isFlagged) return days;
        LocalDate own = parsed(dayOfNames());
        if (!own.isAfter(AgentEntry.EARLIEST)) return days;
        if (date.isEmpty()) days.add(own.plusDays(1).toString());
        for (int back = 1; back <= (isFlagged ? DAYS_OF_A_DUPLICATE : 1); back++)
            days.add(own.minusDays(back).toString());
        return days;
    }

    /// About how many ids [Kinship] looks under, without the cost of making them.
    public int kinToExpect() {
        int namings = hasUetr() ? 2 : 4;
        return namings * (QUALIFIERS_SOUGHT * daysOfCopies().size() + DAYS_OF_A_DUPLICATE);
    }

    /// Whether its sender says that it is none of the payments that an earlier release made between its accounts.
    boolean deniesBeingACopy() {
        return instructionId().startsWith(NOT_A_COPY);
    }

    /// The first day of an original that an earlier release paid. That left no mark of a missing date, so a dated copy
    /// may be of one that was stamped on the day before.
    private LocalDate firstDay() {
        List<String> days = daysOfCopies();
        LocalDate first = parsed(days.getLast());
        return days.size() == 1 && first.isAfter(AgentEntry.EARLIEST) ? first.minusDays(1) : first;
    }

    /// When that day began for its sender. Nothing is paid before its date.
    long earliestPaymentMs() {
        String offset = date.substring(MessageReader.dayOf(date).length());
        return Period.of(firstDay() + offset, created, "", List.of()).fromMs();
    }

    /// Whether it or its original may have been paid by this time, in any zone, or have been under way.
    boolean mayBePaidBy(long timeMs) {
        return !firstDay().isAfter(AgentRegister.dayOf(timeMs).plusDays(1));
    }

    /// Whether a transfer under this id may be of this transaction, by the rules of any release.
    public boolean mayHave(UUID id) {
        return uetr != null ? uetr.equals(id) : Ids.mayBeDerived(id);
    }

    private String dayText() {
        return date.isEmpty() && uetr != null ? "" : dayOfNames();
    }

    String messageId() {
        return Content.evenlySpaced(line(0));
    }

    String instructionId() {
        return nameIn(line(1));
    }

    String endToEndId() {
        return nameIn(line(2));
    }

    String transactionId() {
        return nameIn(identifiers.substring(identifiers.lastIndexOf('\n') + 1));
    }

    private String line(int number) {
        return identifiers.split("\n", -1)[number];
    }

    /// Empty if the text only fills the place of a name.
    static String nameIn(String text) {
        String written = Content.normalised(text);
        return written.equals(NOT_PROVIDED) ? "" : written;
    }

    /// That of the best identifier of the debtor's agent, or null if it has none.
    @Nullable
    AgentKind agentKind(Roster founders) {
        String bic = debtorAgent.bic();
        if (!bic.isEmpty()) return bic.equals(Identifiers.headOffice(bic)) ? AgentKind.HEAD_OFFICE : AgentKind.BRANCH;
        Predicate<String> isItsOwn = id -> !nameIn(id).isEmpty() && new Agent("", id, "").bankFixedBy(founders) == null;
        if (isItsOwn.test(debtorAgent.memberId())) return AgentKind.MEMBER_ID;
        if (isItsOwn.test(debtorAgent.otherId())) return AgentKind.OTHER_ID;
        return debtorAgent.isEmpty() ? null : AgentKind.BANK_NAME;
    }

    /// One for each identifier of the debtor's agent, the BIC first. A founder has one name however it is spelled. The
    /// clearing system is left out, since a copy may add it, and an id counts only within its bank.
    List<String> agentNames(Roster founders) {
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
