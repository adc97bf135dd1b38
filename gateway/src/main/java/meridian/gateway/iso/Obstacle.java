package meridian.gateway.iso;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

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
    /// It is one of several [Twins], and their ids belong to another message.
    ID_REUSED(7, "AM05", true),
    /// It is the first of several [Twins], and another bank pays it.
    PAID_BY_ANOTHER_BANK(8, "NARR", true),
    /// It is one of several [Twins], and the first has left its id unused, for any message to take.
    FIRST_TWIN_INVALID(0, "", false),
    /// It may be one of the [MovedTwins], and its caller has not given the identifiers that would show it.
    IDENTIFIERS_MISSING(0, "", false),
    /// Another request settles it. Here it only shows that it is not one of the [MovedTwins].
    SENT_APART(0, "", false),
    /// The same, and the request has no room for all such. So a twin that it lacks need not have moved.
    MORE_SENT_APART(0, "", false),
    /// Its identifiers were first sent in another of their [Spacings].
    SPACED_OTHERWISE(0, "", false),
    /// It is another bank's, so this one only says whether it has paid it.
    FOREIGN_ACCOUNT(0, "", false),
    /// It is this bank's by the [AgentRegister], and the directory has its debtor at another.
    DEBTOR_MOVED(0, "", false),
    /// The directory has its debtor at this bank, and by the [AgentRegister] another may have paid it.
    ASK_FORMER_BANK(0, "", false),
    /// This bank cannot make a claim to its debtor's agent.
    AGENT_NOT_REGISTERED(0, "", false),
    /// Its debtor's agent is new to this bank, and may have been at one of the [LateBanks].
    BANK_NOT_UPGRADED(0, "", false),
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
    /// By its settlement method, a cover payment or a correspondent's books move the money.
    SETTLED_ELSEWHERE(14, "AG03", true);

    private final int number;
    private final String code;
    private final boolean permanent;

    Obstacle(int number, String code, boolean permanent) {
        this.number = number;
        this.code = code;
        this.permanent = permanent;
    }

    static Optional<Obstacle> labelled(String label) {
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

    /// The stable spelling in files and APIs.
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
