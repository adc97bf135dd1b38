package meridian.replica.follower;

import java.util.List;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.storage.StoredBlock;

/// Hears from the pipeline, on the execution loop. Clients wait for that loop, so a listener posts its work elsewhere.
public interface FollowerListener {
    /// The state was loaded, or replaced by a transfer. Blocks that were handed over before this are forgotten.
    default void restored(Restored state) {}

    /// A rehearsal will load no state, since the stored handovers do not lead to its snapshot. On the snapshot loop.
    default void lacksHandovers() {}

    /// A transfer of another state has begun, or waits for its proof and has seen a later state. The roster is
    /// certified, but not yet shown to follow on this node's own blocks. On the snapshot loop.
    default void fetching(Commit commit, Roster roster) {}

    /// The fetched state is whole and proved, and is about to be stored. On the snapshot loop.
    default void fetched(Commit commit, Roster roster) {}

    /// The node knows of a later committee, though it may lack the blocks that lead there.
    default void learnt(EpochChain epochs) {}

    /// A block that is not final was executed, on top of its parent. It may be undone, so only a statement that
    /// names the block may rest on this. [#executed] follows if it becomes final, with the same results.
    default void speculated(ExecutedBlock block) {}

    /// So many speculated blocks were undone, which were all that lay above this height.
    default void undone(long height, int blocks) {}

    /// The next final block was executed. Nothing of it is on disk yet, and it may not be certified yet.
    default void executed(ExecutedBlock block) {}

    /// The next blocks are certified, and on their way to the block log. No read has been answered from them yet.
    default void storing(List<StoredBlock> blocks) {}

    /// A certificate matches this node's own result. Heights only rise, and some are skipped.
    default void certified(Certificate<Commit> certificate, EpochChain epochs) {}

    /// A valid certificate was handed over for a height that is not executed yet.
    default void ahead(Certificate<Commit> certificate) {}

    /// A restart will reach at least this height, with its proof, from this node's own disk.
    default void durable(long height) {}

    /// A certificate of another branch was turned away. The pipeline goes on with its own.
    default void contradicted(Divergence divergence) {}

    /// The pipeline has stopped for good, and answers no more reads.
    default void diverged(Divergence divergence) {}
}
