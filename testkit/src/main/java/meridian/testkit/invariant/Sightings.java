package meridian.testkit.invariant;

import static meridian.testkit.invariant.Promise.VOTING_RULES;

import java.util.HashMap;
import java.util.Map;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.Message;

/// Every block header and batch that any process has sent, by hash.
final class Sightings {
    private final Map<Hash, BlockHeader> headers = new HashMap<>();
    private final Map<Hash, Batch> batches = new HashMap<>();

    void note(Message message) {
        switch (message) {
            case ConsensusMessage.Proposal proposal -> note(proposal.header());
            case ConsensusMessage.FoundBlock found -> note(found.header());
            case ConsensusMessage.RelayedBatch relayed -> note(relayed.batch());
            case ClientMessage.Submit submit -> note(submit.batch());
            default -> {}
        }
    }

    /// The header of a block that an honest member has voted for or built on.
    BlockHeader header(Hash block) {
        BlockHeader header = headers.get(block);
        if (header == null) throw VOTING_RULES.broken("block " + block + " has votes, but nobody ever sent it");
        return header;
    }

    /// Whether a block is `ancestor`, or continues its chain within the view.
    boolean continues(Hash block, Hash ancestor) {
        for (BlockHeader at = header(block); !at.hash().equals(ancestor); ) {
            if (at.descent().beginsView()) return false;
            BlockHeader parent = header(at.parent());
            if (!ChainEnd.at(parent).isContinuedBy(at)) return false;
            at = parent;
        }
        return true;
    }

    Block block(Hash block) {
        BlockHeader header = header(block);
        return new Block(header, header.batches().stream().map(this::batch).toList());
    }

    private Batch batch(Hash hash) {
        Batch batch = batches.get(hash);
        if (batch == null) throw VOTING_RULES.broken("batch " + hash + " has votes, but nobody ever sent it");
        return batch;
    }

    private void note(BlockHeader header) {
        headers.putIfAbsent(header.hash(), header);
    }

    private void note(Batch batch) {
        batches.putIfAbsent(batch.hash(), batch);
    }
}
