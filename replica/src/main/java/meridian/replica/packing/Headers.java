package meridian.replica.packing;

import static java.util.Objects.requireNonNull;

import java.util.List;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Descent;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;

/// Codes the headers of consecutive blocks. Each one's parent and ancestors follow from the block before it.
final class Headers {
    private final Changes changes = new Changes();
    private @Nullable BlockHeader last;

    /// @param header without its batches' hashes
    void write(BitWriter out, BlockHeader header) {
        BlockHeader before = last;
        last = header;
        boolean addsAncestor = before != null
                && before.version() > 1
                && header.version() > 1
                && header.descent().ancestors().size()
                        == before.descent().ancestors().size() + 1;
        out.flag(addsAncestor);
        Hash parent = before == null ? header.parent() : Hash.ZERO;
        changes.write(
                out,
                filled(header, parent, addsAncestor ? Peaks.EMPTY : null, List.of())
                        .encoded());
    }

    BlockHeader read(BitReader in, List<Hash> batches) {
        boolean addsAncestor = in.flag();
        BlockHeader bare = Reader.decode(changes.read(in), BlockHeader::read);
        Hash parent = last == null ? bare.parent() : last.hash();
        Peaks ancestors =
                addsAncestor ? requireNonNull(last).descent().ancestors().with(Descent.leaf(parent)) : null;
        last = filled(bare, parent, ancestors, batches);
        return last;
    }

    /// @param ancestors null to keep the header's own
    private static BlockHeader filled(BlockHeader header, Hash parent, @Nullable Peaks ancestors, List<Hash> batches) {
        Descent descent = header.version() == 1 ? null : header.descent();
        if (descent != null && ancestors != null) {
            descent = new Descent(
                    descent.proposer(), descent.successor(), ancestors, descent.lineage(), descent.opening());
        }
        return header.filled(parent, batches, descent);
    }
}
