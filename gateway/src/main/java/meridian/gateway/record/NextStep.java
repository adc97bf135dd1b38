package meridian.gateway.record;

import static java.util.Objects.requireNonNull;

import java.util.Locale;

/// What a bank's system is to do about a payment. `docs/record.md` has each.
public enum NextStep {
    /// Sent and paid.
    DEBIT,
    /// Sent and rejected.
    RELEASE,
    /// Sent, and not known to have ended.
    RESEND,
    /// Received and paid, with its message.
    CREDIT,
    /// Received and paid with no word to this bank, so only the account says whose it is.
    CREDIT_ACCOUNT,
    /// Received and paid. It is told again once its message is here.
    AWAIT_MESSAGE,
    /// Received and rejected.
    FORGET,
    WAIT,
    /// A person must look, since it may have been paid otherwise, or not as it was accepted.
    INVESTIGATE;

    /// @param hasText whether its message can be read
    static NextStep of(RecordRow row, boolean hasText) {
        boolean isSent = row.subject().isSent();
        RecordRow.Paid paid = row.paid();
        RecordFact.Rejection rejection = row.rejection();
        if (paid == null && rejection == null) return isSent && !row.isQueued() ? RESEND : WAIT;
        if (paid == null) return requireNonNull(rejection).mayBePaid() ? INVESTIGATE : isSent ? RELEASE : FORGET;
        if (paid.isRepeat() || rejection != null || row.isPaidOtherwise()) return INVESTIGATE;
        if (isSent) return DEBIT;
        if (hasText) return CREDIT;
        if (row.lacksText()) return AWAIT_MESSAGE;
        return row.texts().isEmpty() ? CREDIT_ACCOUNT : INVESTIGATE;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
