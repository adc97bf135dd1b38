package meridian.gateway.payer;

import java.util.ArrayList;
import java.util.List;
import meridian.gateway.iso.Settlement;
import meridian.gateway.letter.SignedVerdict;
import meridian.gateway.shard.Deadline;
import org.jspecify.annotations.Nullable;

/// Those of a call's transactions that belong to one shard, which has it from the moment that it is sent there.
final class CallPart {
    /// One transaction's place in its call.
    final class Slot {
        final int position;
        final PaymentPlan plan;

        /// Null unless it waits for one.
        @Nullable
        OpenPayment payment;

        /// Otherwise it is a resend that has joined that payment.
        boolean hasBegunIt;

        private Slot(int position, PaymentPlan plan) {
            this.position = position;
            this.plan = plan;
        }

        CallPart part() {
            return CallPart.this;
        }

        void answer(Settlement settlement, @Nullable SignedVerdict verdict) {
            payment = null;
            call.answer(position, settlement, verdict);
            release();
        }
    }

    final PayCall call;
    final PayTerms terms;
    final List<Slot> slots = new ArrayList<>(1);

    @Nullable
    Deadline<Runnable> deadline;

    private int open;

    CallPart(PayCall call, PayTerms terms) {
        this.call = call;
        this.terms = terms;
        call.partMade();
    }

    void add(int position, PaymentPlan plan) {
        slots.add(new Slot(position, plan));
        hold();
    }

    /// It is not answered before a matching [#release].
    void hold() {
        open++;
    }

    void release() {
        if (--open > 0) return;
        if (deadline != null) deadline.cancel();
        call.partAnswered();
    }
}
