package meridian.gateway.iso;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.gateway.iso.EarlierPayments.Origin;
import meridian.gateway.iso.Identity.AgentKind;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.CutOver;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.SealNames;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// The rule for copies: **two transactions of one amount are one payment if they agree in the best name that both
/// have.** The best is the UETR. Next is the `TxId` with its day and the debtor's agent, and last the `MsgId` with its
/// day, the `EndToEndId` and the `InstrId`. An agent or an `InstrId` that either lacks is no disagreement. Nor are
/// two agents of one debtor's account whose best identifiers are of different kinds.
///
/// Only a transaction's own best name gives its id. So its transfer's seal carries the others, the bank's index of ids
/// takes them from there, and a copy looks under every name that its original may have left.
final class Kinship {
    /// Before a qualifier that a transaction has beside a better one, so that only a copy which has lost that finds it.
    /// No text begins like it.
    private static final String LESSER = "\n";

    /// In place of a qualifier, where the day is loose. A copy with an exact day looks for these on nearby ones.
    private static final String UNDATED = "\n\nundated";

    private static final String FLAGGED = "\n\nflagged";

    /// Likewise for the one of the [Crowds] that has a message's name.
    private static final String CROWD = "\n\ncrowd";

    /// Each costs a look-up for every day that a copy may have.
    private static final int MOST_AGENTS_TRIED = 16;

    /// An id under which the bank may have paid this payment.
    ///
    /// @param isSure whether what has paid there is this payment beyond doubt, since both have the same best name
    /// @param sinceMs what was paid earlier is another payment
    /// @param needsItsDebtor whether what another account has paid is another payment
    record Kin(UUID id, boolean isSure, long sinceMs, boolean needsItsDebtor) {
        Kin(UUID id, boolean isSure, long sinceMs) {
            this(id, isSure, sinceMs, false);
        }

        Kin(UUID id, boolean isSure) {
            this(id, isSure, Long.MIN_VALUE);
        }
    }

    /// A name short of its day and of its *qualifier*, which is the agent or the `InstrId`.
    ///
    /// @param given the qualifiers that the transaction has, the best first
    /// @param blanks what stands for none
    private record Stem(
            BiFunction<String, String, UUID> withQualifierAndDay,
            List<String> given,
            List<String> blanks,
            Map<List<String>, UUID> made) {
        Stem(BiFunction<String, String, UUID> withQualifierAndDay, List<String> given, List<String> blanks) {
            this(withQualifierAndDay, given, blanks, new HashMap<>());
        }

        long name(Naming naming, String qualifier, String day) {
            UUID id = made.computeIfAbsent(List.of(qualifier, day), _ -> withQualifierAndDay.apply(qualifier, day));
            return Seal.shortName(id) + naming.ordinal();
        }

        List<String> stated() {
            return given.stream().filter(each -> !blanks.contains(each)).toList();
        }

        /// The first is that of its id, even if that is a blank. The least of all is to have none.
        List<String> left() {
            var all = new ArrayList<>(List.of(given.getFirst()));
            for (String each : stated()) {
                if (!each.equals(given.getFirst())) all.add(LESSER + each);
            }
            if (!stated().isEmpty()) all.add(LESSER);
            return all;
        }

        /// The best of an original that had no more than this one.
        List<String> sameOrLess() {
            return Stream.concat(stated().stream(), blanks.stream()).toList();
        }

        List<String> sought() {
            String best = stated().isEmpty() ? "" : stated().getFirst();
            return Stream.concat(sameOrLess().stream(), Stream.of(LESSER + best))
                    .toList();
        }
    }

    private final Instruction sent;
    private final Identity identity;
    private final Payers payers;
    private final @Nullable AgentKind agentKind;

    Kinship(Instruction sent, Payers payers) {
        this.sent = sent;
        this.payers = payers;
        identity = sent.identity();
        agentKind = identity.agentKind(payers.genesis().roster());
    }

    /// What its transfer's seal is to carry.
    Seal.Names names() {
        return new Seal.Names(left().stream().limit(SealNames.MOST).toList(), Naming.of(identity) == Naming.BOTH);
    }

    /// The ids that paying it uses, beside its own.
    List<UUID> idsLeft() {
        return Stream.concat(left().stream().map(this::idOf), claimOfItsCrowd().map(Operation::id).stream())
                .toList();
    }

    /// Goes with the transfers of a crowd, and takes their message's name for that crowd alone.
    Optional<Operation> claimOfItsCrowd() {
        return isInACrowd()
                ? Optional.of(Stored.pointer(
                        idOfCrowdOn(identity.dayOfNames()), idOf(sent.twins().crowd())))
                : Optional.empty();
    }

    /// Whether a pointer to this id leads to its neighbours, and so to no original.
    boolean isItsCrowd(UUID target) {
        return isInACrowd() && target.equals(idOf(sent.twins().crowd()));
    }

    private boolean isInACrowd() {
        return sent.twins().crowd() != Crowds.NONE && !identity.identifiers().isEmpty();
    }

    private UUID idOfCrowdOn(String day) {
        return idOf(byMessage().name(Naming.BOTH, CROWD, day));
    }

    private UUID idOf(long name) {
        return SealNames.idOf(name, sent.amount());
    }

    private List<Long> left() {
        if (identity.identifiers().isEmpty()) return List.of();
        Naming own = Naming.of(identity);
        String day = identity.dayOfNames();
        List<Stem> stems = own.hasTxId ? List.of(byTxId(), byMessage()) : List.of(byMessage());
        var all = new ArrayList<Long>();
        if (own.hasTxId) {
            Stem stem = stems.getFirst();
            Stream.concat(stem.left().stream(), debtorAs(kind -> kind == agentKind))
                    .forEach(qualifier -> all.add(stem.name(own, qualifier, day)));
        }
        Stem byMessage = stems.getLast();
        if (isInACrowd()) all.add(sent.twins().crowd());
        else byMessage.left().forEach(qualifier -> all.add(byMessage.name(own, qualifier, day)));
        for (Stem stem : day.isEmpty() ? List.<Stem>of() : stems) {
            if (identity.isFlagged()) all.add(stem.name(own, FLAGGED, day));
            if (identity.date().isEmpty()) all.add(stem.name(own, UNDATED, day));
        }
        return all;
    }

    /// Where the bank's index of ids may have it. Its own id may be among them.
    List<Kin> inIndex() {
        List<Kin> all = identity.identifiers().isEmpty() ? new ArrayList<>() : byName();
        for (UUID id : sent.variants().idsInOtherZones()) all.add(new Kin(id, false));
        if (identity.identifiers().isEmpty()) return all;
        if (!payers.hasHadShortSeals()) return all;
        if (identity.isReturn()) all.add(new Kin(Ids.ofReturn(identity.endToEndId(), "", identity.messageId()), false));
        else addLesserIds(all);
        if (!identity.isReturn() && mayBePaidBy(payers.view().fourth())) addTradedIds(all);
        return all;
    }

    /// Where [EarlierPayments] may have it. Empty if it is dated after all that earlier releases can have paid.
    List<Kin> inFeed() {
        if (identity.identifiers().isEmpty()
                || identity.isReturn()
                || !mayBePaidBy(payers.view().fourth())) return List.of();
        Naming own = Naming.of(identity);
        var all = new ArrayList<Kin>();
        long sinceMs = identity.earliestPaymentMs();
        if (!own.hasUetr) {
            all.addAll(byName());
            addByOtherAgents(all, (agent, day) -> idOf(byTxId().name(Naming.BOTH, agent, day)));
            addLookalike(all, Origin.UETR, sinceMs);
            addLookalike(all, Origin.UETR_AND_TX_ID, sinceMs);
        }
        addLookalike(all, Origin.PRESENT_ID, sinceMs);
        if (mayBePaidBy(payers.view().cutOver())) addLookalike(all, Origin.FORMER_ID, sinceMs);
        return all;
    }

    private List<Kin> byName() {
        Naming own = Naming.of(identity);
        Stem byTxId = byTxId();
        Stem byMessage = byMessage();
        List<String> days = identity.daysOfCopies();
        var all = new ArrayList<Kin>();
        for (Naming other : Naming.values()) {
            if (own.hasUetr && other.hasUetr) continue;
            boolean isByTxId = own.hasTxId && other.hasTxId;
            Stem best = isByTxId ? byTxId : byMessage;
            for (String day : days) {
                for (String qualifier : best.sought())
                    all.add(new Kin(idOf(best.name(other, qualifier, day)), other == own));
                debtorAs(kind -> isByTxId && kind != agentKind)
                        .forEach(qualifier -> all.add(new Kin(idOf(best.name(other, qualifier, day)), false)));
            }
            if (!identity.date().isEmpty()) addLoose(all, best, other, UNDATED, IntStream.of(-1, 1));
            addLoose(all, best, other, FLAGGED, IntStream.rangeClosed(1, Identity.DAYS_OF_A_DUPLICATE));
        }
        if (!identity.isReturn()) days.forEach(day -> all.add(new Kin(idOfCrowdOn(day), false)));
        return all;
    }

    /// In place of its agent: its debtor's account, at an agent that is given by one of these kinds of identifier.
    private Stream<String> debtorAs(Predicate<AgentKind> kinds) {
        AccountId from = sent.from();
        if (from == null || agentKind == null || identity.isReturn()) return Stream.of();
        return Stream.of(AgentKind.values()).filter(kinds).map(kind -> "\n\n" + kind.ordinal() + " " + from.number());
    }

    private void addLoose(List<Kin> all, Stem stem, Naming other, String mark, IntStream daysLater) {
        LocalDate own = Identity.parsed(identity.dayOfNames());
        if (!own.isAfter(AgentEntry.EARLIEST)) return;
        daysLater
                .mapToObj(own::plusDays)
                .filter(day -> !day.isAfter(payers.view().lastDay()))
                .map(day -> idOf(stem.name(other, mark, day.toString())))
                .forEach(id -> all.add(new Kin(id, false)));
    }

    /// A short seal lacks most names, but an original that had less than this copy is found by its id.
    private void addLesserIds(List<Kin> all) {
        Naming own = Naming.of(identity);
        if (own.hasTxId) {
            Stem stem = byTxId();
            for (String agent : stem.sameOrLess()) {
                for (String day : identity.daysOfCopies())
                    all.add(new Kin(stem.withQualifierAndDay.apply(agent, day), !own.hasUetr));
            }
        }
        // Tidy ids have no day, so for any other kind of name the time of payment stands in.
        long sinceMs = own == Naming.NEITHER ? Long.MIN_VALUE : identity.earliestPaymentMs();
        for (String instructionId : byMessage().sameOrLess()) {
            if (own.hasTxId && payers.isUpgraded()) {
                for (UUID id : identity.tidyIdsWith(instructionId, identity.transactionId()))
                    all.add(new Kin(id, false));
            }
            if (isInACrowd()) continue;
            for (UUID id : identity.tidyIdsWith(instructionId, ""))
                all.add(new Kin(id, own == Naming.NEITHER, sinceMs));
        }
    }

    /// An earlier release left only a hash of a text that this copy may have traded for another. So the texts are tried
    /// that are still known: the other identifiers of its agent, and its own as the `InstrId`.
    private void addTradedIds(List<Kin> all) {
        addByOtherAgents(all, byTxId().withQualifierAndDay);
        if (!Naming.of(identity).hasTxId || !identity.instructionId().isEmpty() || isInACrowd()) return;
        Stream.of(identity.transactionId(), identity.endToEndId(), identity.messageId())
                .filter(text -> !text.isEmpty())
                .flatMap(text -> identity.tidyIdsWith(text, "").stream())
                .forEach(id -> all.add(new Kin(id, false, identity.earliestPaymentMs())));
    }

    private void addByOtherAgents(List<Kin> all, BiFunction<String, String, UUID> withAgentAndDay) {
        List<Agent> listed = Naming.of(identity).hasTxId ? payers.agentsBeside(identity, MOST_AGENTS_TRIED) : null;
        Roster founders = payers.genesis().roster();
        for (Agent agent : listed == null ? List.<Agent>of() : listed) {
            var other = new Identity(null, "", 1, agent, agent, "", "", false);
            // A member id of the register may have been written as another id.
            if (other.agentKind(founders) == agentKind && agentKind != AgentKind.MEMBER_ID) continue;
            String name = other.agentNames(founders).getFirst();
            for (String day : identity.daysOfCopies())
                all.add(new Kin(withAgentAndDay.apply(name, day), false, Long.MIN_VALUE, true));
        }
    }

    /// An earlier release left at most one name, so its payment between the same accounts may be this one.
    private void addLookalike(List<Kin> all, Origin kind, long sinceMs) {
        if (sent.from() == null || identity.deniesBeingACopy()) return;
        AccountId to = sent.to();
        for (long number : to == null
                ? List.of(EarlierPayments.ANY_ACCOUNT)
                : List.of(to.number(), EarlierPayments.ACCEPTED_ACCOUNT)) {
            UUID id = Ids.ofLookalike(kind, sent.from(), sent.payeeBank(), number, sent.amount());
            all.add(new Kin(id, false, sinceMs));
        }
    }

    private boolean mayBePaidBy(@Nullable CutOver cutOver) {
        return cutOver == null || (!cutOver.isNone() && identity.mayBePaidBy(cutOver.timeMillis()));
    }

    private Stem byTxId() {
        String transactionId = identity.transactionId();
        return new Stem(
                (agent, day) -> Ids.ofTransaction(agent, transactionId, day),
                identity.agentNames(payers.genesis().roster()),
                Identity.BLANK_AGENTS);
    }

    private Stem byMessage() {
        String messageId = identity.messageId();
        String endToEndId = identity.endToEndId();
        return new Stem(
                (instructionId, day) -> Ids.ofMessageName(messageId, instructionId, endToEndId, day),
                List.of(identity.instructionId()),
                List.of(""));
    }
}
