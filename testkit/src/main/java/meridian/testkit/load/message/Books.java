package meridian.testkit.load.message;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.util.UUID;
import meridian.protocol.operation.AccountId;
import meridian.testkit.load.message.Trace.Fact;
import meridian.testkit.load.traffic.TransferFields;

/// A payee's books. They hold each offer and outcome against the script, and credit a payment once, though a gateway
/// may
/// repeat itself and each of the bank's gateways tells of every credit.
final class Books {
    /// Not of this run.
    static final int FOREIGN = -1;

    private final Scene scene;
    private final Trace trace;
    private final int bank;
    private final LongObjectMap<Integer> paymentsById;

    Books(Scene scene, int bank) {
        this.scene = scene;
        this.bank = bank;
        trace = scene.trace();
        // A bank is paid about as often as it pays, and a table that grew in mid-run would hold up its thread.
        paymentsById =
                new LongObjectHashMap<>(16 + scene.script().paymentsOf(bank).count() * 3 / 2, 0.75f);
    }

    /// Returns the payment that is offered, or [#FOREIGN].
    int offered(InboxMessage offer, long nowNanos) {
        int payment = scene.script().paymentIn(offer.xml);
        UUID id = UUID.fromString(offer.id);
        paymentsById.put(keyOf(id), Integer.valueOf(payment));
        if (payment == FOREIGN) return FOREIGN;
        TransferFields sent = scene.script().describe(payment);
        if (!hasTerms(offer, sent)
                || !Wording.hasCreditor(offer.xml, scene.script().wordingOf(payment)))
            scene.wrong(payment, () -> "was not offered as it was sent: " + offer);
        if (AccountId.bankOf(sent.to) != bank) return FOREIGN;
        if (!trace.has(payment, Fact.OFFER_AT)) {
            trace.set(payment, Fact.OFFER_AT, nowNanos);
            trace.set(payment, Fact.OFFER_ID_HIGH, id.getMostSignificantBits());
            trace.set(payment, Fact.OFFER_ID_LOW, id.getLeastSignificantBits());
        } else if (trace.get(payment, Fact.OFFER_ID_LOW) != id.getLeastSignificantBits()) {
            scene.wrong(payment, () -> "was offered again under another id: " + offer);
        }
        return payment;
    }

    /// @param offered the payment of the open offer that has this `ref`, or [#FOREIGN] if there is none
    void ended(InboxMessage outcome, int offered, long nowNanos) {
        boolean isCredit = outcome.status.equals("ACSC");
        Integer payment = paymentsById.get(keyOf(UUID.fromString(outcome.id)));
        if (offered != FOREIGN && (payment == null || payment != offered)) {
            scene.wrong(offered, () -> "ended under another id: " + outcome);
        } else if (payment == null) {
            if (isCredit && outcome.height > scene.startHeight())
                scene.findings().add(() -> "a payee was credited with what it was never offered: " + outcome);
        } else if (payment != FOREIGN) {
            if (isCredit) credit(payment, outcome, offered != FOREIGN, nowNanos);
            else reject(payment, outcome, nowNanos);
        }
    }

    private void credit(int payment, InboxMessage credit, boolean isOpen, long nowNanos) {
        long place = Trace.place(credit.height, credit.index);
        if (!hasTerms(credit, scene.script().describe(payment)) || !credit.reason.isEmpty())
            scene.wrong(payment, () -> "was not credited as it was sent: " + credit);
        if (trace.has(payment, Fact.OUTCOME)) {
            boolean isRepeat = trace.get(payment, Fact.OUTCOME) == Ending.PAID.number()
                    && trace.get(payment, Fact.OUTCOME_PLACE) == place
                    && trace.get(payment, Fact.CREDIT_REF) == credit.ref.hashCode();
            if (!isRepeat) scene.wrong(payment, () -> "was credited after it had ended: " + credit);
            return;
        }
        if (!isOpen) scene.wrong(payment, () -> "was credited under a ref that was never offered: " + credit);
        trace.set(payment, Fact.OUTCOME, Ending.PAID.number());
        trace.set(payment, Fact.OUTCOME_AT, nowNanos);
        trace.set(payment, Fact.OUTCOME_PLACE, place);
        trace.set(payment, Fact.CREDIT_REF, credit.ref.hashCode());
    }

    private void reject(int payment, InboxMessage rejection, long nowNanos) {
        Ending ending = Ending.of(
                rejection.status,
                rejection.code,
                rejection.reason,
                scene.script().rejectionOf(payment));
        if (ending.equals(Ending.UNEXPLAINED))
            scene.wrong(payment, () -> "ended at its payee as nothing explains: " + rejection);
        if (trace.get(payment, Fact.OUTCOME) == Ending.PAID.number())
            scene.wrong(payment, () -> "was rejected after it had been credited: " + rejection);
        if (trace.has(payment, Fact.OUTCOME)) return;
        trace.set(payment, Fact.OUTCOME, ending.number());
        trace.set(payment, Fact.OUTCOME_AT, nowNanos);
    }

    private boolean hasTerms(InboxMessage message, TransferFields sent) {
        return AccountId.bankOf(sent.to) == bank
                && message.from.equals(scene.spellings().banks().get(AccountId.bankOf(sent.from)))
                && message.amount.equals(scene.spellings().format(sent.amount))
                && message.account.equals(scene.spellings().format(AccountId.ofKey(sent.to)));
    }

    static long keyOf(UUID id) {
        return id.getMostSignificantBits() ^ id.getLeastSignificantBits();
    }
}
