package meridian.client;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import meridian.protocol.operation.Outcome;

/// What a caller is told about one operation.
public enum Status {
    /// Certified: it took effect.
    APPLIED,
    /// Certified: it did not, and this id never will.
    DECLINED,
    /// Certified: the id was used up without a payment.
    CANCELLED,
    /// It may yet apply. Send it again with the same id, or cancel it.
    PENDING,
    /// This attempt was never signed. Another may have paid, unless the answer is [unused][Answer#unused], and one
    /// that has yet to arrive may still apply: see [Attempts].
    REFUSED,
    /// The id was used with other fields. Nothing changed.
    CONFLICT,
    /// Malformed, or not this bank's to ask for. Nothing changed.
    INVALID,
    /// The same, from a gateway that has cause to think that another may have paid the id.
    UNKNOWN,

    /// The id is behind the bank's [horizon][ClientSettings#idHorizon], so it was not signed now. It may have been paid
    /// before, which only the bank's feed can tell.
    EXPIRED;

    private static final Map<String, Status> BY_LABEL =
            Arrays.stream(values()).collect(toUnmodifiableMap(Status::label, status -> status));

    private final String label = name().toLowerCase(Locale.ROOT);

    /// The status with this [#label].
    ///
    /// @throws IllegalArgumentException if there is none
    public static Status labelled(String label) {
        Status status = BY_LABEL.get(label);
        if (status == null) throw new IllegalArgumentException("unknown status " + label);
        return status;
    }

    public static Status of(Outcome outcome) {
        if (outcome.isDecline()) return DECLINED;
        return outcome == Outcome.APPLIED ? APPLIED : CANCELLED;
    }

    /// Whether a certificate stands behind it, which also means that it never changes.
    public boolean isCertified() {
        return this == APPLIED || this == DECLINED || this == CANCELLED;
    }

    /// Whether sending the operation again can lead to another answer.
    public boolean isOpen() {
        return this == PENDING || isTurnedAway();
    }

    /// Whether this attempt was never signed.
    public boolean isTurnedAway() {
        return this == REFUSED || this == UNKNOWN;
    }

    /// The stable spelling in files and APIs.
    public String label() {
        return label;
    }
}
