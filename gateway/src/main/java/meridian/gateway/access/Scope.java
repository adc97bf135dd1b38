package meridian.gateway.access;

import java.util.Arrays;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Kind;

/// What a token may be used for. No scope implies another.
public enum Scope {
    /// The bank's outcomes, balances, feed and statements, and the gateway's status and metrics.
    READ,
    /// Transfers, holds and changes to the bank's own accounts.
    PAY,
    /// What the bank says for the whole consortium: funding, and closing the business day.
    TREASURY,
    /// Takeovers, reloads and snapshots.
    OPERATE;

    /// The scope that it takes to send an operation of this kind.
    public static Scope of(Kind kind) {
        return switch (kind) {
            case TRANSFER, CANCEL, OPEN, FREEZE, UNFREEZE, CLOSE, HOLD, POST_HOLD, VOID_HOLD -> PAY;
            case APPROVE_ISSUE, APPROVE_REDEEM, ISSUE, REDEEM, CLOSE_DAY -> TREASURY;
        };
    }

    public static Scope labelled(String label) {
        return Arrays.stream(values())
                .filter(scope -> scope.label().equals(label))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("a scope is read, pay, treasury or operate"));
    }

    public String label() {
        return Json.nameOf(this);
    }
}
