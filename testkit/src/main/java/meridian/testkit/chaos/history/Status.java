package meridian.testkit.chaos.history;

import java.util.Locale;

/// The API's statuses, and what else can come of a call.
public enum Status {
    APPLIED,
    DECLINED,
    CANCELLED,
    PENDING,
    /// `refused` with `"unused": true`.
    REFUSED,
    UNKNOWN,
    CONFLICT,
    INVALID,
    /// The id is proven unused.
    UNUSED,
    /// The connection broke, or the answer was an error that leaves the outcome open.
    FAILED,
    /// No answer came in time, so the gateway may yet receive the call.
    TIMED_OUT,
    /// `refused` without that claim.
    NOT_SENT;

    public static Status of(String text) {
        return valueOf(text.toUpperCase(Locale.ROOT));
    }

    public boolean isCertified() {
        return this == APPLIED || this == DECLINED || this == CANCELLED;
    }

    /// Whether this attempt was never sent.
    public boolean isTurnedAway() {
        return this == REFUSED || this == NOT_SENT || this == UNKNOWN;
    }
}
