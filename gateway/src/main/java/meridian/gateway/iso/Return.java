package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.gateway.iso.Message.References;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// One transaction of a pacs.004. It moves money between the accounts of its original, the other way.
///
/// @param transaction see [Recast]
/// @param name its `RtrId`, or empty
/// @param contentByUetr its content with its payment's id as `OrgnlUETR`, where the [Drafts] of 4.0.0 put any id
public record Return(
        UUID id,
        Message message,
        Message.Transaction transaction,
        String name,
        Original original,
        ReturnParties parties,
        Hash contentByUetr) {
    /// In a rejection's report, before the id of a return's text if that points to another. A proof needs its receipt
    /// too.
    public static final String POINTER_NOTE = "pointed to by ";

    /// In a [Settlement], as long as its payment is not known. Its id comes from that payment, and a cancel of any
    /// other would prove nothing, so its report names none.
    public static final UUID NO_ID = new UUID(0, 0);

    /// The payment that a bank was credited.
    public record Credit(UUID id, AccountId from, AccountId to, long amount) {}

    /// Reads what [Posted#recast] has given.
    ///
    /// @throws Invalid naming the cause
    public static List<Return> allIn(Posted recast, Roster founders) {
        var all = new ArrayList<Return>();
        for (int i = 0; i < recast.payments().size(); i++) {
            Message message = recast.document().messages().get(i);
            List<Element> group = recast.payments().get(i).at("OrgnlGrpInf");
            Element header =
                    recast.payments().get(i).holding(recast.payments().get(i).at("GrpHdr"));
            Iterator<Message.Transaction> transactions = message.transactions().iterator();
            for (Element each : recast.payments().get(i).at(Kind.RETURN.transaction())) {
                Message.Transaction read = transactions.next();
                Original original = Original.in(each, group, read.route().payeeAgent());
                String name = each.id("RtrId");
                all.add(new Return(
                        original.idOfReturn(name, message.id(), founders),
                        message,
                        read,
                        name,
                        original,
                        new ReturnParties(
                                RouteTerms.settlingAgent(each, header, "InstgAgt")
                                        .orElse(null),
                                RouteTerms.settlingAgent(each, header, "InstdAgt")
                                        .orElse(null),
                                RouteTerms.customerAt(each, "RtrChain", "Dbtr"),
                                RouteTerms.customerAt(each, "RtrChain", "Cdtr"),
                                original.particulars().debtor(),
                                original.particulars().creditor()),
                        contentByUetr(message, read, header, each, original)));
            }
        }
        return all;
    }

    private static Hash contentByUetr(
            Message message, Message.Transaction read, Element header, Element sent, Original original) {
        UUID payment = original.id();
        if (payment == null || !original.references().uetr().isEmpty()) return read.content();
        var parts = new ArrayList<>(Posted.sharedBy(header));
        parts.add(sent.holding(sent.children().stream()
                .map(part -> part.name().equals("OrgnlClrSysRef") ? Element.of("OrgnlUETR", payment.toString()) : part)
                .toList()));
        return Recast.read(new Posted.Other(message.version(), header.holding(parts), false))
                .transactions()
                .getFirst()
                .content();
    }

    /// With the id that it has however it names this payment.
    public Return of(UUID payment) {
        UUID own = Original.idOfReturn(payment.toString(), name, message.id());
        return new Return(own, message, transaction, name, original, parties, contentByUetr);
    }

    /// The ids that its text gives if its payment's stamp is written in another zone.
    public Stream<UUID> idsInOtherZones(Roster founders) {
        return original.inOtherZones().stream().map(moved -> moved.idOfReturn(name, message.id(), founders));
    }

    /// Whether its text alone gives its id. Otherwise that may come from the payment that it finds.
    public boolean showsItsId() {
        return original.id() != null;
    }

    /// The id to report before its payment is found.
    public UUID idSoFar() {
        return showsItsId() ? id : NO_ID;
    }

    /// The same whatever it quotes. One that quotes no UETR uses this id before it pays, so that a copy which has been
    /// given an unknown UETR on the way is not rejected.
    public UUID idOfItsName(long amount) {
        String own = Identity.nameIn(name);
        return Ids.ofReturnWithoutUetr(own, own.isEmpty() ? Content.normalised(message.id()) : "", amount);
    }

    /// It is 0 if it has a `RtrId`, and otherwise stands for its date as that is spelled, which is all that 5.0.0
    /// compares.
    public int mark() {
        return Identity.nameIn(name).isEmpty() ? markOf(transaction.identity().date()) : 0;
    }

    /// Whether a return with that mark has no `RtrId` either, and may have its date, however they spell it. One with
    /// no date may have any.
    public IntPredicate marksOfTwins() {
        if (mark() == 0) return _ -> false;
        Identity identity = transaction.identity();
        if (!identity.isDated()) return other -> other != 0;
        Set<Integer> marks = Stream.concat(
                        Stream.of("", identity.date()), ZonedDates.spellingsOf(identity.dayOfNames()))
                .map(Return::markOf)
                .collect(Collectors.toSet());
        return marks::contains;
    }

    private static int markOf(String date) {
        return date.hashCode() << 1 | 1;
    }

    /// Whether each agent that it gives is some bank's.
    public boolean hasKnownAgents(Translator translator) {
        return Stream.of(transaction.route().payerAgent(), transaction.route().payeeAgent())
                .allMatch(translator::knows);
    }

    /// What stops it at this bank whatever its original is, or null.
    public @Nullable Obstacle obstacleAt(int bank, Translator translator) {
        Agent sender = parties.sender();
        if (sender != null && translator.bankOf(sender) != bank)
            return translator.bankOf(sender) < 0 ? Obstacle.AGENT_NOT_REGISTERED : Obstacle.OTHER_PAYER;
        if (transaction.identity().isFlagged() && Identity.nameIn(name).isEmpty()) return Obstacle.POSSIBLE_DUPLICATE;
        return translator.obstacleIn(message, transaction);
    }

    /// Null unless it names another bank, account or amount than this payment has.
    ///
    /// @param offer if given, its parties are the payment's whatever the directory says
    public @Nullable Obstacle obstacleTo(Credit credit, @Nullable Gist offer, Translator translator) {
        Obstacle why = parties.asInOffer(offer, credit, translator).obstacleTo(credit, translator);
        if (why != null) return why;
        return original.particulars()
                        .mayHaveAmount(credit.amount, translator.payers().genesis())
                ? null
                : Obstacle.OTHER_AMOUNT;
    }

    /// Null unless it quotes anything that the payment's id, seal and offer do not bear out.
    ///
    /// @param offer null unless this gateway has it
    public @Nullable Obstacle doubtAbout(Credit credit, Reference seal, @Nullable Gist offer, Translator translator) {
        Roster founders = translator.payers().genesis().roster();
        if (offer != null || IdentifierCheck.isIn(seal)) {
            if (!hasNamesOf(offer) || !hasItsMessageId(credit, seal, offer)) return Obstacle.CONFLICTING_IDENTIFIERS;
        } else if (!original.hasOnlyIdentifiersOf(credit.id, seal, founders) || mayMisquoteTheType(credit, seal)) {
            return Obstacle.IDENTIFIERS_NOT_COMPARED;
        }
        boolean isAgentProven = original.id() == null
                && original.hasTxId()
                && !original.derivedIds(founders).isEmpty();
        return parties.asInOffer(offer, credit, translator).doubtAbout(credit, offer, isAgentProven, translator);
    }

    /// A short seal does not show the type. But between two banks only a pacs.008 is paid without an acceptance.
    private boolean mayMisquoteTheType(Credit credit, Reference seal) {
        if (!IdentifierCheck.givesAType(original) || Seal.keyIdOf(seal).isEmpty()) return false;
        boolean isPayment = !Seal.isAccepted(seal) && credit.from.bank() != credit.to.bank();
        return !isPayment || !Kind.PAYMENT.mayBe(original.type());
    }

    private boolean hasNamesOf(@Nullable Gist offer) {
        return offer == null
                || ((!IdentifierCheck.givesAType(original)
                                || Kind.of(offer.type()).mayBe(original.type()))
                        && SystemVerdict.haveSameNames(original.references(), offer.references()));
    }

    /// That of a copy which was offered here, or of the one that was paid.
    private boolean hasItsMessageId(Credit credit, Reference seal, @Nullable Gist offer) {
        String quoted = original.messageId();
        return Identity.nameIn(quoted).isEmpty()
                || (offer != null && offer.messageIds().stream().anyMatch(own -> SystemVerdict.agrees(quoted, own)))
                || (IdentifierCheck.isIn(seal) && IdentifierCheck.isOfMessage(quoted, credit.id, seal));
    }

    /// Only the bank that was credited can return, and no earlier release has. So it has no agent or date by which
    /// another bank could be its payer.
    ///
    /// @param credit null only with an obstacle. Its names then come from the id that it quotes, for its rejection
    /// @param inOtherZones see [Variants]
    public Instruction instruction(
            String bank, @Nullable Credit credit, long amount, List<UUID> inOtherZones, @Nullable Obstacle obstacle) {
        var own = new Agent("", AgentKey.NAMED + bank, "");
        return new Instruction(
                Identity.ofReturn(id, credit == null ? original.id() : credit.id, name, message.id(), own),
                Instruction.Twins.NONE,
                transaction.content(),
                contentByUetr,
                transaction.variants().inOtherZones(inOtherZones),
                credit == null ? null : credit.to,
                credit == null ? null : credit.from,
                amount,
                transaction.period().untilMs(),
                obstacle);
    }

    /// Schemes differ on where a report has the `RtrId`.
    public Pacs002.Entry status(Settlement settlement) {
        References quoted = original.references();
        var references = new References(name, quoted.endToEnd(), name, quoted.uetr());
        boolean isPointedTo = !settlement.id().equals(id)
                && settlement.appliedAt().isEmpty()
                && Verdict.of(settlement.answer()).isRejection();
        Pacs002.Entry entry =
                Pacs002.Entry.of(message, references, settlement, "", isPointedTo ? POINTER_NOTE + id : "");
        if (!settlement.id().equals(NO_ID)) return entry;
        return new Pacs002.Entry(
                null, message.id(), message.version(), references, entry.verdict(), entry.notes(), "", 0, 0, "", "");
    }
}
