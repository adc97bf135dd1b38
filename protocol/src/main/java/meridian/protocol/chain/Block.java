package meridian.protocol.chain;

import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// A header with all of its batches.
public final class Block implements Writable {
    private final BlockHeader header;
    private final List<Batch> batches;
    private final Hash hash;
    private final int sizeBytes;

    public Block(BlockHeader header, List<Batch> batches) {
        long bytes = batches.stream().mapToLong(Batch::sizeBytes).sum();
        MalformedException.require(bytes <= Limits.BLOCK_BYTES, "the block is too large");
        MalformedException.require(header.batches().equals(hashesOf(batches)), "the header names other batches");
        this.header = header;
        this.batches = List.copyOf(batches);
        this.hash = header.hash();
        this.sizeBytes = (int) bytes;
    }

    /// A block of version 1. [ChainEnd#child] makes one that can be proposed.
    public static Block of(
            long epoch, long view, long height, Hash parent, long timeMillis, List<Batch> batches, List<Bytes> acts) {
        return new Block(new BlockHeader(epoch, view, height, parent, timeMillis, hashesOf(batches), acts), batches);
    }

    public BlockHeader header() {
        return header;
    }

    public List<Batch> batches() {
        return batches;
    }

    public Hash hash() {
        return hash;
    }

    public long height() {
        return header.height();
    }

    /// The size of its batches.
    public int sizeBytes() {
        return sizeBytes;
    }

    /// The batches' hashes do not travel, since they follow from the batches.
    public static Block read(Reader in) {
        var bare = BlockHeader.read(in);
        MalformedException.require(bare.batches().isEmpty(), "a whole block does not list its batches' hashes");
        var batches = in.list(Limits.BLOCK_BATCHES, Batch::read);
        return new Block(bare.withBatches(hashesOf(batches)), batches);
    }

    @Override
    public void write(Writer out) {
        out.put(header.withBatches(List.of())).list(batches);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Block that && hash.equals(that.hash);
    }

    @Override
    public int hashCode() {
        return hash.hashCode();
    }

    @Override
    public String toString() {
        return "block " + height() + " of view " + header.view();
    }

    static List<Hash> hashesOf(List<Batch> batches) {
        return batches.stream().map(Batch::hash).toList();
    }
}
