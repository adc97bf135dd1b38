package meridian.gateway.iso;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/// Why a status in a payee's pacs.002 has changed nothing, and what its system should do. An `AddtlInf` has room for
/// 105 characters of advice.
public enum NotTaken {
    UNKNOWN_PAYMENT(404, "no offer agrees with all of it; give its 'ref' as AcctSvcrRef, or ask by its 'ticket'"),
    AMBIGUOUS_PAYMENT(404, "it may mean more than one payment; give the offer's 'ref' as AcctSvcrRef"),
    MISSING_REF(400, "an acceptance gives its offer's 'ref' as AcctSvcrRef, in a TxInfAndSts of its own"),
    UNKNOWN_ACCOUNT(
            400, "OrgnlTxRef/CdtrAcct is neither the offer's account nor, by the directory, one of this bank's"),
    UNKNOWN_BANK(400, "InstgAgt or InstdAgt names no one bank of this ledger"),
    NOT_A_VERDICT(400, "this status neither accepts nor rejects; send ACCP or RJCT by the offer's deadline"),
    NOT_POSTED(400, "the payer cannot be told this; send ACCP only to credit the customer, and otherwise RJCT"),
    UNKNOWN_STATUS(400, "it has no ISO 20022 status, in TxSts or in the GrpSts of its own message; send ACCP or RJCT"),
    CONFLICTING_STATUSES(
            400, "the report both accepts this payment and objects to it; send ACCP with no reason, or RJCT"),
    MALFORMED_MESSAGE(400, "a part of it cannot be read"),
    ALREADY_ACCEPTED(
            409, "the first verdict accepted it and stands; once it is ACSC, give the money back with a pacs.004"),
    TOO_MANY_ELEMENTS(413, "its statuses mean the same offers over 20,000 times; give each offer's 'ref', or split it"),
    UNAVAILABLE(503, "the gateway cannot compare this verdict yet; send it again");

    private final int httpStatus;
    private final String advice;

    NotTaken(int httpStatus, String advice) {
        this.httpStatus = httpStatus;
        this.advice = advice;
    }

    public static Optional<NotTaken> in(Pacs002.Entry answer) {
        String detail = answer.verdict().detail();
        return Stream.of(values())
                .filter(each -> !answer.verdict().isRejection() && each.name().equalsIgnoreCase(detail))
                .findFirst();
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public int httpStatus() {
        return httpStatus;
    }

    public String advice() {
        return advice;
    }
}
