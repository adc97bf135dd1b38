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
public final class Link {
    final BlockHeader header;

    /// Batches that came for it and may not be in the pool, until it is whole.
    final Map<Hash, Batch> supplied = new HashMap<>();
    long suppliedBytes;

    /// Its batches up to the first that is missing, until it is whole.
    final List<Batch> gathered = new ArrayList<>();
    long gatheredBytes;

    @Nullable
    Block block;

    /// Its PROPOSE, which has been checked. A block that a quorum vouches for may come without.
    @Nullable
    Signature signature;

    long proposedNanos;

    /// Whether the journal has the block.
    boolean kept;

    /// Whether it was handed to execution as final.
    boolean decided;

    @Nullable
    Heads heads;

    /// Its acts, and its batches that advance no head. It is known together with the heads.
    long doubtfulBytes;

    Link(BlockHeader header) {
        this.header = header;
    }

    public BlockHeader header() {
        return header;
    }

    public Hash hash() {
        return header.hash();
    }

    public long height() {
        return header.height();
    }

    public @Nullable Signature signature() {
        return signature;
    }

    /// When its signed proposal arrived, if it has.
    public long proposedNanos() {
        return proposedNanos;
    }

    public boolean isWhole() {
        return block != null;
    }

    Block whole() {
        return Objects.requireNonNull(block, "the block is not whole");
    }

    /// Of its batches and its acts, once it is whole.
    int sizeBytes() {
        return block == null ? 0 : block.sizeBytes() + header.actBytes();
    }
}
