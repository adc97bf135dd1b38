package meridian.testkit.load.check;

import java.util.List;
import java.util.Map;
import meridian.protocol.operation.Outcome;
import meridian.testkit.load.traffic.AccountDirectory;
import meridian.testkit.load.traffic.TransferFields;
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
    ///
    /// @param payer the account's slot, as is `payee`
    Outcome decide(TransferFields transfer, int payer, int payee, Outcome actual) {
        long amount = transfer.amount;
        if (limitsBefore.isEmpty() && limitsAfter.isEmpty()) return decide(payer, null, payee, null, amount, actual);
        for (var payers : List.of(limitsBefore, limitsAfter)) {
            for (var payees : List.of(limitsBefore, limitsAfter)) {
                if (decide(payer, payers.get(transfer.from), payee, payees.get(transfer.to), amount, actual) == actual)
                    return actual;
            }
        }
        return decide(payer, limitsBefore.get(transfer.from), payee, limitsBefore.get(transfer.to), amount, actual);
    }

    private Outcome decide(
            int payer, @Nullable Limit ofPayer, int payee, @Nullable Limit ofPayee, long amount, Outcome actual) {
        if (payer < 0) return Outcome.UNKNOWN_PAYER;
        if (ofPayer == Limit.CLOSED) return Outcome.PAYER_CLOSED;
        if (ofPayer == Limit.FROZEN) return Outcome.PAYER_FROZEN;
        if (payee < 0) return Outcome.UNKNOWN_PAYEE;
        if (ofPayee == Limit.CLOSED) return Outcome.PAYEE_CLOSED;
        if (ofPayee == Limit.FROZEN) return Outcome.PAYEE_FROZEN;
        boolean isReserved = ofPayer == Limit.HELD && actual == Outcome.INSUFFICIENT_FUNDS;
        return amount > balances[payer] || isReserved ? Outcome.INSUFFICIENT_FUNDS : Outcome.APPLIED;
    }

    /// Accounts that were opened after the start are not followed.
    void move(int payer, int payee, long amount) {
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
