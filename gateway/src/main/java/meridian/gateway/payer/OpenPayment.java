package meridian.gateway.payer;

import java.util.ArrayList;
import java.util.List;
import meridian.gateway.iso.Instruction;
import meridian.gateway.letter.Ticket;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// A [PaymentMachine] on its shard, with those who wait for it. It refers to a call only until that is answered.
final class OpenPayment {
    final PaymentMachine machine;
    final PaymentPlan plan;
    final PayTerms terms;
    final Cohort cohort;

    /// In its call.
    final int position;

    /// The slot that began it, and the resends that have joined.
    final List<CallPart.Slot> slots = new ArrayList<>(1);

    /// Later transactions of its call that have its id and another content. They begin once it has ended.
    List<OpenPayment> followers = List.of();

    PaymentState state = new PaymentState.New();

    /// By when each of its steps ends.
    long endNanos;

    /// Under which resends find it, or null if none can.
    @Nullable
    Object key;

    /// Null until it has been offered.
    @Nullable
    Ticket ticket;

    /// Whether the record has had its end.
    boolean isInRecord;

    OpenPayment(CallPart.Slot first, Cohort cohort) {
        plan = first.plan;
        terms = first.part().terms;
        position = first.position;
        this.cohort = cohort;
        machine = new PaymentMachine(plan, terms);
        endNanos = terms.endNanos();
        join(first);
        first.hasBegunIt = true;
    }

    void join(CallPart.Slot slot) {
        slot.payment = this;
        slot.hasBegunIt = false;
        slots.add(slot);
    }

    Instruction sent() {
        return plan.sent();
    }

    /// The bank that was paid, which the directory may no longer give.
    int payeeBy(Operation.@Nullable Transfer stored) {
        if (stored != null) return stored.to().bank();
        return plan.text() == null ? sent().payeeBank() : plan.text().payee();
    }
}
