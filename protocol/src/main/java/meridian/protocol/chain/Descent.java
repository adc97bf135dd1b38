package meridian.protocol.chain;

import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// What ties a block to its view and to the blocks before it there. Voters check all of it: see [ChainEnd].
///
/// @param proposer the seat that signs the block's PROPOSE
/// @param successor the seat that may propose its child. Another than the proposer marks the last block of a turn
/// @param ancestors the tree over the hashes of the view's earlier blocks
/// @param lineage zero in an epoch's first view, and otherwise that of the view's opening
/// @param opening in the first block of each view but an epoch's first, what names its parent
public record Descent(
        int proposer,
        int successor,
        Peaks ancestors,
        Hash lineage,
        @Nullable Opening opening) implements Writable {
    public Descent {
        MalformedException.require(
                opening == null || opening.lineage().equals(lineage), "a block's lineage is not that of its opening");
        MalformedException.require(ancestors.size() < Long.MAX_VALUE, "a block has too many ancestors");
    }

    public boolean beginsView() {
        return ancestors.size() == 0;
    }

    public boolean endsTurn() {
        return successor != proposer;
    }

    /// A block's leaf among the ancestors of later ones.
    public static Hash leaf(Hash block) {
        return Merkle.leaf(block.encoded());
    }

    static Descent read(Reader in) {
        return new Descent(in.u8(), in.u8(), Peaks.read(in), Hash.read(in), in.optional(Opening::read));
    }

    @Override
    public void write(Writer out) {
        out.u8(proposer).u8(successor).put(ancestors).put(lineage).optional(opening);
    }
}
