package meridian.gateway.payer;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import meridian.client.Status;
import meridian.client.UnavailableException;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Settlement;
import meridian.gateway.limit.Debit;
import meridian.gateway.limit.Spender;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// Puts one shard's payments to the limits of their tokens, with one question for each token and turn.
final class LimitErrands {
    /// A file that is paid in its order is asked about by itself, since it ends with its call.
    private record Sort(Spender spender, long endNanos) {}

    private final Loop loop;
    private final LedgerErrands ledger;
    private Map<Sort, List<OpenPayment>> wanted = new LinkedHashMap<>();

    LimitErrands(Loop loop, LedgerErrands ledger) {
        this.loop = loop;
        this.ledger = ledger;
    }

    void want(OpenPayment payment) {
        var sort =
                new Sort(requireNonNull(payment.terms.spender()), payment.terms.outlivesCall() ? 0 : payment.endNanos);
        wanted.computeIfAbsent(sort, _ -> new ArrayList<>()).add(payment);
    }

    void flush() {
        if (wanted.isEmpty()) return;
        Map<Sort, List<OpenPayment>> all = wanted;
        wanted = new LinkedHashMap<>();
        all.forEach((sort, payments) -> ask(sort.spender, payments));
    }

    private void ask(Spender spender, List<OpenPayment> payments) {
        var debits = new ArrayList<Debit>(payments.size());
        boolean isAnyResent = false;
        long leftNanos = 0;
        for (OpenPayment each : payments) {
            debits.add(((PaymentState.Counting) each.state).debit());
            isAnyResent |= each.machine.isResent();
            leftNanos = Math.max(leftNanos, each.endNanos - loop.nanoTime());
        }
        boolean mayBeResent = isAnyResent;
        Duration left = Duration.ofNanos(leftNanos);
        ledger.onShard(
                () -> spender.admit(debits, mayBeResent, left),
                refusals -> {
                    for (int i = 0; i < payments.size(); i++) ledger.step(payments.get(i), eventOf(refusals.get(i)));
                },
                cause -> payments.forEach(each -> ledger.step(each, new PaymentEvent.Failed(cause))));
    }

    private static PaymentEvent eventOf(@Nullable Obstacle why) {
        if (why == null) return new PaymentEvent.GoOn();
        return why.isLimit()
                ? new PaymentEvent.NoVerdict(why)
                : new PaymentEvent.Failed(new UnavailableException("its token's limits could not be checked"));
    }

    /// A resend that hears of the rejection gives it back too, since the gateway that counted it may be gone.
    static void ended(OpenPayment payment, Settlement settlement) {
        Spender spender = payment.terms.spender();
        Status status = settlement.answer().status();
        Instruction sent = payment.sent();
        if (spender == null || sent.from() == null || (status != Status.DECLINED && status != Status.CANCELLED)) return;
        spender.giveBack(
                new Debit(settlement.id(), sent.from(), sent.amount()),
                payment.terms.gateway().lineage());
    }
}
