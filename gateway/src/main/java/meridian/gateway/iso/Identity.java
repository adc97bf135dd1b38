package meridian.gateway.iso;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// The texts of a transaction that decide its id, its date and the bank that pays it. `docs/resends.md` has the rules,
/// and `model/identity.py` checks them. Equal [Content] gives the same id, date and agents.
///
/// @param identifiers its `MsgId`, `InstrId`, `EndToEndId` and `TxId`, a line for each, in form NFKC. Empty if its
///     UETR is all that is known
/// @param place with no UETR, among its message's transactions that have these very identifiers, from 1
/// @param date `IntrBkSttlmDt`, or empty
/// @param hiddenDate its header's, if its own element is there and blank; else empty. No release has made an id of it
/// @param created `CreDtTm`, or empty
/// @param isFlagged whether its business header calls it a duplicate, or a possible one
public record Identity(
        @Nullable UUID uetr,
        String identifiers,
        int place,
        Agent debtorAgent,
        Agent payerAgent,
        String date,
        String hiddenDate,
        String created,
        boolean isFlagged) {
    public static final String NOT_PROVIDED = "NOTPROVIDED";

    /// Those of the [#agentNames] that name nothing.
    static final List<String> BLANK_AGENTS = List.of("", "member:" + NOT_PROVIDED);

    /// From the eve of a long weekend to the next business day.
    public static final int DAYS_OF_A_DUPLICATE = 5;

    private static final int QUALIFIERS_SOUGHT = 7;
    private static final int PLACE_OF_A_RETURN = -1;

    /// With no hidden date.
    public Identity(
            @Nullable UUID uetr,
            String identifiers,
            int place,
            Agent debtorAgent,
            Agent payerAgent,
            String date,
            String created,
            boolean isFlagged) {
        this(uetr, identifiers, place, debtorAgent, payerAgent, date, "", created, isFlagged);
    }

    /// Of an agent's identifiers, the best first. Seals hold these positions, so they never change.
    public enum AgentKind {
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

    public boolean isReturn() {
        return place == PLACE_OF_A_RETURN;
    }

    public boolean hasUetr() {
        return uetr != null;
    }

    /// Whether it has a name that stays the same in any message.
    public boolean isNamed() {
        return hasUetr() || !transactionId().isEmpty();
    }

    /// Whether a copy that has lost its UETR finds it only by its `MsgId`, which a resend may change.
    public boolean isBridgedByItsMessage() {
        return !identifiers.isEmpty() && Naming.of(this) == Naming.UETR;
    }

    /// The day by which its payer is found. With a UETR `CreDtTm` is no content, so it cannot count.
    public LocalDate day() {
        return parsed(dayText());
    }

    public static LocalDate parsed(String day) {
        try {
            if (day.isEmpty()) return AgentEntry.EARLIEST;
            return isPlainDay(day)
                    ? LocalDate.of(
                            Integer.parseInt(day, 0, 4, 10),
                            Integer.parseInt(day, 5, 7, 10),
                            Integer.parseInt(day, 8, 10, 10))
                    : LocalDate.parse(day);
        } catch (DateTimeException _) {
            return AgentEntry.EARLIEST;
        }
    }

    /// Whether it has the form `2027-01-05`. The JDK's parser takes as long for that as several hashes.
    private static boolean isPlainDay(String text) {
        if (text.length() != 10) return false;
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            boolean fits = (i == 4 || i == 7) ? c == '-' : (c >= '0' && c <= '9');
            if (!fits) return false;
        }
        return true;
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
    public UUID formerId() {
        return uetr != null ? uetr : Ids.derived(List.of(identifiers.split("\n", -1)), place);
    }

    /// What they gave its first twin, had that no surplus spaces.
    public UUID tidyId() {
        if (uetr != null) return uetr;
        String[] lines = identifiers.split("\n", -1);
        Arrays.setAll(lines, i -> Content.normalised(lines[i]));
        return Ids.derived(Arrays.asList(lines), 1);
    }

    /// Its settlement date, wherever it stands, or empty.
    String statedDate() {
        return hiddenDate.isEmpty() ? Content.normalised(date) : hiddenDate;
    }

    public boolean isDated() {
        return !statedDate().isEmpty();
    }

    public String dayOfStamp() {
        return MessageReader.dayOf(Content.normalised(created));
    }

    /// The day in its names other than a UETR.
    String dayOfNames() {
        return isDated() ? MessageReader.dayOf(statedDate()) : dayOfStamp();
    }

    /// Whether a copy that has lost its date has its names on another day.
    public boolean isStampedOnAnotherDay() {
        return isDated() && !dayOfStamp().isEmpty() && !dayOfStamp().equals(dayOfNames());
    }

    /// Whether a `TxId` is its best name, and no day says which use of that it is.
    boolean lacksTheDayOfItsTxId() {
        return !hasUetr() && isNamed() && dayOfNames().isEmpty();
    }

    /// The days that its original may have had, its own first and the earliest last. A stamp's day depends on the zone
    /// of who stamped it, and a duplicate may have been dated anew.
    public List<String> daysOfCopies() {
        var days = new ArrayList<>(List.of(dayOfNames()));
        if (isDated() && !isFlagged) return days;
        LocalDate own = parsed(dayOfNames());
        if (!own.isAfter(AgentEntry.EARLIEST)) return days;
        if (!isDated()) days.add(own.plusDays(1).toString());
        for (int back = 1; back <= (isFlagged ? DAYS_OF_A_DUPLICATE : 1); back++)
            days.add(own.minusDays(back).toString());
        return days;
    }

    /// About how many ids [Kinship] looks under, without the cost of making them.
    public int kinToExpect() {
        return kinOfADay() * daysOfCopies().size() + namingsSought() * DAYS_OF_A_DUPLICATE;
    }

    /// Likewise for each further day.
    public int kinOfADay() {
        return namingsSought() * QUALIFIERS_SOUGHT;
    }

    private int namingsSought() {
        return hasUetr() ? 2 : 4;
    }

    /// When a day began for its sender.
    public long startOf(LocalDate day) {
        String offset = date.substring(MessageReader.dayOf(date).length());
        return Period.of(day + offset, created, "", List.of()).fromMs();
    }

    /// Whether a transfer under this id may be of this transaction, by the rules of any release.
    public boolean mayHave(UUID id) {
        return uetr != null ? uetr.equals(id) : Ids.mayBeDerived(id);
    }

    private String dayText() {
        if (!date.isEmpty()) return MessageReader.dayOf(Content.normalised(date));
        return uetr == null ? dayOfStamp() : "";
    }

    public String messageId() {
        return Content.evenlySpaced(line(0));
    }

    public String instructionId() {
        return nameIn(line(1));
    }

    public String endToEndId() {
        return nameIn(line(2));
    }

    public String transactionId() {
        return nameIn(identifiers.substring(identifiers.lastIndexOf('\n') + 1));
    }

    private String line(int number) {
        int start = 0;
        for (int i = 0; i < number; i++) start = identifiers.indexOf('\n', start) + 1;
        return identifiers.substring(start, identifiers.indexOf('\n', start));
    }

    /// Empty if the text only fills the place of a name.
    static String nameIn(String text) {
        String written = Content.normalised(text);
        return written.equals(NOT_PROVIDED) ? "" : written;
    }

    /// That of the best identifier of the debtor's agent, or null if it has none.
    public @Nullable AgentKind agentKind(Roster founders) {
        String bic = debtorAgent.bic();
        if (!bic.isEmpty()) return bic.equals(Identifiers.headOffice(bic)) ? AgentKind.HEAD_OFFICE : AgentKind.BRANCH;
        Predicate<String> isItsOwn = id -> !nameIn(id).isEmpty() && Agent.bankWithId(id, founders) == null;
        if (isItsOwn.test(debtorAgent.memberId())) return AgentKind.MEMBER_ID;
        if (isItsOwn.test(debtorAgent.otherId())) return AgentKind.OTHER_ID;
        return debtorAgent.isEmpty() ? null : AgentKind.BANK_NAME;
    }

    /// One for each identifier of the debtor's agent, the BIC first. A founder has one name however it is spelled. The
    /// clearing system is left out, since a copy may add it, and an id counts only within its bank.
    public List<String> agentNames(Roster founders) {
        var names = new ArrayList<String>();
        var banks = new ArrayList<String>();
        if (!debtorAgent.bic().isEmpty()) {
            String founder = Agent.founderWithBic(debtorAgent.bic(), founders);
            names.add(founder == null ? "bic:" + debtorAgent.bic() : AgentKey.NAMED + founder);
        }
        for (Agent.Member member : debtorAgent.members()) {
            String bank = Agent.bankWithId(member.id(), founders);
            if (bank == null) names.add("member:" + member.id());
            else banks.add(AgentKey.NAMED + bank);
        }
        names.addAll(banks);
        if (names.isEmpty()) return List.of("");
        return names.size() == 1 ? names : List.copyOf(new LinkedHashSet<>(names));
    }
}
