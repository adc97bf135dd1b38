package meridian.replica.pool;

import meridian.protocol.chain.Batch;

/// A batch with a valid signature, and when it reached this node.
public record Pooled(Batch batch, long arrivedNanos) {
    /// About what the objects of a batch take, and those that index it.
    private static final int OBJECT_BYTES = 512;

    public int heapBytes() {
        return batch.sizeBytes() + OBJECT_BYTES;
    }
}
