package meridian.client.core.trust;

import java.util.ArrayDeque;
import java.util.function.IntFunction;
import meridian.protocol.chain.Batch;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.proof.OperationProof;
import org.jspecify.annotations.Nullable;

/// The last few batches that were proven, since receipts are mostly wanted straight after paying, and for neighbours.
public final class ProvenBatches {
    private static final int MAX_BATCHES = 256;
    private static final int MAX_BYTES = 1 << 20;

    public static final class Proven {
        private final Batch batch;
        private final BatchProof proof;
        private final Anchor anchor;
        private @Nullable IntFunction<OperationProof> operations;

        public Proven(Batch batch, BatchProof proof, Anchor anchor) {
            this.batch = batch;
            this.proof = proof;
            this.anchor = anchor;
        }

        public Anchor anchor() {
            return anchor;
        }

        /// The proof of the operation with this index in the block.
        public OperationProof operation(int index) {
            if (operations == null) operations = OperationProof.allOf(batch, proof);
            return operations.apply(index - proof.result().firstIndex());
        }
    }

    private final ArrayDeque<Proven> recent = new ArrayDeque<>();
    private int bytes;

    public static boolean holds(BatchProof proof, long height, int index) {
        int within = index - proof.result().firstIndex();
        return proof.result().height() == height
                && within >= 0
                && within < proof.outcomes().size();
    }

    public Proven add(Batch batch, BatchProof proof, Anchor anchor) {
        var proven = new Proven(batch, proof, anchor);
        recent.addFirst(proven);
        bytes += batch.sizeBytes();
        while (recent.size() > MAX_BATCHES || bytes > MAX_BYTES)
            bytes -= recent.removeLast().batch.sizeBytes();
        return proven;
    }

    public @Nullable Proven find(long height, int index) {
        for (Proven proven : recent) {
            if (holds(proven.proof, height, index)) return proven;
        }
        return null;
    }

    public void clear() {
        recent.clear();
        bytes = 0;
    }
}
