package meridian.testkit.load.message;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.util.UUID;
import meridian.client.Basis;
import meridian.testkit.load.message.Ending.Kind;
import meridian.testkit.load.message.Trace.Fact;
import meridian.testkit.load.traffic.AnswerLog;
import meridian.testkit.load.traffic.Answers;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.TransferFields;
import org.jspecify.annotations.Nullable;

/// Holds what each payer heard against what its payee did and heard. As [Traffic], it gives the payments under the
/// ledger's ids, for the replay that checks their places and the balances.
final class Audit implements Traffic {
    private final Scene scene;
    private final Script script;
    private final Trace trace;

    /// Few runs need it.
    private @Nullable LongObjectMap<Integer> paymentsById;

    Audit(Scene scene) {
        this.scene = scene;
        script = scene.script();
        trace = scene.trace();
    }

    void compareBothSides() {
        for (int payment = 0; payment < script.total(); payment++) {
            Ending status = endingOf(payment, Fact.STATUS);
            Ending outcome = endingOf(payment, Fact.OUTCOME);
            if (status != null && outcome != null) compare(payment, status, outcome);
            Ending known = status != null ? status : outcome;
            if (known != null) checkConsent(payment, known.kind());
            checkIds(payment);
        }
    }

    private void compare(int payment, Ending status, Ending outcome) {
        if (status.outcome() != outcome.outcome())
            scene.wrong(payment, () -> "was " + status + " at its payer and " + outcome + " at its payee");
        else if (status.equals(Ending.PAID)
                && trace.get(payment, Fact.STATUS_PLACE) != trace.get(payment, Fact.OUTCOME_PLACE))
            scene.wrong(payment, () -> "was debited at one place and credited at another");
    }

    private void checkConsent(int payment, Kind kind) {
        if (kind == Kind.TIMED_OUT || kind == Kind.UNEXPLAINED) return;
        if (!trace.has(payment, Fact.VERDICT_AT))
            scene.wrong(payment, () -> "was " + kind + " though its payee gave no verdict");
        else if (kind != Kind.REJECTED && !script.rejectionOf(payment).isEmpty())
            scene.wrong(payment, () -> "was " + kind + " though its payee rejected it");
    }

    private void checkIds(int payment) {
        UUID id = idOf(payment);
        if (trace.has(payment, Fact.OFFER_AT) && !id.equals(idIn(payment, Fact.OFFER_ID_HIGH, Fact.OFFER_ID_LOW)))
            scene.wrong(payment, () -> "was offered under another id than " + id);
        if (trace.has(payment, Fact.STATUS) && !id.equals(idIn(payment, Fact.STATUS_ID_HIGH, Fact.STATUS_ID_LOW)))
            scene.wrong(payment, () -> "got its status under another id than " + id);
    }

    /// What the payers were told of the payments that the ledger had to decide.
    AnswerLog answers() {
        var answers = new AnswerLog();
        for (int payment = 0; payment < script.total(); payment++) {
            Ending status = endingOf(payment, Fact.STATUS);
            long place = trace.get(payment, Fact.STATUS_PLACE);
            if (status == null || !isForTheLedger(status) || place == 0) continue;
            int bank = script.payerOf(payment);
            answers.add(new Answers(
                    bank,
                    payment - script.paymentsOf(bank).first(),
                    1,
                    status.outcome().code(),
                    Trace.heightOf(place),
                    Trace.indexOf(place),
                    Basis.COMMIT,
                    0));
        }
        return answers;
    }

    private static boolean isForTheLedger(@Nullable Ending ending) {
        return ending == null || ending.kind() == Kind.PAID || ending.kind() == Kind.DECLINED;
    }

    private @Nullable Ending endingOf(int payment, Fact side) {
        return trace.has(payment, side) ? Ending.numbered(trace.get(payment, side)) : null;
    }

    /// Its UETR, or else what a gateway has derived.
    private UUID idOf(int payment) {
        if (Dialect.ofBank(script.payerOf(payment)).has(Dialect.Trait.UETR)) {
            TransferFields sent = script.describe(payment);
            return new UUID(sent.idHigh, sent.idLow);
        }
        return trace.has(payment, Fact.STATUS)
                ? idIn(payment, Fact.STATUS_ID_HIGH, Fact.STATUS_ID_LOW)
                : idIn(payment, Fact.OFFER_ID_HIGH, Fact.OFFER_ID_LOW);
    }

    private UUID idIn(int payment, Fact high, Fact low) {
        return new UUID(trace.get(payment, high), trace.get(payment, low));
    }

    @Override
    public int banks() {
        return script.banks();
    }

    @Override
    public int count(int bank) {
        return script.paymentsOf(bank).count();
    }

    @Override
    public long dueNanos(int bank, int sequence) {
        return script.dueNanos(script.paymentsOf(bank).first() + sequence);
    }

    @Override
    public void describe(int bank, int sequence, TransferFields into) {
        int payment = script.paymentsOf(bank).first() + sequence;
        TransferFields sent = script.describe(payment);
        UUID id = idOf(payment);
        into.idHigh = id.getMostSignificantBits();
        into.idLow = id.getLeastSignificantBits();
        into.from = sent.from;
        into.to = sent.to;
        into.amount = sent.amount;
    }

    @Override
    public boolean mayRepeatIds() {
        return false;
    }

    /// It knows only the payments that a payee has accepted and nobody has heard rejected, so the replay takes any
    /// other
    /// transfer for wrong.
    @Override
    public int sequenceOf(int bank, long idHigh, long idLow) {
        if (paymentsById == null) paymentsById = accepted();
        Integer payment = paymentsById.get(Books.keyOf(new UUID(idHigh, idLow)));
        return payment == null || script.payerOf(payment) != bank
                ? -1
                : payment - script.paymentsOf(bank).first();
    }

    private LongObjectMap<Integer> accepted() {
        var accepted = new LongObjectHashMap<Integer>();
        for (int payment = 0; payment < script.total(); payment++) {
            boolean isAccepted = trace.has(payment, Fact.VERDICT_AT)
                    && script.rejectionOf(payment).isEmpty();
            if (isAccepted
                    && isForTheLedger(endingOf(payment, Fact.STATUS))
                    && isForTheLedger(endingOf(payment, Fact.OUTCOME)))
                accepted.put(Books.keyOf(idOf(payment)), Integer.valueOf(payment));
        }
        return accepted;
    }
}
