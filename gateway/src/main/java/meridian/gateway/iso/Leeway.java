package meridian.gateway.iso;

import java.time.Duration;

/// When a payment that may wait is to be paid. It has no limit of an instant payment.
///
/// @param dueMs as far as that can be told in advance
/// @param deadlineMs its own, and at most [#LONGEST_WAIT] after it is stamped and due
/// @param isOnlyDated whether nothing but its date lets it wait
public record Leeway(long dueMs, long deadlineMs, boolean isOnlyDated) {
    /// Well within the time for which a payee remembers its credits.
    static final Duration LONGEST_WAIT = Duration.ofDays(30);
}
