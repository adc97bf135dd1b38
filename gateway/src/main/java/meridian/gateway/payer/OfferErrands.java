package meridian.gateway.payer;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import meridian.client.Answer;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settlement;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.gateway.record.PaymentLog;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// What one shard's payments have to do with their payees. A turn's offers go to the bank's hub in one parcel.
final class OfferErrands {
    private final PaymentLog log;
    private final BiConsumer<OpenPayment, PaymentEvent> later;
    private List<Offers.Bid> bids = new ArrayList<>();
    private @Nullable Offers offers;

    /// @param later gives an event to a payment in a later turn. Any thread may call it
    OfferErrands(PaymentLog log, BiConsumer<OpenPayment, PaymentEvent> later) {
        this.log = log;
        this.later = later;
    }

    void offer(OpenPayment payment, PaymentState.Asking asking) {
        var way = (PayWay.ByOffer) payment.terms.way();
        PaymentPlan.Text text = requireNonNull(payment.plan.text());
        Instruction sent = payment.sent();
        Seal seal = asking.seal();
        LongFunction<Ticket> until = deadlineMs ->
                way.parts().vouchers().issue(text.payee(), asking.pay().id(), sent.amount(), seal, deadlineMs);
        Ticket ticket = until.apply(asking.deadlineMs());
        boolean mayWait = way.mayWait() && payment.terms.gateway().agents().fifth() != null;
        if (payment.ticket == null) log.offered(payment.plan.forRecord(), ticket, seal);
        payment.ticket = ticket;
        offers = way.parts().offers();
        bids.add(new Offers.Bid(
                new Offers.Terms(ticket.ref(), ticket.id(), requireNonNull(sent.from()), text.payee(), sent.amount()),
                asking.deadlineMs(),
                text.latestMs(),
                way.isShownFirst(),
                mayWait,
                payment.cohort.hasRoom(),
                letterOf(ticket, seal, text, mayWait),
                deadlineMs -> letterOf(until.apply(deadlineMs), seal, text, mayWait),
                heard -> later.accept(payment, heard)));
    }

    private static byte[] letterOf(Ticket ticket, Seal seal, PaymentPlan.Text text, boolean mayWait) {
        return Note.encode(new Note.Offer(
                ticket.id(),
                Seal.keyIdOf(seal.reference()).orElseThrow(),
                Bytes.fromHex(seal.salt(), Seal.SALT_BYTES),
                ticket.deadlineMs(),
                ticket.voucher(),
                new Bytes(text.xml()),
                true,
                mayWait));
    }

    void flush() {
        if (offers == null || bids.isEmpty()) return;
        offers.send(bids);
        bids = new ArrayList<>();
    }

    void save(OpenPayment payment, PaymentState.Saving saving) {
        Runnable goOn = () -> later.accept(payment, new PaymentEvent.GoOn());
        if (payment.terms.way() instanceof PayWay.AsReturn(BeforeSigning hook))
            hook.run(saving.transfer(), saving.seal(), goOn);
        else partsOf(payment).safekeeping().save(saving.transfer(), saving.seal(), xmlOf(payment), goOn);
    }

    void tell(OpenPayment payment, Settlement paid) {
        partsOf(payment)
                .safekeeping()
                .tell(
                        paid,
                        payment.sent().content(),
                        payment.payeeBy(paid.stored()),
                        xmlOf(payment),
                        isSafe -> later.accept(payment, new PaymentEvent.Told(isSafe)));
    }

    /// A payee finds its credit in its feed. Of any other end of its offer it is told, once.
    void settled(OpenPayment payment, Settlement settlement) {
        Ticket ticket = payment.ticket;
        if (payment.plan.text() != null && !payment.isInRecord)
            log.settled(payment.terms.gateway(), payment.terms.keys(), payment.plan.forRecord(), ticket, settlement);
        payment.isInRecord = true;
        if (ticket == null) return;
        payment.ticket = null;
        Answer answer = settlement.answer();
        int asked = requireNonNull(payment.plan.text()).payee();
        boolean isUsed = answer.status().isCertified() && settlement.id().equals(ticket.id());
        boolean isCredited = answer.isApplied() && payment.payeeBy(settlement.stored()) == asked;
        if (isUsed && !isCredited) partsOf(payment).vouchers().show(ticket.ref(), answer, asked);
        else if (!isUsed)
            settlement
                    .overtakenBy()
                    .ifPresent(why -> partsOf(payment).vouchers().endAsDuplicate(ticket, asked, why));
    }

    private static OfferParts partsOf(OpenPayment payment) {
        return ((PayWay.ByOffer) payment.terms.way()).parts();
    }

    private static byte[] xmlOf(OpenPayment payment) {
        return requireNonNull(payment.plan.text()).xml();
    }
}
