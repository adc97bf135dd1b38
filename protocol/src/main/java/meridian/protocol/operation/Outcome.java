package meridian.protocol.operation;

import java.util.Locale;
import meridian.protocol.wire.MalformedException;

/// The certified, final result of one operation. Its position here is its one-byte code, so new
/// outcomes go last. All but the first two are declines, which change nothing.
public enum Outcome {
    APPLIED,
    CANCELLED,
    INSUFFICIENT_FUNDS,
    UNKNOWN_PAYER,
    UNKNOWN_PAYEE,
    INVALID_AMOUNT,
    /// The supply would no longer fit 63 bits.
    OVERFLOW,
    PAYER_FROZEN,
    PAYEE_FROZEN,
    PAYER_CLOSED,
    PAYEE_CLOSED,
    DEADLINE_PASSED,
    /// Another transfer of the same linked group was declined.
    LINKED_DECLINED,
    UNKNOWN_ACCOUNT,
    ACCOUNT_EXISTS,
    ACCOUNT_CLOSED,
    BALANCE_NOT_ZERO,
    QUOTA_EXCEEDED,
    HOLD_EXISTS,
    /// Never placed, already decided, expired, or placed on other terms.
    UNKNOWN_HOLD,
    NOT_APPROVED,
    REFERENCE_USED,
    WRONG_DAY,
    /// An approval lacks the signature of its bank's treasury key on exactly its terms.
    NOT_SIGNED,
    /// A bank approved money for one of its own accounts.
    OWN_ACCOUNT,
    /// A hold would last longer than the ledger allows.
    EXPIRY_TOO_FAR,
    /// The consortium has suspended the payee's bank, which could not return the money. From version 3 of the rules.
    PAYEE_BANK_SUSPENDED,
    /// A participant approved funding, or voted to close the day. From version 3 of the rules.
    NOT_A_GOVERNOR,
    /// A vote to close a day that closes by itself. From version 3 of the rules.
    DAY_IS_SCHEDULED,
    /// A hold cannot be posted while its payer's bank is suspended. From version 4 of the rules.
    PAYER_BANK_SUSPENDED,
    /// The payee has just been credited with a copy of this payment. From version 5 of the rules.
    ALREADY_CREDITED,
    /// The ledger can no longer tell whether it has since the payee looked. From version 5 of the rules.
    ACCEPTANCE_TOO_OLD;

    private static final Outcome[] BY_CODE = values();

    private final String label = name().toLowerCase(Locale.ROOT);

    public static Outcome of(byte code) {
        if (code < 0 || code >= BY_CODE.length) throw new MalformedException("unknown outcome " + code);
        return BY_CODE[code];
    }

    public byte code() {
        return (byte) ordinal();
    }

    public boolean isDecline() {
        return this != APPLIED && this != CANCELLED;
    }

    /// `applied`, `cancelled` or `declined`.
    public String status() {
        return isDecline() ? "declined" : label;
    }

    /// A decline's stable code, such as `insufficient_funds`; otherwise empty.
    public String reason() {
        return isDecline() ? label : "";
    }
}
