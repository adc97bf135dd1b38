package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import meridian.gateway.iso.Message.References;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// One transaction of a pacs.028.
///
/// @param asking its `InstgAgt`, or null
/// @param asked its `InstdAgt`, or null
public record StatusRequest(
        Original original, @Nullable Agent asking, @Nullable Agent asked) {
    /// Pending: the id is not used. The payment may be under way, or may never have been sent.
    public static final String NOT_SETTLED = "not_settled";

    /// Pending: likewise, or it has a UETR that the request leaves out, and may be paid.
    private static final String UNKNOWN_WITHOUT_UETR = "unknown_without_uetr";

    /// Pending: no return is found, but one may be paid under a `RtrId` that the request leaves out.
    private static final String UNKNOWN_WITHOUT_RETURN_ID = "unknown_without_return_id";

    /// Between which banks the payment is, by the request's agents.
    ///
    /// @param other the bank that is not the one that asks, or [#ANY]
    /// @param mayBeOwn whether the bank that asks may be the payer
    /// @param mayBeOthers whether the other may
    /// @param hasStranger whether it is addressed to an agent of no known bank, such as a clearing system
    /// @param meansOwn which way it means where both may be: from its `InstgAgt`, or with none from its `InstdAgt`
    public record Sides(int other, boolean mayBeOwn, boolean mayBeOthers, boolean hasStranger, boolean meansOwn) {
        public static final int ANY = -1;

        /// Whether a leg goes against the request. It still makes another leg ambiguous.
        public boolean isAgainst(boolean isOwn) {
            return mayBeOwn && mayBeOthers && isOwn != meansOwn;
        }
    }

    /// One for each `TxInf`.
    ///
    /// @param bank the name of the one that asks
    /// @throws Invalid naming the cause
    public static List<StatusRequest> allIn(Element message, String bank) {
        if (message.at("TxInf").isEmpty()) throw Pacs008.malformed(null, "the pacs.028 has no TxInf");
        List<Element> group = message.at("OrgnlGrpInf");
        Element header = message.holding(message.at("GrpHdr"));
        var requests = new ArrayList<StatusRequest>();
        for (Element each : message.at("TxInf")) {
            Optional<Agent> asking = RouteTerms.settlingAgent(each, header, "InstgAgt");
            Optional<Agent> asked = RouteTerms.settlingAgent(each, header, "InstdAgt");
            Original original =
                    Original.in(each, group, asking.or(() -> asked).orElse(new Agent("", AgentKey.NAMED + bank, "")));
            original.particulars().requirePlainAmounts();
            requests.add(new StatusRequest(original, asking.orElse(null), asked.orElse(null)));
        }
        return requests;
    }

    /// Whether it asks about a message that moves money. The ledger knows nothing of any other.
    public boolean isAboutMoney() {
        return Stream.of(Kind.PAYMENT, Kind.BANK_TRANSFER, Kind.RETURN).anyMatch(kind -> kind.mayBe(original.type()));
    }

    /// Whether it says that it is about this kind of message.
    public boolean isAbout(Kind kind) {
        return !Identity.nameIn(original.type()).isEmpty() && kind.mayBe(original.type());
    }

    /// What to look for first. Null for a return of which it gives only a place.
    ///
    /// @throws Invalid if it names nothing
    public @Nullable Original subject(Roster founders) {
        if (!isAbout(Kind.RETURN)) {
            var _ = original.ids(founders);
            return original;
        }
        UUID payment = original.id();
        if (payment != null) return original.under(idOfReturnOf(payment), original.place());
        if (original.idBeside() != null) return original.under(idOfReturnOf(original.idBeside()), "");
        if (original.placeInLedger().isPresent()) return null;
        throw Pacs008.malformed(
                null,
                "a return is asked for with its own or its payment's OrgnlUETR or OrgnlClrSysRef; or send it again");
    }

    /// Only the id and the place that it gives. For a return they may be its own, or its payment's.
    public Original idAndPlace() {
        return original.under(original.id(), original.place());
    }

    /// The return of this payment that it names, quoted as that return's report has it.
    public Original returnOf(UUID payment) {
        return original.under(idOfReturnOf(payment), "");
    }

    /// The return with this id. Beside a `RtrId` its place may be quoted for a return of that return, and so gives
    /// no direction.
    public Original returnUnder(UUID id) {
        return original.under(id, nameOfReturn().isEmpty() ? original.place() : "");
    }

    private UUID idOfReturnOf(UUID payment) {
        return Original.idOfReturn(payment.toString(), nameOfReturn(), original.messageId());
    }

    private String nameOfReturn() {
        References quoted = original.references();
        return Identity.nameIn(original.hasTxId() ? quoted.transaction() : quoted.instruction());
    }

    /// Whether the payment's own agents say that it goes from the first bank to the second.
    public boolean quotesAgentsOf(int payer, int payee, Translator translator) {
        return bankOf(original.particulars().debtor(), translator) == payer
                && bankOf(original.particulars().creditor(), translator) == payee;
    }

    /// Where a pacs.008 with its UETR was rejected, if that only announced a cover. Null if it can mean none.
    public @Nullable UUID announcementId() {
        UUID id = original.id();
        return id != null && Kind.PAYMENT.mayBe(original.type()) ? Ids.ofAnnouncement(id) : null;
    }

    /// Whether each agent that it gives is some bank's.
    public boolean hasKnownAgents(Translator translator) {
        return (asking == null || translator.knows(asking)) && (asked == null || translator.knows(asked));
    }

    /// Null if its agents do not tell. A payment's own agents give its direction, where it quotes them.
    public @Nullable Sides sidesAt(int bank, Translator translator) {
        int from = asking == null ? bank : translator.bankOf(asking);
        int to = asked == null ? bank : translator.bankOf(asked);
        if (from != bank) return from >= 0 && to == bank ? new Sides(from, false, true, false, false) : null;
        if (to < 0) return asking == null ? null : new Sides(Sides.ANY, true, true, true, true);
        int debtors = bankOf(original.particulars().debtor(), translator);
        int creditors = bankOf(original.particulars().creditor(), translator);
        if (to == bank) return new Sides(creditors == bank ? bank : Sides.ANY, true, false, false, true);
        return new Sides(
                to, debtors != to && creditors != bank, debtors != bank && creditors != to, false, asking != null);
    }

    /// Of a return, they may be its own parties or its payment's.
    private int bankOf(Customer party, Translator translator) {
        return party.hasNoAgent() || isAbout(Kind.RETURN) ? Sides.ANY : translator.bankOf(party.agent());
    }

    /// Whether it quotes a debtor whose account is known to be another than this.
    public boolean namesAnotherThan(AccountId debited, Translator translator) {
        Customer debtor = original.particulars().debtor();
        if (!debtor.hasAccount() || isAbout(Kind.RETURN)) return false;
        AccountId named = translator.router().accountOf(debtor, translator.agentOf(debited.bank()), debited.bank());
        return named != null && named.bank() == debited.bank() && !named.equals(debited);
    }

    /// Whether it quotes a creditor who is known to be another than a payment's.
    ///
    /// @param credited null unless it has paid
    /// @param mayPassOn whether the request names the payee's bank, which may then be on the way to the creditor's
    public boolean namesAnotherCreditor(
            int payee, @Nullable AccountId credited, boolean mayPassOn, Translator translator) {
        if (isAbout(Kind.RETURN)) return false;
        Customer creditor = original.particulars().creditor();
        AccountId named = creditor.hasAccount()
                ? translator.router().accountOf(creditor, translator.agentOf(payee), payee)
                : null;
        int bank = named != null ? named.bank() : bankOf(creditor, translator);
        if (bank >= 0 && bank != payee) return !mayPassOn;
        return named != null && credited != null && !named.equals(credited);
    }

    /// By what this bank's id holds.
    ///
    /// @param isClosed see [Finality#of]. It is asked only where that decides
    public static Verdict verdictOf(Stored stored, SaltKeys keys, BooleanSupplier isClosed) {
        boolean isOfAPayment = switch (stored.operation()) {
            case Operation.Transfer _ -> true;
            case Operation.Cancel cancel -> stored.pointsTo() == null && !Seal.onlyHeldAPlace(cancel.reference());
            default -> false;
        };
        if (!isOfAPayment) return Verdict.pending(Settlement.CONTENT_NOT_COMPARED);
        Finality shown = Finality.of(stored, keys, false);
        return (shown instanceof Finality.Unclosed ? Finality.of(stored, keys, isClosed.getAsBoolean()) : shown)
                .verdict();
    }

    /// Whether the payment may have a UETR, and so another id than those that are quoted.
    public boolean mayLackUetr() {
        return original.id() == null && original.placeInLedger().isEmpty();
    }

    /// Of a payment that is not found.
    public String whyUnsettled() {
        if (isAbout(Kind.RETURN) && nameOfReturn().isEmpty()) return UNKNOWN_WITHOUT_RETURN_ID;
        return mayLackUetr() ? UNKNOWN_WITHOUT_UETR : NOT_SETTLED;
    }

    public Pacs002.Entry pending(@Nullable UUID id, String reason) {
        return answer(id, Verdict.pending(reason), new Original.Place(0, 0), "");
    }

    /// The note is for people, and may be empty.
    public Pacs002.Entry answer(@Nullable UUID id, Verdict verdict, Original.Place place, String note) {
        return new Pacs002.Entry(
                id,
                original.messageId(),
                original.type().isEmpty() ? Kind.PAYMENT.type() : original.type(),
                original.references(),
                verdict,
                List.of(note),
                "",
                place.height(),
                place.index(),
                "",
                "");
    }
}
