package meridian.protocol.operation;

import static meridian.protocol.operation.Layout.ACCOUNT;
import static meridian.protocol.operation.Layout.AMOUNT;
import static meridian.protocol.operation.Layout.COUNTERPARTY;
import static meridian.protocol.operation.Layout.DEADLINE;
import static meridian.protocol.operation.Layout.HOLD_ID;
import static meridian.protocol.operation.Layout.LINKED;
import static meridian.protocol.operation.Layout.REFERENCE;

import java.util.Locale;

/// The kinds of operation, with the fields and options that each carries. A kind's position here is
/// its code in a batch, so new kinds go last. [Layout#CHECKED_TRANSFER] is taken.
public enum Kind {
    TRANSFER(ACCOUNT | COUNTERPARTY | AMOUNT, 0, LINKED | DEADLINE | REFERENCE),
    CANCEL(0, 0, REFERENCE),
    OPEN(ACCOUNT, 0, 0),
    FREEZE(ACCOUNT, 0, 0),
    UNFREEZE(ACCOUNT, 0, 0),
    CLOSE(ACCOUNT, 0, 0),
    HOLD(ACCOUNT | COUNTERPARTY | AMOUNT, DEADLINE, REFERENCE),
    POST_HOLD(ACCOUNT | COUNTERPARTY | AMOUNT | HOLD_ID, 0, REFERENCE),
    VOID_HOLD(ACCOUNT | COUNTERPARTY | AMOUNT | HOLD_ID, 0, REFERENCE),
    APPROVE_ISSUE(COUNTERPARTY | AMOUNT, REFERENCE, DEADLINE),
    APPROVE_REDEEM(COUNTERPARTY | AMOUNT, REFERENCE, DEADLINE),
    ISSUE(ACCOUNT | AMOUNT, REFERENCE, 0),
    REDEEM(ACCOUNT | AMOUNT, REFERENCE, 0),
    CLOSE_DAY(AMOUNT, 0, 0);

    final int fields;
    final int requiredOptions;
    final int allowedOptions;

    Kind(int fields, int requiredOptions, int furtherOptions) {
        this.fields = fields;
        this.requiredOptions = requiredOptions;
        this.allowedOptions = requiredOptions | furtherOptions;
    }

    boolean canBeSealed() {
        return this == TRANSFER || this == CANCEL;
    }

    public boolean isApproval() {
        return this == APPROVE_ISSUE || this == APPROVE_REDEEM;
    }

    /// The stable spelling in files and APIs, such as `post_hold`.
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
