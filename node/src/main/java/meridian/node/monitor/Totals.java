package meridian.node.monitor;

import java.lang.System.Logger.Level;
import meridian.protocol.chain.Batch;
import meridian.protocol.operation.Amount;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.Outcomes;
import meridian.replica.follower.FollowerListener;
import meridian.replica.follower.Restored;
import meridian.replica.ledger.ExecutedBlock;
import org.jspecify.annotations.Nullable;

/// The size of the ledger after the last block that was executed here.
///
/// @param supply in minor units
/// @param fundings the issues and redemptions since the genesis
/// @param heapNeededMebibytes for the most that the banks may add without the consortium's consent
public record Totals(long supply, int fundings, long heapNeededMebibytes) {
    /// Keeps the totals, and logs each issue and redemption.
    static final class Watch implements FollowerListener {
        private static final System.Logger LOG = System.getLogger(Totals.class.getName());

        private final int decimals;
        private int fundings;
        private volatile @Nullable Totals latest;

        Watch(int decimals) {
            this.decimals = decimals;
        }

        @Nullable
        Totals latest() {
            return latest;
        }

        @Override
        public void restored(Restored state) {
            fundings = state.summary().settlements().leaves();
        }

        @Override
        public void executed(ExecutedBlock block) {
            if (block.fundings() != fundings) logFundings(block);
            fundings = block.fundings();
            latest = new Totals(block.supply(), fundings, block.bound().heapMebibytes());
        }

        private void logFundings(ExecutedBlock block) {
            for (int position = 0; position < block.block().batches().size(); position++) {
                Batch batch = block.block().batches().get(position);
                Outcomes outcomes = block.proven().outcomes(position);
                var operations = Operations.unpack(batch.bank(), batch.operations());
                for (int i = 0; i < outcomes.size(); i++) {
                    if (outcomes.get(i) == Outcome.APPLIED
                            && operations.get(i) instanceof Operation.Funding funding
                            && !funding.kind().isApproval()) LOG.log(Level.WARNING, describe(funding, block));
                }
            }
        }

        private String describe(Operation.Funding funding, ExecutedBlock block) {
            return "funding: %s was %s %s under the reference %s at height %d, after which the supply is %s"
                    .formatted(
                            Amount.format(funding.amount(), decimals),
                            funding.kind() == Kind.ISSUE ? "issued to" : "redeemed from",
                            funding.account()
                                    .format(block.roster()
                                            .bank(funding.account().bank())
                                            .name()),
                            funding.reference().hex(),
                            block.height(),
                            Amount.format(block.supply(), decimals));
        }
    }
}
