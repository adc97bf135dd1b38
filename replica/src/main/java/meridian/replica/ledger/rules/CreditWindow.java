package meridian.replica.ledger.rules;

import java.util.BitSet;
import java.util.function.LongSupplier;
import meridian.protocol.agent.CutOver;
import meridian.protocol.chain.WindowClock;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Outcome;
import meridian.protocol.roster.Quotas;
import meridian.replica.ledger.tree.CreditTable;
import meridian.replica.ledger.tree.RecordTree;
import org.jspecify.annotations.Nullable;

/// Lists the recent transfers that have a long seal, and declines a checked one that would credit a payment again. It
/// begins with the block after the switch to version 5 of the rules. `model/window.py` is its model.
public final class CreditWindow {
    /// What a snapshot can hold. Only governors who move large quotas from bank to bank within seconds can reach it.
    public static final long MOST_CREDITS = 2 * Quotas.MOST_OWN_CREDITS;

    /// What it keeps outside its tree.
    ///
    /// @param floor the height of the last block whose credits have left, or else of the switch
    public record Values(long floor, long clockMillis) {
        public static final Values UNOPENED = new Values(0, 0);
    }

    private final RecordTree tree;
    private final LongSupplier secret;
    private final Banks banks;
    /// Null until a block has run under version 5.
    private @Nullable CreditTable table;

    private long floor;
    private long clockMillis;

    /// Those of the block that is being executed.
    private CutOver.@Nullable Fifth fifth;

    private long height;

    CreditWindow(RecordTree tree, Banks banks, Values values, LongSupplier secret) {
        this.tree = tree;
        this.secret = secret;
        this.table = tree.size() == 0 ? null : new CreditTable(tree, values.clockMillis, secret.getAsLong());
        this.banks = banks;
        this.floor = values.floor;
        this.clockMillis = values.clockMillis;
    }

    /// The block at this height has switched the rules.
    public void openAt(long switchHeight) {
        floor = switchHeight;
    }

    /// Begins a block, on the branch that its parent has left.
    public void beginBlock(CutOver.@Nullable Fifth before, long blockHeight, int stepMillis) {
        fifth = before;
        height = blockHeight;
        if (before == null) return;
        if (table == null) table = new CreditTable(tree, clockMillis, secret.getAsLong());
        clockMillis += stepMillis;
        table.beginBlock();
    }

    /// The last word on a transfer with a long seal, which is outside any linked group and has passed all other checks.
    Outcome admit(OperationCursor transfer, Law law) {
        if (fifth == null || table == null) return transfer.isChecked() ? Outcome.ACCEPTANCE_TOO_OLD : Outcome.APPLIED;
        int payer = transfer.bank();
        int payee = AccountId.bankOf(transfer.counterpartyKey());
        boolean isChecked = transfer.isChecked();
        for (int slot = table.find(payee, transfer.idHigh(), transfer.idLow());
                slot != CreditTable.NONE;
                slot = table.nextLike(slot)) {
            // Only a bank's first use of an id is listed.
            if (table.payerOf(slot) == payer) return isChecked ? Outcome.ALREADY_CREDITED : Outcome.APPLIED;
            if (isChecked && transfer.match().isCopy(table.amountOf(slot), transfer.amount()))
                return Outcome.ALREADY_CREDITED;
        }
        if (isChecked && (transfer.branch() != fifth.branch().id() || transfer.seen() < floor))
            return Outcome.ACCEPTANCE_TOO_OLD;
        if (table.countOf(payer) >= law.roster().creditsOf(payer) || table.size() >= MOST_CREDITS)
            return isChecked ? Outcome.QUOTA_EXCEEDED : Outcome.APPLIED;
        table.add(payee, transfer.idHigh(), transfer.idLow(), payer, transfer.amount(), height, clockMillis);
        return Outcome.APPLIED;
    }

    void endBlock() {
        if (table == null) return;
        floor = Math.max(floor, table.dropOlder(WindowClock.LIFE_MILLIS, height, clockMillis));
        BitSet changed = table.changedPayers();
        for (int bank = changed.nextSetBit(0); bank >= 0; bank = changed.nextSetBit(bank + 1))
            banks.set(bank, banks.get(bank).withCredits(table.countOf(bank)));
        changed.clear();
    }

    public Values values() {
        return new Values(floor, clockMillis);
    }

    /// Its tree has been rolled back.
    void restore(Values earlier) {
        if (table != null) table.rolledBack();
        floor = earlier.floor;
        clockMillis = earlier.clockMillis;
    }
}
