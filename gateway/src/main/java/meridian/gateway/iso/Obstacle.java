package meridian.gateway.iso;

import java.util.Locale;

/// Why a transaction that was read cannot become a transfer on this ledger.
public enum Obstacle {
    WRONG_CURRENCY("AM03", true),
    ZERO_AMOUNT("AM01", true),
    /// Finer than the currency's minor unit, or too large.
    INVALID_AMOUNT("AM12", true),
    NO_PAYER_ACCOUNT("AC02", true),
    NO_PAYEE_ACCOUNT("AC03", true),
    /// The settlement date is no date, or a time to settle by, or from, has no date or no offset from UTC.
    UNCLEAR_SETTLEMENT_TIME("DT01", true),
    /// It is one of several [Twins], and their ids belong to another message.
    ID_REUSED("AM05", true),
    /// It is the first of several [Twins], and another bank pays it.
    PAID_BY_ANOTHER_BANK("NARR", true),
    /// It is one of several [Twins], and the first has left its id unused, for any message to take.
    FIRST_TWIN_INVALID("", false),
    NOT_YET_DUE("", false),
    CONTROL_SUM_MISMATCH("AM10", false),
    UNKNOWN_PAYER_BANK("DNOR", false),
    UNKNOWN_PAYEE_BANK("CNOR", false),
    UNKNOWN_PAYER_ACCOUNT("AC02", false),
    UNKNOWN_PAYEE_ACCOUNT("AC03", false);

    private final String code;
    private final boolean permanent;

    Obstacle(String code, boolean permanent) {
        this.code = code;
        this.permanent = permanent;
    }

    /// The ISO 20022 status reason, if it [#canReject].
    String code() {
        return code;
    }

    /// Otherwise the transaction only has to wait.
    boolean canReject() {
        return !code.isEmpty();
    }

    /// Whether it follows from the transaction's own fields. Otherwise another directory, header or hour would let
    /// the same transaction through.
    public boolean isPermanent() {
        return permanent;
    }

    /// The stable spelling in files and APIs.
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
