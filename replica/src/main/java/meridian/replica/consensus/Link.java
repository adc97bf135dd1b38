package meridian.replica.consensus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.replica.pool.Heads;
import org.jspecify.annotations.Nullable;

/// One block of the tree, from the moment its header is known.
final class Link {
    final Hash hash;
    final BlockHeader header;
    /// Batches that were fetched for it, until it is whole.
    final Map<Hash, Batch> fetched = new HashMap<>();

    long fetchedBytes;

    /// Its batches up to the first that is missing, until it is whole.
    final List<Batch> gathered = new ArrayList<>();

    long gatheredBytes;
    boolean sought;
    long soughtNanos;

    @Nullable
    Block block;
    /// Its PROPOSE, which has been checked. A block that a quorum vouches for may come without.
    @Nullable
    Signature signature;

    /// Whether the journal has the block.
    boolean kept;
    /// Whether it was handed to execution as final.
    boolean decided;

    long decidedNanos;

    @Nullable
    Heads heads;

    Link(Hash hash, BlockHeader header) {
        this.hash = hash;
        this.header = header;
    }

    long height() {
        return header.height();
    }

    Block whole() {
        return Objects.requireNonNull(block, "the block is not whole");
    }

    /// Of its batches and its acts, once it is whole.
    int sizeBytes() {
        return block == null ? 0 : block.sizeBytes() + header.actBytes();
    }
}
