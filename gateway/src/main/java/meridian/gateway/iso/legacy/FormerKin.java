package meridian.gateway.iso.legacy;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import meridian.gateway.iso.Agent;
import meridian.gateway.iso.Identity;
import meridian.gateway.iso.Identity.AgentKind;
import meridian.gateway.iso.Ids;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Kin;
import meridian.gateway.iso.Kinship;
import meridian.gateway.iso.NameStem;
import meridian.gateway.iso.Naming;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.legacy.EarlierPayments.Origin;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.CutOver;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.SealNames;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Where an original may be that was paid with a short seal, which lacks most of the names of its [Kinship].
final class FormerKin {
    /// Each costs a look-up for every day that a copy may have.
    private static final int MOST_AGENTS_TRIED = 16;

    /// By it a sender says that this is none of the payments that an earlier release made between its accounts. No
    /// system on the way begins an `InstrId` so.
    private static final String NOT_A_COPY = "NOTACOPY";

    private static final List<String> BLANKS = List.of("", Identity.NOT_PROVIDED);

    private final Instruction sent;
    private final Identity identity;
    private final Payers payers;
    private final Naming own;
    private final Kinship present;
    private final List<String> days;
    private final List<Kin> all = new ArrayList<>();

    FormerKin(Instruction sent, Payers payers) {
        this.sent = sent;
        this.payers = payers;
        identity = sent.identity();
        own = Naming.of(identity);
        present = new Kinship(sent, payers);
        days = identity.daysOfCopies();
    }

    List<Kin> inIndex() {
        if (identity.isReturn())
            return List.of(new Kin(Ids.ofReturn(identity.endToEndId(), "", identity.messageId()), false));
        addLesserIds();
        if (mayBePaidBy(payers.view().fourth())) addTradedIds();
        if (own.hasTxId && identity.isStampedOnAnotherDay()) addIdsOfItsStamp();
        return all;
    }

    /// An original whose date was hidden or lost has its stamp's day in its id, and left no mark of that.
    private void addIdsOfItsStamp() {
        String day = identity.dayOfStamp();
        if (!mayBePaidBy(payers.view().fourth(), Identity.parsed(day)) || saysItIsNoCopy(identity)) return;
        NameStem stem = present.byTxId();
        for (String agent : stem.sameOrLess())
            all.add(new Kin(stem.withQualifierAndDay().apply(agent, day), false, Long.MIN_VALUE, true, true));
    }

    static boolean saysItIsNoCopy(Identity identity) {
        return identity.instructionId().startsWith(NOT_A_COPY);
    }

    /// Where [EarlierPayments] may have it.
    List<Kin> inFeed() {
        if (identity.isReturn() || !mayBePaidBy(payers.view().fourth())) return all;
        if (!own.hasUetr) {
            all.addAll(present.inIndex());
            NameStem byTxId = present.byTxId();
            addByOtherAgents((agent, day) -> SealNames.idOf(byTxId.name(agent, day), sent.amount()));
            addLookalike(Origin.UETR);
            addLookalike(Origin.UETR_AND_TX_ID);
        }
        addLookalike(Origin.PRESENT_ID);
        if (mayBePaidBy(payers.view().cutOver())) addLookalike(Origin.FORMER_ID);
        return all;
    }

    /// An original that had less than this copy is found by its id.
    private void addLesserIds() {
        if (own.hasTxId) {
            NameStem stem = present.byTxId();
            for (String agent : stem.sameOrLess()) {
                for (String day : days)
                    all.add(new Kin(stem.withQualifierAndDay().apply(agent, day), !own.hasUetr));
            }
        }
        // Tidy ids have no day, so for any other kind of name the time of payment stands in.
        long sinceMs = own == Naming.NEITHER ? Long.MIN_VALUE : earliestPaymentMs();
        for (String instructionId : present.byMessage().sameOrLess()) {
            if (own.hasTxId && payers.isUpgraded())
                addTidyIds(instructionId, identity.transactionId(), false, Long.MIN_VALUE);
            if (!present.isInACrowd()) addTidyIds(instructionId, "", own == Naming.NEITHER, sinceMs);
        }
    }

    /// An earlier release left only a hash of a text that this copy may have traded for another. So the texts are tried
    /// that are still known: the other identifiers of its agent, and its own as the `InstrId`.
    private void addTradedIds() {
        addByOtherAgents(present.byTxId().withQualifierAndDay());
        if (!own.hasTxId || !identity.instructionId().isEmpty() || present.isInACrowd()) return;
        Stream.of(identity.transactionId(), identity.endToEndId(), identity.messageId())
                .filter(text -> !text.isEmpty())
                .forEach(text -> addTidyIds(text, "", false, earliestPaymentMs()));
    }

    /// Those that it would have with this `InstrId` and `TxId`, however blanks are written.
    private void addTidyIds(String instructionId, String transactionId, boolean isSure, long sinceMs) {
        String messageId = identity.messageId();
        for (String second : spellingsOf(instructionId)) {
            for (String third : spellingsOf(identity.endToEndId())) {
                for (String fourth : spellingsOf(transactionId))
                    all.add(new Kin(Ids.derived(List.of(messageId, second, third, fourth), 1), isSure, sinceMs));
            }
        }
    }

    private static List<String> spellingsOf(String name) {
        return name.isEmpty() ? BLANKS : List.of(name);
    }

    private void addByOtherAgents(BiFunction<String, String, UUID> withAgentAndDay) {
        if (!own.hasTxId) return;
        Roster founders = payers.genesis().roster();
        AgentKind kind = identity.agentKind(founders);
        for (Agent agent : agentsOfItsPayer()) {
            var other = new Identity(null, "", 1, agent, agent, "", "", false);
            // A member id of the register may have been written as another id.
            if (other.agentKind(founders) == kind && kind != AgentKind.MEMBER_ID) continue;
            String name = other.agentNames(founders).getFirst();
            for (String day : days) all.add(new Kin(withAgentAndDay.apply(name, day), false, Long.MIN_VALUE, true));
        }
    }

    /// Every identifier that the register has for it, or none if those are too many.
    private List<Agent> agentsOfItsPayer() {
        int bank = payers.bankOf(identity);
        if (bank < 0) return List.of();
        String name = payers.roster().nameOfBank(bank);
        List<Agent> listed = payers.view().register().entries().stream()
                .filter(entry -> name.equals(entry.bank()))
                .map(AgentEntry::key)
                .map(key -> key.kind() == AgentKey.Kind.BIC ? new Agent(key.id(), "", "") : new Agent("", key.id(), ""))
                .distinct()
                .limit(MOST_AGENTS_TRIED + 1L)
                .toList();
        return listed.size() > MOST_AGENTS_TRIED ? List.of() : listed;
    }

    /// An earlier release left at most one name, so its payment between the same accounts may be this one.
    private void addLookalike(Origin kind) {
        AccountId from = sent.from();
        AccountId to = sent.to();
        if (from == null || saysItIsNoCopy(identity)) return;
        for (long number : to == null
                ? List.of(EarlierPayments.ANY_ACCOUNT)
                : List.of(to.number(), EarlierPayments.ACCEPTED_ACCOUNT)) {
            UUID id = EarlierPayments.keyOfLookalike(kind, from, sent.payeeBank(), number, sent.amount());
            all.add(new Kin(id, false, earliestPaymentMs()));
        }
    }

    /// Whether it or its original may have been paid by this switch, in any zone, or have been under way.
    private boolean mayBePaidBy(@Nullable CutOver cutOver) {
        return mayBePaidBy(cutOver, firstDay());
    }

    private static boolean mayBePaidBy(@Nullable CutOver cutOver, LocalDate day) {
        return cutOver == null
                || (!cutOver.isNone()
                        && !day.isAfter(
                                AgentRegister.dayOf(cutOver.timeMillis()).plusDays(1)));
    }

    /// The first day of an original. An earlier release left no mark of a missing date, so a dated copy may be of one
    /// that was stamped on the day before.
    private LocalDate firstDay() {
        LocalDate first = Identity.parsed(days.getLast());
        return days.size() == 1 && first.isAfter(AgentEntry.EARLIEST) ? first.minusDays(1) : first;
    }

    /// Nothing is paid before its date.
    private long earliestPaymentMs() {
        return identity.startOf(firstDay());
    }
}
