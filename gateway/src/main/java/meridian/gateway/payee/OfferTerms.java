package meridian.gateway.payee;

import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.gateway.iso.Gist;
import meridian.gateway.iso.Identity;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Message;
import meridian.gateway.iso.Message.References;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Route;
import meridian.gateway.iso.Router;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.iso.Translator;
import meridian.gateway.json.Invalid;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.gateway.record.TextFields;
import meridian.gateway.store.Fate;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.wire.MalformedException;
/// One copy of an offer, as it was read. It has none of the message's text, since thousands outlive theirs.
///
/// @param number counts the letters of offers as they came, and so tells this copy from any other
/// @param ref the ticket's, as the bank's system spells it
/// @param payment is the same for every offer of this payment, from whichever bank
/// @param messageIds those of its first copies, and last its own
/// @param mayWait see [Note.Offer]

record OfferTerms(
        long number,
        Ticket ticket,
        String ref,
        String salt,
        long amount,
        UUID payment,
        boolean isNamed,
        boolean hasUetr,
        String version,
        String messageId,
        List<String> messageIds,
        References references,
        Route route,
        String settlementDate,
        int textBytes,
        boolean mayWait) {
    private static final int MOST_COPIES_NAMED = 4;

    /// @throws MalformedException unless it is what a payer's gateway sends
    static Message messageIn(Note.Offer letter) {
        try {
            return Posted.ofOffer(letter.xml()).soleTransfer();
        } catch (Invalid e) {
            throw new MalformedException(e.explanation());
        }
    }

    /// @throws MalformedException likewise
    static OfferTerms of(long number, int payer, Note.Offer letter, Message message, Genesis genesis) {
        var transaction = message.transactions().getFirst();
        Identity identity = transaction.identity();
        UUID id = letter.id();
        long amount = Translator.amountOf(transaction, genesis);
        boolean isNamed = identity.isNamed();
        MalformedException.require(amount > 0, "an offer has an amount in the ledger's currency");
        MalformedException.require(
                !isNamed || identity.id(genesis.roster()).equals(id), "an offer has the id that its text gives");
        MalformedException.require(Kind.of(message.version()) != Kind.RETURN, "a return is not offered");
        Seal seal = Seal.of(letter.keyId(), letter.salt().array(), transaction.content());
        boolean hasLongRef = letter.hasLongRef() || FourthRules.holdUnder(genesis.rulesVersion());
        var ref = Ticket.Ref.of(payer, id, seal.reference(), amount, hasLongRef);
        return new OfferTerms(
                number,
                new Ticket(payer, id, ref, letter.deadlineMs(), seal.reference(), letter.voucher()),
                ref.toString(),
                seal.salt(),
                amount,
                identity.hasUetr() ? id : derivedPayment(id, isNamed ? amount : ~payer),
                isNamed,
                identity.hasUetr(),
                message.version(),
                message.id(),
                List.of(message.id()),
                transaction.references(),
                transaction.route(),
                transaction.settlementDate(),
                letter.xml().size(),
                letter.mayWait());
    }

    private static UUID derivedPayment(UUID id, long qualifier) {
        Hash hash =
                Sha256.of("offered-payment/1", out -> Ticket.writeId(out, id).i64(qualifier));
        return new UUID(hash.a(), hash.b());
    }

    /// As the successor of a copy with an earlier deadline, whose `MsgId` the bank's system may have stored.
    OfferTerms after(OfferTerms earlier) {
        List<String> all = Stream.concat(earlier.messageIds.stream().limit(MOST_COPIES_NAMED), Stream.of(messageId))
                .distinct()
                .toList();
        return new OfferTerms(
                number,
                ticket,
                ref,
                salt,
                amount,
                payment,
                isNamed,
                hasUetr,
                version,
                messageId,
                all,
                references,
                route,
                settlementDate,
                textBytes,
                mayWait);
    }

    UUID id() {
        return ticket.id();
    }

    int payer() {
        return ticket.payer();
    }

    /// The gateway accepts a pacs.009 itself, and the bank's system hears of it only once it is paid.
    boolean needsNoVerdict() {
        return version.startsWith(Kind.BANK_TRANSFER.type());
    }

    /// Whether another bank's credit under its id is this payment. A UETR is unique in the world. Agents of two
    /// banks may share a member id and a `TxId`, so there the amount must agree, and with neither name nothing can
    /// be told.
    boolean wasPaidBy(Fate other) {
        return other.isCredit()
                && isNamed
                && (other.amount() == amount || (hasUetr && other.isSealed() && isCoveredBy(other.amount())));
    }

    /// Whether another offer under its id would pay this payment.
    boolean hasRivalIn(OfferTerms other) {
        return other.payment.equals(payment) && isCoveredBy(other.amount);
    }

    /// Charges can make one route's amount less than another's. But any bank may know a UETR, and must not end its
    /// payment with a cent.
    boolean isCoveredBy(long otherAmount) {
        return otherAmount >= amount - amount / 2;
    }

    /// Whether all that a verdict gives is of this offer, but for the account to credit.
    ///
    /// @param givenRef empty unless it gives one of the gateway's
    boolean fits(SystemVerdict verdict, String givenRef, Genesis genesis, Supplier<Router> router) {
        return (givenRef.isEmpty() || givenRef.equals(ref))
                && hasIdentifiersIn(verdict)
                && verdict.particulars().mayHaveAmount(amount, genesis)
                && verdict.hasPartiesOf(route, router);
    }

    boolean hasIdentifiersIn(SystemVerdict verdict) {
        return verdict.hasIdentifiersOf(Kind.of(version), messageId, references, settlementDate);
    }

    TextFields fields() {
        return TextFields.of(version, messageId, references, settlementDate, route);
    }

    Gist gist() {
        return Gist.of(version, messageIds, references, route);
    }
}
