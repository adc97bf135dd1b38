package meridian.replica.ledger;

import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.chain.Block;
import meridian.protocol.proof.BankState;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.proof.BatchResult;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.ProvenBlock;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.replica.ledger.rules.StateBound;
import meridian.replica.membership.MembershipState;

/// A block, its results, and what other loops need to know of the state after it. Immutable.
///
/// @param banks each bank's state, by the bank's index
/// @param operationCount all operations executed up to here
/// @param batchCount all batches applied up to here
/// @param supply the sum of all balances
/// @param fundings all issues and redemptions up to here
public record ExecutedBlock(
        ProvenBlock proven,
        List<BankState> banks,
        MembershipState membership,
        long operationCount,
        long batchCount,
        long supply,
        int fundings,
        StateBound bound) {

    public Block block() {
        return proven.block();
    }

    public long height() {
        return commit().height();
    }

    public Commit commit() {
        return proven.commit();
    }

    /// What to store beside the block.
    public BlockResults results() {
        return proven.results();
    }

    /// One for each of the block's batches, in order.
    public List<BatchResult> batchResults() {
        return proven.batchResults();
    }

    /// What the gateway of the batch at this position is told.
    public BatchProof batchProof(int position) {
        return proven.batchProof(position);
    }

    public List<BatchProof> batchProofs() {
        return IntStream.range(0, block().batches().size())
                .mapToObj(this::batchProof)
                .toList();
    }

    public Roster roster() {
        return membership.roster();
    }
}
