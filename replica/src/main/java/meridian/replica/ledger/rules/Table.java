package meridian.replica.ledger.rules;

import meridian.protocol.crypto.Hash;
import meridian.protocol.proof.AccountLeaf;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.proof.TreeRoot;
import meridian.replica.ledger.tree.CreditTable;

/// The trees of records in the state, in the order of their chunks in a snapshot.
public enum Table {
    ACCOUNTS(AccountLeaf.BYTES),
    HELD(AccountLeaf.BYTES),
    HOLDS(1 + Holds.Hold.BYTES),
    APPROVALS(1 + Approvals.Approval.BYTES),
    SETTLEMENTS(Funding.SETTLEMENT_BYTES),
    /// It has no record before version 5 of the rules.
    CREDITS(CreditTable.RECORD_BYTES);

    private final int recordBytes;

    Table(int recordBytes) {
        this.recordBytes = recordBytes;
    }

    public int recordBytes() {
        return recordBytes;
    }

    public TreeRoot rootIn(StateSummary summary) {
        return switch (this) {
            case ACCOUNTS -> summary.accounts();
            case HELD -> summary.held();
            case HOLDS -> summary.holds();
            case APPROVALS -> summary.approvals();
            case SETTLEMENTS -> summary.settlements();
            case CREDITS ->
                summary.window() == null
                        ? new TreeRoot(0, Hash.ZERO)
                        : summary.window().credits();
        };
    }
}
