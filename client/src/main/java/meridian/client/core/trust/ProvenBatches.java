package meridian.client.core.trust;

import java.util.ArrayDeque;
import meridian.protocol.chain.Batch;
import meridian.protocol.flow.Budget;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.proof.ProvenBatch;
import org.jspecify.annotations.Nullable;

/// The last few batches that were proven, since receipts are mostly wanted straight after paying, and for neighbours.
public final class ProvenBatches {
    private static final int MAX_BATCHES = 256;
    private static final int MAX_BYTES = 1 << 20;

    /// With the tree that its first receipt builds.
    private static final long HEAP_PER_BYTE = 4;

    private static final long HEAP_PER_BATCH = 2048;

    public record Proven(ProvenBatch operations, Anchor anchor) {}

    private final ArrayDeque<Proven> recent = new ArrayDeque<>();
    private final Budget.Share share;
    private final Budget.Claim heap;
    private int bytes;

    public ProvenBatches(Budget.Share share) {
        this.share = share;
        heap = share.newClaim();
    }

    public Proven add(Batch batch, BatchProof proof, Anchor anchor) {
        var proven = new Proven(new ProvenBatch(batch, proof), anchor);
        recent.addFirst(proven);
        bytes += batch.sizeBytes();
        trim(1);
        return proven;
    }

    /// Lets the oldest go until the process has room for the rest, but keeps at least so many.
    public void trim(int kept) {
        while (true) {
            heap.resize(HEAP_PER_BYTE * bytes + HEAP_PER_BATCH * recent.size());
            if (recent.size() <= kept || (recent.size() <= MAX_BATCHES && bytes <= MAX_BYTES && share.hasRoomFor(0)))
                return;
            bytes -= recent.removeLast().operations.batch().sizeBytes();
        }
    }

    public @Nullable Proven find(long height, int index) {
        for (Proven proven : recent) {
            if (proven.operations.holds(height, index)) return proven;
        }
        return null;
    }

    public void clear() {
        recent.clear();
        bytes = 0;
        heap.release();
    }
}
