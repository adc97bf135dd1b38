package meridian.replica.flow;

import java.util.List;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;

/// What is ordered but not yet certified, in all and for each bank.
public final class InFlight {
    /// A leader may always have this much in flight, and every bank has a right to its even share of it.
    static final int ASSURED_BYTES = 1 << 20;

    /// However many banks there are, half a share holds a batch of one transfer, so that a leader answers for it.
    private static final int LEAST_SHARE_BYTES = 512;

    private final long[] bytesByBank;
    private long bytes;

    public InFlight(int banks, List<Block> blocks) {
        bytesByBank = new long[banks];
        blocks.forEach(block -> block.batches().forEach(this::add));
    }

    private void add(Batch batch) {
        bytes += batch.sizeBytes();
        if (batch.bank() < bytesByBank.length) bytesByBank[batch.bank()] += batch.sizeBytes();
    }

    public long bytes() {
        return bytes;
    }

    /// How much more of this bank's the leader has to order at once, however much else is waiting.
    public long assuredBytes(int bank) {
        return shareBytes() - bytesByBank[bank];
    }

    /// Whether the batch is assured even to a leader that has seen fewer certificates than this node.
    public boolean isClearlyAssured(Batch batch) {
        return batch.sizeBytes() <= assuredBytes(batch.bank()) - shareBytes() / 2;
    }

    private long shareBytes() {
        return Math.max(LEAST_SHARE_BYTES, ASSURED_BYTES / bytesByBank.length);
    }
}
