package meridian.replica.consensus;

import java.util.function.Predicate;
import meridian.protocol.chain.Batch;
import meridian.protocol.crypto.Hash;
import meridian.protocol.roster.Roster;
import meridian.replica.pool.Heads;

/// The last block that this node has executed, which everything in the tree builds on.
///
/// @param keyInForce whether a batch's key may pay, as of this block
public record Executed(
        long height, Hash block, long timeMillis, Heads heads, Roster roster, Predicate<Batch> keyInForce) {}
