package meridian.protocol.proof;

import java.util.function.IntFunction;
import meridian.protocol.chain.Batch;
import org.jspecify.annotations.Nullable;

/// An applied batch from which operations are proved. It is hashed for the first of them. For one thread at a time.
public final class ProvenBatch {
    private final Batch batch;
    private final BatchProof proof;
    private @Nullable IntFunction<OperationProof> operations;

    public ProvenBatch(Batch batch, BatchProof proof) {
        this.batch = batch;
        this.proof = proof;
    }

    public Batch batch() {
        return batch;
    }

    public BatchProof proof() {
        return proof;
    }

    public boolean holds(long height, int index) {
        int within = index - proof.result().firstIndex();
        return proof.result().height() == height
                && within >= 0
                && within < proof.outcomes().size();
    }

    /// The proof of the operation with this index in the block.
    public OperationProof operation(int index) {
        if (operations == null) operations = OperationProof.allOf(batch, proof);
        return operations.apply(index - proof.result().firstIndex());
    }
}
