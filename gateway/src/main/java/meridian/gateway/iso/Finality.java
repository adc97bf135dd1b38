package meridian.gateway.iso;

import meridian.client.Answer;
import meridian.client.Status;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;

/// What the certified operation under a payment's id shows its payer of the *payment*, which a copy may have under
/// another id. A bank refunds on `RJCT`, so only [Dead] gives that, and only [#of] makes one. `model/fates.py` checks
/// the rule.
public sealed interface Finality {
    /// Pending: its id is cancelled, but its other names are not taken yet. A resend takes them.
    String COPY_MAY_PAY = "copy_may_pay";

    Verdict verdict();

    record Paid() implements Finality {
        @Override
        public Verdict verdict() {
            return Verdict.PAID;
        }
    }

    /// No name of it has paid or can still pay. The bank's writer signs what takes a payment's names only while no copy
    /// has any of them, and signs no copy afterwards.
    final class Dead implements Finality {
        private final Verdict verdict;

        private Dead(Verdict verdict) {
            this.verdict = verdict;
        }

        @Override
        public Verdict verdict() {
            return verdict;
        }
    }

    /// Its id will never pay, and its fate is that of a copy.
    record AsAnother() implements Finality {
        @Override
        public Verdict verdict() {
            return Verdict.pending(Obstacle.POSSIBLE_DUPLICATE.label());
        }
    }

    /// Its id will never pay, but a copy may have, or may yet: see [Decision.Close].
    record Unclosed() implements Finality {
        @Override
        public Verdict verdict() {
            return Verdict.pending(COPY_MAY_PAY);
        }
    }

    /// By one receipt.
    ///
    /// @param used the payment's own transfer or cancel
    /// @param ofItsId what that says of the id alone
    /// @param isClosed whether [BookkeepingIds#ofClosing] is certified to be used
    static Finality of(Operation used, Verdict ofItsId, boolean isClosed) {
        if (!ofItsId.isRejection()) return new Paid();
        if (!(used instanceof Operation.Cancel cancel) || SealNames.areTakenBy(cancel.reference()))
            return new Dead(ofItsId);
        Reference seal = cancel.reference();
        boolean isSealed = Seal.keyIdOf(seal).isPresent();
        Obstacle why = isSealed ? Seal.reasonIn(seal).orElse(null) : null;
        if (why != null && why.yieldsToACopy()) return new AsAnother();
        // The rest are rejections by earlier releases, which had looked for copies, and whose word stands.
        boolean isByIdAlone = !isSealed || why == Obstacle.NOT_PAID_IN_TIME;
        return isByIdAlone && !isClosed ? new Unclosed() : new Dead(ofItsId);
    }

    /// The same of what the bank's own id holds, if that is the payment's transfer or cancel.
    static Finality of(Stored own, SaltKeys keys, boolean isClosed) {
        Answer told = own.operation() instanceof Operation.Cancel cancel
                ? Answer.uncertified(Status.CANCELLED, keys.reasonIn(cancel.reference()))
                : own.outcome();
        return of(own.operation(), Verdict.of(told), isClosed || own.isOfFirstRelease());
    }
}
