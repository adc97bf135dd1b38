package meridian.testkit.load.message;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import meridian.protocol.operation.Outcome;

/// A payment's final status, as either bank hears it.
///
/// @param outcome what the ledger must then have under the payment's id
record Ending(Kind kind, Outcome outcome) {
    enum Kind {
        PAID,
        /// By the ledger, after the payee had accepted.
        DECLINED,
        /// By the payee's system, with the code that the script has.
        REJECTED,
        TIMED_OUT,
        /// For a cause that no payment of the script has.
        UNEXPLAINED
    }

    static final Ending PAID = new Ending(Kind.PAID, Outcome.APPLIED);
    static final Ending UNEXPLAINED = new Ending(Kind.UNEXPLAINED, Outcome.CANCELLED);

    private static final Ending REJECTED = new Ending(Kind.REJECTED, Outcome.CANCELLED);
    private static final Ending TIMED_OUT = new Ending(Kind.TIMED_OUT, Outcome.CANCELLED);
    private static final Set<String> LATE = Set.of("payee_silent", "too_late_to_ask", "not_paid_in_time");
    private static final List<Ending> ALL = all();

    private static List<Ending> all() {
        var all = new ArrayList<>(List.of(PAID, REJECTED, TIMED_OUT, UNEXPLAINED));
        for (Outcome outcome : Outcome.values()) {
            if (outcome.isDecline())
                all.add(new Ending(outcome == Outcome.DEADLINE_PASSED ? Kind.TIMED_OUT : Kind.DECLINED, outcome));
        }
        return List.copyOf(all);
    }

    /// @param scripted the code with which the payee's system rejects this payment, or empty text
    static Ending of(String status, String code, String reason, String scripted) {
        if (status.equals("ACSC")) return reason.isEmpty() ? PAID : UNEXPLAINED;
        if (!status.equals("RJCT")) return UNEXPLAINED;
        if (LATE.contains(reason)) return TIMED_OUT;
        if (reason.equals("rejected_by_payee")) {
            // The payee's gateway gives this code itself, to an offer that is too late for its system.
            if (code.equals("TM01")) return TIMED_OUT;
            return !scripted.isEmpty() && code.equals(scripted) ? REJECTED : UNEXPLAINED;
        }
        return ALL.stream()
                .filter(each ->
                        each.outcome.isDecline() && each.outcome.reason().equals(reason))
                .findFirst()
                .orElse(UNEXPLAINED);
    }

    /// For the [Trace], so never zero.
    long number() {
        return ALL.indexOf(this) + 1L;
    }

    static Ending numbered(long number) {
        return ALL.get((int) number - 1);
    }
}
