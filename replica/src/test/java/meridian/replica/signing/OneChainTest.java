package meridian.replica.signing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import java.util.Map;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Descent;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.vote.Vote;
import meridian.replica.pool.Batches;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// A key that catches up backs a final block on a quorum's word. Not even a whole lying quorum may frame it by that.
class OneChainTest {
    private final BlockHeader parent = child(ChainEnd.ofEpoch(Batches.committee(4), Hash.ZERO));

    @Test
    void theParentOfABackedBlockIsOnItsChain() {
        BlockHeader backed = child(ChainEnd.at(parent));
        assertEquals(ChainEnd.at(backed), joinParentTo(backed));
    }

    /// A FINALIZE for it and the key's next NOTARIZE would prove rival branches.
    @Test
    void aParentThatTheBlocksAncestorsLeaveOutIsNot() {
        Peaks forged = Peaks.EMPTY.with(Descent.leaf(Hash.ZERO));
        assertNull(joinParentTo(child(new ChainEnd(1, 1, parent.height(), parent.hash(), forged, Hash.ZERO, 0))));
    }

    private @Nullable ChainEnd joinParentTo(BlockHeader backed) {
        return OneChain.join(
                ChainEnd.at(backed),
                parent.vote(Vote.Kind.NOTARIZE),
                Map.of(parent.hash(), parent, backed.hash(), backed)::get);
    }

    private static BlockHeader child(ChainEnd end) {
        return end.child(1, List.of(), List.of());
    }
}
