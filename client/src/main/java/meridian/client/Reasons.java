package meridian.client;

/// The stable reason codes of answers that have no certificate. A decline's come from its outcome.
public final class Reasons {
    /// Refused or unknown: no new certificate has arrived for too long.
    public static final String NO_QUORUM = "no_quorum";

    /// Refused, or pending for a retry: too much is waiting already.
    public static final String OVERLOADED = "overloaded";

    /// Pending: the caller's time ran out first.
    public static final String TIMEOUT = "timeout";

    /// Refused or pending: the consortium has suspended the bank.
    public static final String BANK_SUSPENDED = "bank_suspended";

    /// Refused or pending: this gateway's payment key was revoked, or has not been added.
    public static final String KEY_NOT_IN_FORCE = "key_not_in_force";

    /// Refused or pending: the device that holds this gateway's payment key does not sign.
    public static final String KEY_UNAVAILABLE = "key_unavailable";

    /// Refused or pending: the ledger runs a later version of the rules than this gateway knows.
    public static final String UNKNOWN_RULES = "unknown_rules";

    /// The ledger goes on, but for seconds has taken nothing of this bank's, or this gateway's index has not.
    public static final String CHAIN_STUCK = "chain_stuck";

    /// Only a problem of a gateway's status: the bank's chain stands still because it has used up its share of the log.
    public static final String SHARE_USED_UP = "share_used_up";

    /// Pending: the writer may have the id, and this gateway can neither reach it nor take over.
    public static final String NOT_THE_WRITER = "not_the_writer";

    /// Pending: this gateway was closed, lost its disk, or halted on proof of a fork.
    public static final String STOPPED = "stopped";

    /// Pending: a transfer was accepted on another branch of the ledger, and needs a new acceptance.
    public static final String OTHER_BRANCH = "other_branch";

    /// Pending: a transfer's acceptance is from too long ago, and needs to be given again.
    public static final String STALE_ACCEPTANCE = "stale_acceptance";

    /// Pending: a transfer that was to be signed only if its account has the money was not signed.
    public static final String FUNDS_SHORT = "funds_short";

    /// Conflict: the id belongs to an operation with other fields.
    public static final String ID_REUSED = "id_reused";

    /// Conflict: another transfer of the same linked group has an id that was used before.
    public static final String LINKED_ID_REUSED = "linked_id_reused";

    /// Expired: the id is stamped before the bank's horizon.
    public static final String ID_EXPIRED = "id_expired";

    /// Expired: another id of the same linked group is.
    public static final String LINKED_ID_EXPIRED = "linked_id_expired";

    /// Invalid: a linked group has one new id twice.
    public static final String LINKED_INVALID = "linked_invalid";

    /// The gateway's disk has not synced in time, or its loop has not run for seconds.
    public static final String STALLED = "stalled";

    /// Refused: the caller's token is limited to other accounts.
    public static final String ACCOUNT_NOT_ALLOWED = "account_not_allowed";

    /// Refused: it is more than the caller's token may pay at once.
    public static final String ABOVE_MAX_AMOUNT = "above_max_amount";

    /// Refused: it is more than is left of that token's sum for the day.
    public static final String ABOVE_DAILY_SUM = "above_daily_sum";

    private Reasons() {}

    /// Whether it is a limit of the caller's token.
    public static boolean isLimit(String reason) {
        return reason.equals(ACCOUNT_NOT_ALLOWED) || reason.equals(ABOVE_MAX_AMOUNT) || reason.equals(ABOVE_DAILY_SUM);
    }

    /// Whether a checked transfer may have been left unsigned, since the ledger would decline its acceptance.
    public static boolean needsNewAcceptance(String reason) {
        return reason.equals(STALE_ACCEPTANCE) || reason.equals(OTHER_BRANCH);
    }

    /// Whether sending again to the same gateway is of no use until somebody has acted.
    public static boolean needsOperator(String reason) {
        return reason.equals(BANK_SUSPENDED)
                || reason.equals(KEY_NOT_IN_FORCE)
                || reason.equals(UNKNOWN_RULES)
                || isLimit(reason);
    }
}
