package meridian.gateway.iso;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import meridian.gateway.iso.Identity.AgentKind;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.SealNames;
import org.jspecify.annotations.Nullable;

/// The rule for copies: **two transactions of one amount are one payment if they agree in the best name that both
/// have.** The best is the UETR. Next is the `TxId` with its day and the debtor's agent, and last the `MsgId` with its
/// day, the `EndToEndId` and the `InstrId`. An agent or an `InstrId` that either lacks is no disagreement. Nor are
/// two agents of one debtor's account whose best identifiers are of different kinds.
///
/// Only a transaction's own best name gives its id. So its transfer's seal carries the others, the bank's index of ids
/// takes them from there, and a copy looks under every name that its original may have left.
public final class Kinship {
    /// In place of a qualifier, where the day is loose. A copy with an exact day looks for these on nearby ones.
    private static final String UNDATED = "\n\nundated";

    private static final String FLAGGED = "\n\nflagged";

    /// On the day of a dated transaction's stamp, where only a copy that has lost its date looks.
    private static final String STAMPED = "\n\nstamped";

    /// Likewise for the one of the [Crowds] that has a message's name.
    private static final String CROWD = "\n\ncrowd";

    private static final List<Naming> NAMINGS = List.of(Naming.values());
    private static final List<AgentKind> AGENT_KINDS = List.of(AgentKind.values());
    private static final List<String> NO_INSTRUCTION_ID = List.of("");

    /// A name to look under, which is hashed once for all namings.
    ///
    /// @param isExact whether the same naming under it is the same payment
    private record Sought(long name, boolean isExact) {}

    /// What an original with a loose day has left in place of a qualifier.
    private record Mark(String word, String day) {}

    private final Instruction sent;
    private final Identity identity;
    private final Payers payers;
    private final Naming own;
    private final String day;
    private final boolean isDated;
    private final boolean isStampedOnAnotherDay;

    /// Null unless it has a `TxId` too.
    private final @Nullable AgentKind agentKind;

    // Each is worked out when it is first needed, so one of these serves one thread.
    private @Nullable NameStem ofTxId;
    private @Nullable NameStem ofMessage;

    public Kinship(Instruction sent, Payers payers) {
        this.sent = sent;
        this.payers = payers;
        identity = sent.identity();
        own = Naming.of(identity);
        day = identity.dayOfNames();
        isDated = identity.isDated();
        isStampedOnAnotherDay = identity.isStampedOnAnotherDay();
        agentKind = own.hasTxId ? identity.agentKind(payers.genesis().roster()) : null;
    }

    public NamesLeft namesLeft() {
        return new NamesLeft(sent, left(), own == Naming.BOTH, claimOfItsCrowd().orElse(null));
    }

    /// Goes with the transfers of a crowd, and takes their message's name for that crowd alone.
    Optional<Operation> claimOfItsCrowd() {
        return isInACrowd()
                ? Optional.of(Stored.pointer(
                        idOf(byMessage().name(CROWD, day)), idOf(sent.twins().crowd())))
                : Optional.empty();
    }

    /// Whether a pointer to this id leads to its neighbours, and so to no original.
    boolean isItsCrowd(UUID target) {
        return isInACrowd() && target.equals(idOf(sent.twins().crowd()));
    }

    public boolean isInACrowd() {
        return sent.twins().crowd() != Crowds.NONE && !identity.identifiers().isEmpty();
    }

    /// Where the bank's index of ids may have it, if it was paid under version 4 of the rules or a later one.
    public List<Kin> inIndex() {
        var all = new ArrayList<Kin>();
        if (!identity.identifiers().isEmpty()) addByName(all, identity.daysOfCopies(), marksSought());
        if (own == Naming.TX_ID && !day.isEmpty()) all.add(withNoDay());
        for (UUID id : sent.variants().idsInOtherZones()) all.add(new Kin(id, false));
        return all;
    }

    /// Where that index may have it under another UETR. Some systems draw one for each attempt, so if either of the two
    /// is flagged, their `TxId` counts for more. That is used again on later days, so only its own day is tried.
    public List<Kin> underOtherUetrs() {
        if (own != Naming.BOTH || day.isEmpty()) return List.of();
        NameStem stem = byTxId();
        var all = new ArrayList<Kin>(1);
        for (String each : identity.isFlagged() ? stem.sought() : List.of(FLAGGED))
            all.add(new Kin(idOf(ownName(stem, each)), false));
        return all;
    }

    /// Whether this operation has taken the one name that a text with a UETR and no `TxId` has beside its id. Its
    /// `MsgId` is no content, so that can differ in a resend. What has no names at all is judged by [Finality].
    boolean lacksItsMessageNameIn(Operation ended) {
        if (!identity.isBridgedByItsMessage()) return false;
        long name = left().getFirst();
        return switch (ended) {
            case Operation.Transfer declined ->
                declined.reference().isLongSeal() && !Seal.carries(declined.reference(), name);
            case Operation.Cancel cancel ->
                SealNames.areTakenBy(cancel.reference())
                        && !Seal.carries(cancel.reference(), namesLeft().ended().getFirst());
            default -> false;
        };
    }

    /// Where that index may have an original that had one of these dates.
    public List<Kin> datedOn(List<String> days) {
        var all = new ArrayList<Kin>();
        addByName(all, days, List.of());
        return all;
    }

    /// Releases up to 5.0.0 paid a `TxId` that had neither a date nor a stamp. A copy may have been given either, in
    /// any zone.
    private Kin withNoDay() {
        NameStem stem = byTxId();
        long sinceMs = TimeUnit.DAYS.toMillis(Identity.parsed(day).toEpochDay() - 1);
        return new Kin(stem.withQualifierAndDay().apply(stem.given().getFirst(), ""), false, sinceMs);
    }

    public NameStem byTxId() {
        if (ofTxId == null)
            ofTxId = new NameStem(
                    Ids.ofTransaction(identity.transactionId()),
                    identity.agentNames(payers.genesis().roster()),
                    Identity.BLANK_AGENTS);
        return ofTxId;
    }

    public NameStem byMessage() {
        if (ofMessage == null)
            ofMessage = new NameStem(
                    Ids.ofMessageName(identity.messageId(), identity.endToEndId()),
                    List.of(identity.instructionId()),
                    NO_INSTRUCTION_ID);
        return ofMessage;
    }

    private UUID idOf(long name) {
        return SealNames.idOf(name, sent.amount());
    }

    private List<Long> left() {
        var all = new ArrayList<Long>();
        if (identity.identifiers().isEmpty()) return all;
        NameStem byTxId = own.hasTxId ? byTxId() : null;
        NameStem byMessage = byMessage();
        if (byTxId != null) {
            for (String agent : byTxId.left()) all.add(ownName(byTxId, agent));
            for (String debtor : debtorAtAgents(true)) all.add(ownName(byTxId, debtor));
        }
        if (isInACrowd()) all.add(sent.twins().crowd());
        else for (String instructionId : byMessage.left()) all.add(ownName(byMessage, instructionId));
        addLooseDay(all, byTxId);
        addLooseDay(all, byMessage);
        return all;
    }

    private void addLooseDay(List<Long> all, @Nullable NameStem stem) {
        if (stem == null || day.isEmpty()) return;
        if (identity.isFlagged()) all.add(ownName(stem, FLAGGED));
        if (!isDated) all.add(ownName(stem, UNDATED));
        if (!isStampedOnAnotherDay) return;
        // A gateway of 5.0.0 takes a hidden date for none, and knows no such mark. It does look for a blank.
        String mark = identity.hiddenDate().isEmpty() ? STAMPED : stem.blanks().getFirst();
        all.add(stem.name(mark, identity.dayOfStamp()) + own.ordinal());
    }

    private long ownName(NameStem stem, String qualifier) {
        return stem.name(qualifier, day) + own.ordinal();
    }

    @SuppressWarnings("NonApiType") // It makes room at once.
    private void addByName(ArrayList<Kin> all, List<String> days, List<Mark> marks) {
        NameStem byMessage = byMessage();
        List<Sought> underMessage = sought(byMessage, List.of(), days, marks);
        List<Sought> underTxId = own.hasTxId ? sought(byTxId(), debtorAtAgents(false), days, marks) : underMessage;
        all.ensureCapacity(NAMINGS.size() / (own.hasUetr ? 2 : 1) * underTxId.size() + days.size() + 1);
        for (Naming other : NAMINGS) {
            if (own.hasUetr && other.hasUetr) continue;
            for (Sought each : other.hasTxId ? underTxId : underMessage)
                all.add(new Kin(idOf(each.name + other.ordinal()), each.isExact && other == own));
        }
        if (identity.isReturn()) return;
        for (String each : days) all.add(new Kin(idOf(byMessage.name(CROWD, each)), false));
    }

    private static List<Sought> sought(NameStem stem, List<String> debtors, List<String> days, List<Mark> marks) {
        List<String> qualifiers = stem.sought();
        var all = new ArrayList<Sought>(days.size() * (qualifiers.size() + debtors.size()) + marks.size());
        for (String each : days) {
            for (String qualifier : qualifiers) all.add(new Sought(stem.name(qualifier, each), true));
            for (String debtor : debtors) all.add(new Sought(stem.name(debtor, each), false));
        }
        for (Mark mark : marks) all.add(new Sought(stem.name(mark.word, mark.day), false));
        return all;
    }

    private List<Mark> marksSought() {
        var all = new ArrayList<Mark>();
        LocalDate date = Identity.parsed(day);
        if (!date.isAfter(AgentEntry.EARLIEST)) return all;
        LocalDate last = payers.view().lastDay();
        if (isDated) {
            addUnlessAfter(all, UNDATED, date.minusDays(1), last);
            addUnlessAfter(all, UNDATED, date.plusDays(1), last);
            if (isStampedOnAnotherDay) addAroundStamp(all, UNDATED, date);
        } else {
            addAroundStamp(all, STAMPED, LocalDate.MIN);
        }
        for (int later = 1; later <= Identity.DAYS_OF_A_DUPLICATE; later++)
            addUnlessAfter(all, FLAGGED, date.plusDays(later), last);
        return all;
    }

    /// @param covered that day and those beside it are left out
    private void addAroundStamp(List<Mark> all, String mark, LocalDate covered) {
        LocalDate stamp = Identity.parsed(identity.dayOfStamp());
        for (int offset = -1; offset <= 1 && stamp.isAfter(AgentEntry.EARLIEST); offset++) {
            if (Math.abs(stamp.toEpochDay() + offset - covered.toEpochDay()) > 1)
                all.add(new Mark(mark, stamp.plusDays(offset).toString()));
        }
    }

    private static void addUnlessAfter(List<Mark> all, String mark, LocalDate on, LocalDate last) {
        if (!on.isAfter(last)) all.add(new Mark(mark, on.toString()));
    }

    /// In place of its agent: its debtor's account, at an agent that is given by its own kind of identifier or by each
    /// other kind.
    private List<String> debtorAtAgents(boolean ofItsKind) {
        AccountId from = sent.from();
        if (from == null || agentKind == null || identity.isReturn()) return List.of();
        var all = new ArrayList<String>(AGENT_KINDS.size());
        for (AgentKind kind : AGENT_KINDS) {
            if ((kind == agentKind) == ofItsKind) all.add("\n\n" + kind.ordinal() + " " + from.number());
        }
        return all;
    }
}
