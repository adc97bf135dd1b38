package meridian.protocol.chain;

import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What a block's hash is the hash of: its header with each list replaced by a digest, so that a proof can carry it.
///
/// @param ancestorCount how many blocks of its view come before it
/// @param contents covers its batches, its acts and its opening
public record CompactHeader(
        long epoch,
        long view,
        long height,
        Hash parent,
        long timeMillis,
        int proposer,
        int successor,
        long ancestorCount,
        Hash ancestors,
        Hash lineage,
        Hash contents)
        implements Writable {

    public Hash hash() {
        return Sha256.of("block/2", this);
    }

    public static CompactHeader read(Reader in) {
        return new CompactHeader(
                in.u64(),
                in.u64(),
                in.u64(),
                Hash.read(in),
                in.u64(),
                in.u8(),
                in.u8(),
                in.u64(),
                Hash.read(in),
                Hash.read(in),
                Hash.read(in));
    }

    @Override
    public void write(Writer out) {
        out.u64(epoch)
                .u64(view)
                .u64(height)
                .put(parent)
                .u64(timeMillis)
                .u8(proposer)
                .u8(successor);
        out.u64(ancestorCount).put(ancestors).put(lineage).put(contents);
    }
}
