package meridian.testkit.load.check;

import java.util.List;
import java.util.Map;
import meridian.protocol.operation.Outcome;
import meridian.testkit.load.traffic.AccountDirectory;
import org.jspecify.annotations.Nullable;

/// What a ledger must do with a transfer, written from the documented rules.
final class Model {
    static final long NO_ACCOUNT = -1;

    private final AccountDirectory accounts;
    private final long[] balances;
    private final Map<Long, Limit> limitsBefore;
    private final Map<Long, Limit> limitsAfter;

    Model(Balances opening, Balances closing) {
        limitsBefore = opening.limits();
        limitsAfter = closing.limits();
        accounts = opening.accounts();
        balances = opening.unpacked();
    }

    /// The outcome that the rules give. No export says when an account's limit changed, or how much is held, so where
    /// that leaves a choice which includes the actual outcome, it is that one.
    Outcome decide(long from, long to, long amount, Outcome actual) {
        if (limitsBefore.isEmpty() && limitsAfter.isEmpty()) return decide(from, null, to, null, amount, actual);
        for (var payers : List.of(limitsBefore, limitsAfter)) {
            for (var payees : List.of(limitsBefore, limitsAfter)) {
                if (decide(from, payers.get(from), to, payees.get(to), amount, actual) == actual) return actual;
            }
        }
        return decide(from, limitsBefore.get(from), to, limitsBefore.get(to), amount, actual);
    }

    private Outcome decide(
            long from, @Nullable Limit ofPayer, long to, @Nullable Limit ofPayee, long amount, Outcome actual) {
        int payer = accounts.slotOf(from);
        if (payer < 0) return Outcome.UNKNOWN_PAYER;
        if (ofPayer == Limit.CLOSED) return Outcome.PAYER_CLOSED;
        if (ofPayer == Limit.FROZEN) return Outcome.PAYER_FROZEN;
        if (accounts.slotOf(to) < 0) return Outcome.UNKNOWN_PAYEE;
        if (ofPayee == Limit.CLOSED) return Outcome.PAYEE_CLOSED;
        if (ofPayee == Limit.FROZEN) return Outcome.PAYEE_FROZEN;
        boolean isReserved = ofPayer == Limit.HELD && actual == Outcome.INSUFFICIENT_FUNDS;
        return amount > balances[payer] || isReserved ? Outcome.INSUFFICIENT_FUNDS : Outcome.APPLIED;
    }

    /// Accounts that were opened after the start are not followed.
    void move(long from, long to, long amount) {
        int payer = accounts.slotOf(from);
        int payee = accounts.slotOf(to);
        if (payer >= 0) balances[payer] -= amount;
        if (payee >= 0) balances[payee] += amount;
    }

    long balanceAt(int slot) {
        return balances[slot];
    }

    long balanceOf(long account) {
        int slot = accounts.slotOf(account);
        return slot < 0 ? NO_ACCOUNT : balances[slot];
    }
}
