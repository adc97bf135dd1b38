package meridian.replica.ledger.rules;

import meridian.protocol.proof.AccountLeaf;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.proof.TreeRoot;

/// The trees of records in the state, in the order of their chunks in a snapshot.
public enum Table {
    ACCOUNTS(AccountLeaf.BYTES),
    HELD(AccountLeaf.BYTES),
    HOLDS(1 + Holds.Hold.BYTES),
    APPROVALS(1 + Approvals.Approval.BYTES),
    SETTLEMENTS(Funding.SETTLEMENT_BYTES);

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
        };
    }
}
