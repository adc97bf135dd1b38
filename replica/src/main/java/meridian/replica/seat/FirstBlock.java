package meridian.replica.seat;

import meridian.protocol.chain.Block;
import meridian.protocol.message.ConsensusMessage.Proposal;

/// An epoch's first block, which its leader proposed while the epoch before was still being certified.
record FirstBlock(Block block, Proposal proposal) {}
