package meridian.testkit.load.message;

import java.util.stream.IntStream;
import meridian.testkit.load.message.Script.Range;
import meridian.testkit.load.message.Trace.Fact;

/// A payment's wait: from when it was due until its payer had its status and its payee its credit, less the time that
/// the payee thought. Only the script's time is taken off, so a generator that is late makes no wait shorter.
record Timing(Script script, Trace trace) {
    /// Whether the payer has its final status and, if that is `ACSC`, the payee its credit.
    boolean hasEnded(int payment) {
        return trace.has(payment, Fact.STATUS) && (!isPaid(payment) || trace.has(payment, Fact.OUTCOME));
    }

    /// Whether it was accepted by its payee's system, paid and credited.
    boolean hasEveryPhase(int payment) {
        return isPaid(payment) && hasEnded(payment) && trace.has(payment, Fact.VERDICT_AT);
    }

    long endNanos(int payment) {
        return Math.max(trace.get(payment, Fact.STATUS_AT), isPaid(payment) ? trace.get(payment, Fact.OUTCOME_AT) : 0);
    }

    /// The payer gets all statuses of a message in one answer, which waits for the payee that thinks longest.
    long longestThoughtNanos(Range message) {
        return IntStream.range(message.first(), message.end())
                .mapToLong(payment -> thoughtNanos(payment, trace.get(payment, Fact.STATUS_AT)))
                .max()
                .orElseThrow();
    }

    /// Of a payment that has ended.
    long waitNanos(int payment, long longestThoughtNanos) {
        long end = trace.get(payment, Fact.STATUS_AT) - longestThoughtNanos;
        long creditNanos = trace.get(payment, Fact.OUTCOME_AT);
        if (isPaid(payment)) end = Math.max(end, creditNanos - thoughtNanos(payment, creditNanos));
        return end - script.dueNanos(payment);
    }

    /// Of one that has not. It is never less than the scheme's limit, however soon the run gave up.
    long waitSoFarNanos(int payment, long nowNanos) {
        return Math.max(Script.LIMIT_NANOS, nowNanos - script.dueNanos(payment));
    }

    boolean wasAnsweredInTime(int payment) {
        return trace.has(payment, Fact.VERDICT_AT)
                && trace.get(payment, Fact.VERDICT_AT) < script.dueNanos(payment) + Script.LIMIT_NANOS;
    }

    private long thoughtNanos(int payment, long untilNanos) {
        if (!trace.has(payment, Fact.OFFER_AT)) return 0;
        return Math.clamp(untilNanos - trace.get(payment, Fact.OFFER_AT), 0, script.thoughtNanos(payment));
    }

    private boolean isPaid(int payment) {
        return trace.get(payment, Fact.STATUS) == Ending.PAID.number();
    }
}
