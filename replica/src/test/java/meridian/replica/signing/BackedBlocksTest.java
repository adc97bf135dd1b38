package meridian.replica.signing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.Bytes;
import org.junit.jupiter.api.Test;

class BackedBlocksTest {
    @Test
    void afterManyFailedViewsAReportHasTheLockAndOneBacklogOfTheLastVotes() {
        var contents = List.of(new Bytes(new byte[Limits.ACT_BYTES]));
        int fitting = Limits.UNCERTIFIED_BYTES / Limits.ACT_BYTES;
        Block below = Block.of(1, 1, 11, Hash.ZERO, 0, List.of(), contents);
        Block locked = Block.of(1, 1, 12, below.hash(), 0, List.of(), contents);
        var journaled = new ArrayList<>(List.of(below, locked));
        for (int view = 2; view < fitting + 10; view++)
            journaled.add(Block.of(1, view, 13, locked.hash(), 0, List.of(), contents));

        var expected = new ArrayList<>(journaled.reversed().subList(0, fitting));
        expected.addAll(List.of(below, locked));
        assertEquals(
                Set.copyOf(expected), Set.copyOf(BackedBlocks.worthReporting(List.of(locked.hash()), 10, journaled)));
    }
}
