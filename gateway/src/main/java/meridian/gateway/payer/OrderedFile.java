package meridian.gateway.payer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import meridian.client.Turn;
import org.jspecify.annotations.Nullable;

/// Keeps the order of transactions that are paid unasked. They are submitted together once none is still looking, and
/// so are those that a rival has overtaken. Those that write nothing look at their ids last.
final class OrderedFile {
    private final CallPart part;
    private final List<OpenPayment> ready = new ArrayList<>();
    private final List<OpenPayment> behind = new ArrayList<>();

    /// Null once it has gone with the first submission.
    private @Nullable Turn turn;

    private int mayWrite;
    private boolean hasSubmitted;

    /// Why one could not look at its ids. Nothing of the file is submitted then, since the others would overtake it.
    private @Nullable Throwable failure;

    OrderedFile(CallPart part, @Nullable Turn turn) {
        this.part = part;
        this.turn = turn;
        mayWrite = part.slots.size();
        if (turn != null) part.hold();
    }

    void moved(OpenPayment payment, PaymentState from, PaymentEvent by) {
        if (from.mayWrite() && !payment.state.mayWrite()) mayWrite--;
        if (payment.state instanceof PaymentState.Submitted) ready.add(payment);
        if (payment.state instanceof PaymentState.Behind) behind.add(payment);
        if (hasSubmitted) return;
        boolean wasLooking = from instanceof PaymentState.Glancing || from instanceof PaymentState.Looking;
        if (wasLooking && by instanceof PaymentEvent.Failed(Throwable cause)) failure = cause;
        if (payment.state instanceof PaymentState.Broken(RuntimeException cause)) failure = cause;
    }

    /// Call it at the end of each turn in which any of them has moved.
    void advance(LedgerErrands ledger, BiConsumer<OpenPayment, PaymentEvent> step) {
        if (ready.size() == mayWrite && (mayWrite > 0 || turn != null)) submit(ledger, step);
        if (mayWrite > 0) return;
        for (OpenPayment each : drained(behind))
            step.accept(each, failure == null ? new PaymentEvent.Conclude() : new PaymentEvent.Failed(failure));
    }

    private void submit(LedgerErrands ledger, BiConsumer<OpenPayment, PaymentEvent> step) {
        List<OpenPayment> inOrder = drained(ready);
        Turn own = turn;
        turn = null;
        hasSubmitted = true;
        Runnable afterTurn = own == null ? () -> {} : part::release;
        if (failure == null) {
            ledger.submitFile(part.terms, inOrder, own, afterTurn);
            return;
        }
        for (OpenPayment each : inOrder) step.accept(each, new PaymentEvent.Failed(failure));
        afterTurn.run();
    }

    private static List<OpenPayment> drained(List<OpenPayment> some) {
        List<OpenPayment> all = some.stream()
                .sorted(Comparator.comparingInt(each -> each.position))
                .toList();
        some.clear();
        return all;
    }
}
