package meridian.protocol.vote;

import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// A member's word on one block.
///
/// @param lineage that of the block's header. Version 1, which is only read, has none
public record Vote(
        Kind kind,
        long epoch,
        long view,
        long height,
        Hash block,
        @Nullable Hash lineage) implements Statement {
    public enum Kind {
        /// The leader offers the block. It counts towards no certificate.
        PROPOSE,
        /// The block is valid, on this member's disk, and on the one chain that it backs in this view.
        NOTARIZE,
        /// The block is notarized, and this member's lock will never be lower.
        FINALIZE
    }

    private static final Kind[] KINDS = Kind.values();

    /// A vote with the lineage of an epoch's first view.
    public Vote(Kind kind, long epoch, long view, long height, Hash block) {
        this(kind, epoch, view, height, block, Hash.ZERO);
    }

    @Override
    public int version() {
        return lineage == null ? 1 : 2;
    }

    public Vote as(Kind other) {
        return new Vote(other, epoch, view, height, block, lineage);
    }

    public Rank rank() {
        return new Rank(view, height);
    }

    @Override
    public int signersNeeded(Committee committee) {
        return committee.quorum();
    }

    @Override
    public String purpose() {
        return version() == 1 ? "vote/1" : "vote/2";
    }

    public static Vote read(Reader in) {
        int version = in.version(2);
        return new Vote(
                in.oneOf(KINDS), in.u64(), in.u64(), in.u64(), Hash.read(in), version == 1 ? null : Hash.read(in));
    }

    @Override
    public void write(Writer out) {
        out.version(version())
                .u8(kind.ordinal())
                .u64(epoch)
                .u64(view)
                .u64(height)
                .put(block);
        if (lineage != null) out.put(lineage);
    }
}
