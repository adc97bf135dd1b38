package meridian.gateway.payer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import meridian.client.Turn;
import meridian.gateway.iso.LedgerCalls;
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

    /// Why one could not find out whether it is to be paid. A resend may pay it, so nothing new of the file is
    /// submitted, and the file's turn does not pass.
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
        // An id that is open is ahead of the file already, and one that has expired would hold it up for good.
        if (by instanceof PaymentEvent.Failed(Throwable cause)
                && LedgerCalls.whyStillOpen(cause).isEmpty()) failure = cause;
        if (payment.state instanceof PaymentState.Broken(RuntimeException cause)) failure = cause;
    }

    /// Call it at the end of each turn in which any of them has moved.
    void advance(LedgerErrands ledger, BiConsumer<OpenPayment, PaymentEvent> step) {
        if (ready.size() == mayWrite && (mayWrite > 0 || turn != null)) submit(ledger, step);
        if (mayWrite > 0) return;
        for (OpenPayment each : drained(behind)) step.accept(each, new PaymentEvent.Conclude());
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
        var resent = new ArrayList<OpenPayment>();
        for (OpenPayment each : inOrder) {
            if (each.machine.isResent()) resent.add(each);
            else step.accept(each, new PaymentEvent.Failed(failure));
        }
        if (resent.isEmpty()) afterTurn.run();
        else ledger.submitFile(part.terms, resent, null, afterTurn);
    }

    private static List<OpenPayment> drained(List<OpenPayment> some) {
        List<OpenPayment> all = some.stream()
                .sorted(Comparator.comparingInt(each -> each.position))
                .toList();
        some.clear();
        return all;
    }
}
