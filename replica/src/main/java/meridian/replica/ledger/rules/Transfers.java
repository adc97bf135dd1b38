package meridian.replica.ledger.rules;

import static meridian.replica.ledger.tree.AccountTable.NO_SLOT;

import java.util.Arrays;
import java.util.stream.IntStream;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Outcome;

/// Transfers, alone or in linked groups.
final class Transfers {
    private final Accounts accounts;
    private final Postings postings;
    private final CreditWindow window;

    Transfers(Accounts accounts, Postings postings, CreditWindow window) {
        this.window = window;
        this.accounts = accounts;
        this.postings = postings;
    }

    /// The checks that a transfer and a hold share, in the order that decides a decline's reason.
    Outcome check(OperationCursor operation, long payer, long payee, Law law) {
        if (operation.amount() <= 0) return Outcome.INVALID_AMOUNT;
        if (operation.deadlineMs() < law.timeMs()) return Outcome.DEADLINE_PASSED;
        Outcome parties = accounts.asParties(payer, payee);
        if (parties != Outcome.APPLIED) return parties;
        if (law.barsCreditsTo(operation.counterpartyKey())) return Outcome.PAYEE_BANK_SUSPENDED;
        boolean covered = operation.amount() <= accounts.available(payer, operation.accountKey());
        return covered ? Outcome.APPLIED : Outcome.INSUFFICIENT_FUNDS;
    }

    Outcome apply(OperationCursor transfer, long payerHint, long payeeHint, Law law) {
        long payer = accounts.find(transfer.accountKey(), payerHint);
        long payee = accounts.find(transfer.counterpartyKey(), payeeHint);
        return settle(check(transfer, payer, payee, law), payer, payee, transfer.amount());
    }

    /// The same for one with a long seal, outside any linked group.
    Outcome applySealed(OperationCursor transfer, long payerHint, long payeeHint, Law law) {
        long payer = accounts.find(transfer.accountKey(), payerHint);
        long payee = accounts.find(transfer.counterpartyKey(), payeeHint);
        Outcome outcome = check(transfer, payer, payee, law);
        return settle(
                outcome == Outcome.APPLIED ? window.admit(transfer, law) : outcome, payer, payee, transfer.amount());
    }

    private Outcome settle(Outcome outcome, long payer, long payee, long amount) {
        if (outcome == Outcome.APPLIED) {
            accounts.post(payer, -amount);
            accounts.post(payee, amount);
        }
        return outcome;
    }

    /// Applies the whole group that starts at the cursor, or none of it, and leaves the cursor on its last transfer.
    /// The first transfer to be declined gets its own reason.
    ///
    /// @return the position after the group's last outcome
    int applyLinked(OperationCursor transfer, Law law, byte[] outcomes, int first) {
        int[] starts = startsOfGroup(transfer);
        int mark = postings.mark();
        Arrays.fill(outcomes, first, first + starts.length, Outcome.APPLIED.code());
        for (int i = 0; i < starts.length; i++) {
            Outcome outcome = apply(at(transfer, starts[i]), NO_SLOT, NO_SLOT, law);
            if (outcome == Outcome.APPLIED) continue;
            for (int applied = i - 1; applied >= 0; applied--) undo(at(transfer, starts[applied]));
            postings.rewind(mark);
            Arrays.fill(outcomes, first, first + starts.length, Outcome.LINKED_DECLINED.code());
            outcomes[first + i] = outcome.code();
            at(transfer, starts[starts.length - 1]);
            break;
        }
        return first + starts.length;
    }

    private void undo(OperationCursor transfer) {
        accounts.unpost(accounts.find(transfer.counterpartyKey()), transfer.amount());
        accounts.unpost(accounts.find(transfer.accountKey()), -transfer.amount());
    }

    /// A well-formed batch never ends inside a group.
    private static int[] startsOfGroup(OperationCursor transfer) {
        var starts = IntStream.builder().add(transfer.start());
        while (transfer.linked() && transfer.next()) starts.add(transfer.start());
        return starts.build().toArray();
    }

    private static OperationCursor at(OperationCursor cursor, int start) {
        cursor.seek(start);
        cursor.next();
        return cursor;
    }
}
