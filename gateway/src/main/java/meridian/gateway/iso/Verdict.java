package meridian.gateway.iso;

import meridian.client.Answer;
import meridian.client.Status;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.Receipt;

/// What a status report says about one transaction: ACSC and RJCT for the final answers of a [Settlement], and PDNG
/// for the rest.
///
/// @param code the ISO 20022 reason of a rejection; otherwise empty
/// @param detail this ledger's own reason, or empty
public record Verdict(String status, String code, String detail) {
    static final String REJECTED = "RJCT";
    static final String SEE_DETAIL = "NARR";
    private static final String SETTLED = "ACSC";
    private static final String PENDING = "PDNG";

    private static final String BY_PAYEE = "rejected_by_payee";

    public static final Verdict PAID = new Verdict(SETTLED, "", "");

    /// By a cancel that seals nothing, and so ends every text under its id alike.
    public static final Verdict CANCELLED = new Verdict(REJECTED, "DS02", "cancelled");

    public static Verdict rejected(String code, String detail) {
        return new Verdict(REJECTED, code, detail);
    }

    public static Verdict pending(String detail) {
        return new Verdict(PENDING, "", detail);
    }

    /// The reason of an [Answer] whose cancel follows the payee's rejection.
    static String byPayee(String code) {
        return BY_PAYEE + " " + code;
    }

    /// What the payer's bank reports of the transaction with this seal, if this has used its id and moved nothing.
    public static Verdict ofUnpaid(Receipt receipt, Seal seal) {
        Outcome outcome = receipt.outcome();
        String reason = receipt.operation() instanceof Operation.Cancel cancel
                ? seal.reasonOf(cancel.reference()).orElse("")
                : outcome.reason();
        return of(Answer.uncertified(Status.of(outcome), reason));
    }

    public static Verdict of(Answer answer) {
        if (answer.status() == Status.CANCELLED && answer.reason().startsWith(byPayee("")))
            return rejected(answer.reason().substring(byPayee("").length()), BY_PAYEE);
        return switch (answer.status()) {
            case APPLIED -> new Verdict(SETTLED, "", answer.reason());
            case DECLINED -> new Verdict(REJECTED, codeOfDecline(answer.reason()), answer.reason());
            case CANCELLED ->
                Obstacle.labelled(answer.reason())
                        .filter(Obstacle::canReject)
                        .map(obstacle -> new Verdict(REJECTED, obstacle.code(), obstacle.label()))
                        .orElse(CANCELLED);
            case CONFLICT -> new Verdict(REJECTED, "AM05", answer.reason());
            // A refusal speaks only of one attempt, so it is no rejection.
            case PENDING, REFUSED, UNKNOWN, INVALID, EXPIRED -> new Verdict(PENDING, "", answer.reason());
        };
    }

    public boolean isRejection() {
        return status.equals(REJECTED);
    }

    private static String codeOfDecline(String reason) {
        return switch (reason) {
            case "insufficient_funds" -> "AM04";
            case "unknown_payer" -> "AC02";
            case "unknown_payee" -> "AC03";
            case "payer_closed", "payee_closed" -> "AC04";
            case "payer_frozen", "payee_frozen" -> "AC06";
            case "payee_bank_suspended" -> "AG11";
            case "invalid_amount" -> "AM12";
            case "already_credited" -> "AM05";
            case "deadline_passed", "acceptance_too_old" -> "TM01";
            default -> SEE_DETAIL;
        };
    }
}
