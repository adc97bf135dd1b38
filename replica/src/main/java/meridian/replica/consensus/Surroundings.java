package meridian.replica.consensus;

import java.util.List;
import meridian.protocol.chain.Block;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.vote.Vote;

/// What voting does to the world, and what it tells those who drive it. Calls come on the ordering loop, unless a
/// method says otherwise.
public interface Surroundings {
    /// Sends to every other member. Called on any thread.
    void broadcast(ConsensusMessage message);

    /// Runs the task on the ordering loop. Called on any thread.
    void post(Runnable task);

    long wallMillis();

    long nanoTime();

    /// [Consensus#advance] may now have something to do, or this node something to propose.
    void changed();

    /// The path cannot be completed without fetching.
    void lacks(Path path);

    void enteredView();

    /// A block of the current view has come with its proposer's signature. It may not be that member's turn.
    void proposed(Link link);

    /// A block of the current view is notarized.
    void notarized(Vote vote);

    /// A quorum has voted to finalize a higher block.
    void finalized();

    /// This member has just backed the last of these blocks, which lead up from the tree's root. Its vote is not yet
    /// synced.
    void speculate(List<Block> chain);

    /// The next block of the final chain.
    void execute(Block block);

    /// The decision on the blocks that were handed to [#execute] is durable. Called on the journal's loop.
    void decisionDurable();

    /// A proposer has signed rival blocks.
    void caught(Misbehaviour proof);
}
