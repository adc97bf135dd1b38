package meridian.replica.consensus;

import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.crypto.Hash;
import meridian.replica.membership.Consortium;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.Batches;
import org.junit.jupiter.api.Test;

class BlockTreeTest {
    private final Executed root =
            new Executed(0, Hash.ZERO, 0, Batches.headsAfter(1, List.of()), Consortium.anyRoster(), _ -> true);
    private final BlockTree tree = new BlockTree(new BatchPool(), root, 2000);
    private final ChainEnd start = ChainEnd.ofEpoch(Batches.committee(4), Hash.ZERO);

    /// Fetching a block may take longer than views last.
    @Test
    void aBlockThatIsVouchedForOutlastsViewsForAsLongAsItIsSought() {
        BlockHeader sought = start.child(1, List.of(new Hash(1, 1, 1, 1)), List.of());
        BlockHeader stray = start.child(2, List.of(), List.of());
        tree.add(sought);
        tree.add(stray);
        for (int view = 2; view < 6; view++) {
            tree.assemble(sought.hash(), 1, true);
            tree.assemble(stray.hash(), 1, false);
            tree.enteredView(view);
        }
        assertNotNull(tree.get(sought.hash()));
        assertNull(tree.get(stray.hash()));

        tree.enteredView(6);
        assertNull(tree.get(sought.hash()));
    }
}
