package meridian.replica.pool;

import java.util.HashMap;
import java.util.Map;
import meridian.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;

/// All banks' waiting batches by hash, and the memory that they take.
final class PoolIndex {
    private final Map<Hash, Pooled> byHash = new HashMap<>();
    private long heapBytes;

    /// It is not here yet.
    void add(Pooled pooled) {
        byHash.put(pooled.batch().hash(), pooled);
        heapBytes += pooled.heapBytes();
    }

    /// It is here.
    void remove(Pooled pooled) {
        byHash.remove(pooled.batch().hash());
        heapBytes -= pooled.heapBytes();
    }

    @Nullable
    Pooled get(Hash hash) {
        return byHash.get(hash);
    }

    long heapBytes() {
        return heapBytes;
    }
}
