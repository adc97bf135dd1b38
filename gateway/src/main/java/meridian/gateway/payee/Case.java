package meridian.gateway.payee;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.client.post.Line;
import meridian.gateway.iso.Gist;
import meridian.gateway.iso.Identity;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Message;
import meridian.gateway.iso.Message.References;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Route;
import meridian.gateway.iso.Router;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.Verdict;
import meridian.gateway.json.Invalid;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Room;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// One offer at the payee's gateway, from its arrival until it has a [Fate].
public final class Case {
    private static final int MAX_LINES = 4;
    private static final int MOST_COPIES_NAMED = 4;

    /// About the most that the texts take which are read from an offer.
    static final int MAX_FIELDS_BYTES = 16 << 10;

    public final Ticket ticket;
    final String messageId;
    final Seal seal;
    public final long amount;
    final long number;

    /// The same for every offer of this payment, from whichever bank.
    final UUID payment;

    /// To the payer's gateways that have made it.
    final SequencedSet<Line> lines = new LinkedHashSet<>();

    final Route route;
    final Reservations.Progress reservation = new Reservations.Progress();

    private final String version;
    private final String settlementDate;
    private final References references;
    private final Hash content;
    private final boolean isNamed;
    private final boolean hasUetr;

    /// What it takes without its message.
    final int restWeight;

    /// Its own, and those of its first copies.
    private List<String> messageIds;

    Bytes xml;
    int weight;

    /// Until it can no longer be accepted. Thousands of cases are kept beyond that.
    @Nullable
    Message message;

    @Nullable
    AccountId account;

    @Nullable
    Fate fate;

    /// Its verdict: the reason of a rejection, empty for an acceptance, or null.
    @Nullable
    String code;

    /// Whether it has passed the gateway's own checks, and so is in the inbox.
    boolean isAdmitted;

    /// Whether the gateway has rejected it before its system said anything.
    boolean isRefused;

    /// Whether the feed has passed its deadline. A copy with a later one may yet be paid.
    boolean isOverdue;

    boolean wasHandedOut;
    long arrivedNanos;

    private Case(int payer, Note.Offer offer, Message message, Genesis genesis, long number) {
        this.message = message;
        this.number = number;
        xml = offer.xml();
        restWeight = Room.OVERHEAD_BYTES + Math.min(2 * xml.size(), MAX_FIELDS_BYTES);
        weight = xml.size() + restWeight;
        var transaction = message.transactions().getFirst();
        Identity identity = transaction.identity();
        messageId = message.id();
        messageIds = List.of(messageId);
        version = message.version();
        references = transaction.references();
        route = transaction.route();
        settlementDate = transaction.settlementDate();
        content = transaction.content();
        isNamed = identity.isNamed();
        hasUetr = identity.hasUetr();
        amount = Translator.amountOf(transaction, genesis);
        seal = Seal.of(offer.keyId(), offer.salt().array(), transaction.content());
        boolean hasLongRef = offer.hasLongRef() || FourthRules.holdUnder(genesis.rulesVersion());
        ticket = new Ticket(
                payer,
                offer.id(),
                Ticket.Ref.of(payer, offer.id(), seal.reference(), amount, hasLongRef),
                offer.deadlineMs(),
                seal.reference(),
                offer.voucher());
        MalformedException.require(amount > 0, "an offer has an amount in the ledger's currency");
        MalformedException.require(
                !identity.isNamed() || identity.id(genesis.roster()).equals(offer.id()),
                "an offer has the id that its text gives");
        MalformedException.require(Kind.of(message.version()) != Kind.RETURN, "a return is not offered");
        if (needsNoVerdict()) code = "";
        payment = identity.hasUetr() ? offer.id() : derivedPayment(offer.id(), identity.isNamed() ? amount : ~payer);
    }

    /// @throws MalformedException unless it is what a payer's gateway sends
    static Case of(int payer, Note.Offer offer, Genesis genesis, long number) {
        try {
            return new Case(payer, offer, Posted.ofLetter(offer.xml()).soleTransfer(), genesis, number);
        } catch (Invalid e) {
            throw new MalformedException(e.explanation());
        }
    }

    private static UUID derivedPayment(UUID id, long qualifier) {
        Hash hash =
                Sha256.of("offered-payment/1", out -> Ticket.writeId(out, id).i64(qualifier));
        return new UUID(hash.a(), hash.b());
    }

    /// Whether another bank's credit under its id is this payment. A UETR is unique in the world. Agents of two banks
    /// may share a
    /// member id and a `TxId`, so there the amount must agree, and with neither name nothing can be told.
    boolean wasPaidBy(Fate other) {
        return other.isCredit()
                && isNamed
                && (other.amount() == amount || (hasUetr && other.isSealed() && isCoveredBy(other.amount())));
    }

    /// Whether it must wait for the end of another offer under its id.
    boolean waitsFor(Case other) {
        return other.isAdmitted
                && !other.isOverdue
                && (other.code == null || other.isAccepted())
                && other.payment.equals(payment)
                && isCoveredBy(other.amount);
    }

    /// Charges can make one route's amount less than another's. But any bank may know a UETR, and must not end its
    /// payment with a cent.
    boolean isCoveredBy(long otherAmount) {
        return otherAmount >= amount - amount / 2;
    }

    boolean isMadeBy(int payer, Note.Offer offer) {
        return ticket.payer() == payer
                && ticket.deadlineMs() == offer.deadlineMs()
                && ticket.voucher().equals(offer.voucher())
                && xml.equals(offer.xml())
                && seal.equals(Seal.of(offer.keyId(), offer.salt().array(), content));
    }

    /// Whether all that a verdict gives is of this offer, but for the account to credit.
    boolean fits(SystemVerdict verdict, Genesis genesis, Supplier<Router> router) {
        String ref = CaseNames.refIn(verdict);
        return (ref.isEmpty() || ref.equals(ticket.ref().toString()))
                && hasIdentifiersIn(verdict)
                && verdict.particulars().mayHaveAmount(amount, genesis)
                && verdict.hasPartiesOf(route, router);
    }

    boolean hasIdentifiersIn(SystemVerdict verdict) {
        return verdict.hasIdentifiersOf(Kind.of(version), messageId, references, settlementDate);
    }

    boolean isAccepted() {
        return code != null && code.isEmpty();
    }

    /// Whether its acceptance is still of use.
    boolean mayBeAccepted() {
        return isAccepted() && fate == null && !lines.isEmpty();
    }

    boolean isKnownToSystem() {
        return wasHandedOut || (code != null && !isRefused && !needsNoVerdict());
    }

    /// The gateway accepts a pacs.009 itself, and the bank's system hears of it only once it is paid.
    boolean needsNoVerdict() {
        return version.startsWith(Kind.BANK_TRANSFER.type());
    }

    /// Goes on where a copy with an earlier deadline left off.
    void succeed(Case earlier) {
        wasHandedOut = earlier.wasHandedOut;
        messageIds = Stream.concat(earlier.messageIds.stream().limit(MOST_COPIES_NAMED), Stream.of(messageId))
                .distinct()
                .toList();
        if (earlier.isRefused) return;
        code = earlier.code;
        account = earlier.account;
    }

    void madeOn(Line line) {
        lines.addLast(line);
        if (lines.size() > MAX_LINES) lines.removeFirst();
    }

    Gist gist() {
        return Gist.of(version, messageIds, references, route);
    }

    References references() {
        return references;
    }

    Pacs002.Entry status() {
        return new Pacs002.Entry(
                ticket.id(),
                messageId,
                version,
                references(),
                verdict(),
                List.of(),
                ticket.ref().toString(),
                fate == null ? 0 : fate.height(),
                fate == null ? 0 : fate.index(),
                "",
                "");
    }

    private Verdict verdict() {
        if (fate == null) return Verdict.pending(code == null ? "no_verdict" : isAccepted() ? "accepted" : "rejected");
        boolean isElsewhere = fate.isCredit() && account != null && !account.equals(fate.account());
        return isElsewhere ? new Verdict(fate.verdict().status(), "", "paid_to_another_account") : fate.verdict();
    }
}
