package meridian.gateway.iso;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import meridian.client.Reasons;

/// Why a transaction that was read cannot become a transfer on this ledger.
public enum Obstacle {
    WRONG_CURRENCY(1, "AM03", true),
    ZERO_AMOUNT(2, "AM01", true),
    /// Finer than the currency's minor unit, or too large.
    INVALID_AMOUNT(3, "AM12", true),
    NO_PAYER_ACCOUNT(4, "AC02", true),
    NO_PAYEE_ACCOUNT(5, "AC03", true),
    /// The settlement date is no date, or a time to settle by, or from, has no date or no offset from UTC.
    UNCLEAR_SETTLEMENT_TIME(6, "DT01", true),
    /// Release 3.0.0 stored this for a twin whose id belonged to another message.
    ID_REUSED(7, "AM05", true),
    /// Release 3.0.0 stored this for a first twin that another bank paid.
    PAID_BY_ANOTHER_BANK(8, "NARR", true),
    /// It has no UETR, and another transaction of its message has the same id.
    IDENTIFIERS_NOT_UNIQUE(15, "AM05", true),
    /// It is another bank's, so this one only says whether it has paid it.
    FOREIGN_ACCOUNT(0, "", false),
    /// The same, though the directory has its agent at this bank.
    OTHER_PAYER(0, "", false),
    /// The ledger's register gives no one bank for its agent on its date.
    AGENT_NOT_REGISTERED(0, "", false),
    /// An earlier release may have paid it at another bank, or under another id.
    BEFORE_CUT_OVER(0, "", false),
    /// It is flagged as a duplicate and has no name by which to find the original, or it looks like a copy of one that
    /// was paid under another id.
    POSSIBLE_DUPLICATE(0, "", false),
    /// A row of the directory may stand for its debtor, and must be qualified to tell.
    AMBIGUOUS_PAYER(0, "", false),
    /// Likewise for its creditor, or the agent that is to be paid.
    AMBIGUOUS_PAYEE(0, "", false),
    NOT_YET_DUE(0, "", false),
    CONTROL_SUM_MISMATCH(9, "AM10", false),
    UNKNOWN_PAYER_BANK(10, "DNOR", false),
    UNKNOWN_PAYEE_BANK(11, "CNOR", false),
    UNKNOWN_PAYER_ACCOUNT(12, "AC02", false),
    UNKNOWN_PAYEE_ACCOUNT(13, "AC03", false),
    /// By its settlement method, a cover payment moves the money.
    SETTLED_ELSEWHERE(14, "AG03", true),
    /// The payee's bank was asked, and gave no verdict by the deadline.
    PAYEE_SILENT(16, "AB05", false),
    /// Its deadline had passed before the payee's bank could be asked.
    TOO_LATE_TO_ASK(17, "TM01", false),
    /// Such a bank is not asked, since its verdict would count for nothing.
    PAYEE_BANK_SUSPENDED(18, "AG11", false),
    /// The gateway that offered it was lost, and the payee's bank asked after the deadline. Or that passed while an
    /// acceptance waited to be signed.
    NOT_PAID_IN_TIME(19, "TM01", false),
    /// This bank has not been credited the payment that it would return.
    NOT_CREDITED(20, "NOOR", false),
    /// With the earlier returns of its payment, it is more than that.
    ABOVE_ORIGINAL(21, "AM09", false),
    TOO_MANY_RETURNS(22, "AM18", false),
    /// A return names another bank than the one that paid.
    NOT_THE_PAYING_BANK(23, "AGNT", false),
    NOT_THE_PAYING_ACCOUNT(24, "AC03", false),
    /// It has no `RtrId`, and another with none has returned as much of its payment on its date.
    SAME_AS_EARLIER_RETURN(25, "AM05", false),
    /// While it was on offer, a copy of it was paid under another id.
    PAID_UNDER_ANOTHER_ID(30, "AM05", false),
    /// Likewise, a copy of it was rejected.
    REJECTED_UNDER_ANOTHER_ID(31, "AM05", false),
    /// The other bank has left too many messages of transfers untaken.
    TOO_MANY_MESSAGES(0, "", false),
    /// Several banks have paid under the id that a return quotes, and it names none of them.
    AMBIGUOUS_ORIGINAL(0, "", false),
    /// Not all that a message quotes is of one payment.
    CONFLICTING_IDENTIFIERS(0, "", false),
    /// The payment has another amount or currency than is quoted.
    OTHER_AMOUNT(0, "", false),
    /// A verdict or a return names an account, and the directory does not say which that is.
    UNKNOWN_ACCOUNT(0, "", false),
    /// Likewise an agent.
    UNKNOWN_BANK(0, "", false),
    /// It waits for the payee's verdict, or for its certificate.
    UNDER_WAY(0, "", false),
    /// Too much waits for verdicts already, of that bank or in all.
    TOO_MANY_OFFERS(0, "", false),
    /// A return quotes an identifier of which its payment has left no trace here.
    IDENTIFIERS_NOT_COMPARED(0, "", false),
    /// No credit has the names that a return quotes, but one with a UETR need not have them.
    UNKNOWN_WITHOUT_UETR(0, "", false),
    /// The gateway may have forgotten the payment that is quoted, and can find it only by its place.
    BEYOND_HORIZON(0, "", false),
    /// The caller's token is limited to other accounts.
    ACCOUNT_NOT_ALLOWED(0, "", false),
    /// It is more than the caller's token may pay at once.
    ABOVE_MAX_AMOUNT(0, "", false),
    /// It is more than is left of that token's sum for the day.
    ABOVE_DAILY_SUM(0, "", false),
    /// The ledger runs a later version of the rules than this gateway knows.
    UNKNOWN_RULES(0, "", false);

    private final int number;
    private final String code;
    private final boolean permanent;

    Obstacle(int number, String code, boolean permanent) {
        this.number = number;
        this.code = code;
        this.permanent = permanent;
    }

    public static Optional<Obstacle> labelled(String label) {
        return Arrays.stream(values())
                .filter(each -> each.label().equals(label))
                .findFirst();
    }

    static Optional<Obstacle> numbered(int number) {
        return Arrays.stream(values())
                .filter(each -> each.canReject() && each.number == number)
                .findFirst();
    }

    /// What the ledger stores for it in a rejection's [Seal], so it never changes.
    int number() {
        return number;
    }

    /// The ISO 20022 status reason, if it [#canReject].
    String code() {
        return code;
    }

    /// Otherwise the transaction only has to wait.
    public boolean canReject() {
        return !code.isEmpty();
    }

    /// Whether it follows from the transaction's own fields. Otherwise another directory, header or hour would let
    /// the same transaction through.
    public boolean isPermanent() {
        return permanent;
    }

    /// Whether it is a limit of the caller's token, so that another token could pay it.
    public boolean isLimit() {
        return Reasons.isLimit(label());
    }

    /// Whether it says which bank pays.
    boolean isAboutPayer() {
        return this == FOREIGN_ACCOUNT
                || this == OTHER_PAYER
                || this == AGENT_NOT_REGISTERED
                || this == UNKNOWN_PAYER_BANK
                || this == BEFORE_CUT_OVER;
    }

    /// Whether a cancel with this reason says nothing of the transaction that it seals.
    boolean onlyHeldAPlace() {
        return this == ID_REUSED || this == PAID_BY_ANOTHER_BANK;
    }

    /// Whether a cancel with this reason only ends an offer, and leaves its payment to a copy.
    boolean yieldsToACopy() {
        return this == PAID_UNDER_ANOTHER_ID || this == REJECTED_UNDER_ANOTHER_ID;
    }

    /// The stable spelling in files and APIs.
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
