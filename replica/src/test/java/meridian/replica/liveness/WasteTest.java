package meridian.replica.liveness;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Hash;
import meridian.protocol.proof.BatchResult;
import meridian.protocol.proof.BatchResult.Verdict;
import meridian.protocol.wire.Bytes;
import meridian.replica.membership.Consortium;
import meridian.replica.pool.Batches;
import org.junit.jupiter.api.Test;

class WasteTest {
    /// A bank with two keys can put a stream under one of them behind a batch under the other, which it revokes.
    @Test
    void aRevocationAlsoExcusesTheBatchesThatItCutsOff() {
        List<Batch> chain = Batches.chain(0, 2, 100);
        Block block = Block.of(1, 1, 1, Hash.ZERO, 0, chain, List.of());
        Waste waste = Waste.of(
                block,
                List.of(result(Verdict.KEY_NOT_IN_FORCE), result(Verdict.NOT_AT_HEAD)),
                0,
                List.of(),
                Consortium.anyRoster());

        assertEquals(0, waste.bytes(true));
        assertEquals(block.sizeBytes(), waste.bytes(false));
    }

    @Test
    void aLeaderRisksNoMoreOnActsThanItCanSpare() {
        List<Bytes> acts = IntStream.range(0, 12)
                .mapToObj(i -> new Bytes(new byte[9000 + i]))
                .toList();

        assertEquals(acts.subList(2, 5), Waste.affordable(acts, acts.subList(0, 2), 55_000));
        assertEquals(acts.subList(0, Limits.BLOCK_ACTS), Waste.affordable(acts, List.of(), 1 << 20));
    }

    private static BatchResult result(Verdict verdict) {
        return new BatchResult(0, 1, 0, Hash.ZERO, verdict, 0, Hash.ZERO, Hash.ZERO);
    }
}
