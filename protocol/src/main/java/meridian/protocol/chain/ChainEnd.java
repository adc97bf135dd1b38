package meridian.protocol.chain;

import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// Where a view's chain stands: its last block, or the block that it starts from, and all that the next must repeat.
///
/// @param ancestors the view's blocks so far
/// @param proposer the seat whose turn it is
public record ChainEnd(long epoch, long view, long height, Hash block, Peaks ancestors, Hash lineage, int proposer)
        implements Writable {

    /// The start of an epoch's first view.
    public static ChainEnd ofEpoch(Committee committee, Hash blockBefore) {
        return new ChainEnd(
                committee.epoch(),
                1,
                committee.firstHeight() - 1,
                blockBefore,
                Peaks.EMPTY,
                Hash.ZERO,
                committee.leaderSeat(1));
    }

    /// The start of the view after a nullified one: the base of its opening.
    ///
    /// @param blockBefore the block before the epoch, which is the start unless the opening names a notarized one
    public static ChainEnd opened(Opening opening, Committee committee, Hash blockBefore) {
        Certificate<Vote> anchor = opening.notarization();
        CompactHeader base = opening.support().base();
        Hash anchored = anchor == null ? blockBefore : anchor.statement().block();
        long view = opening.view() + 1;
        return new ChainEnd(
                opening.epoch(),
                view,
                base == null ? opening.anchor().height() : base.height(),
                base == null ? anchored : base.hash(),
                Peaks.EMPTY,
                opening.lineage(),
                committee.leaderSeat(view));
    }

    public static ChainEnd at(BlockHeader header) {
        Descent descent = header.descent();
        return new ChainEnd(
                header.epoch(),
                header.view(),
                header.height(),
                header.hash(),
                descent.ancestors().with(Descent.leaf(header.hash())),
                descent.lineage(),
                descent.successor());
    }

    public boolean isContinuedBy(BlockHeader child) {
        if (child.version() == 1) return false;
        Descent descent = child.descent();
        return child.epoch() == epoch
                && child.view() == view
                && child.height() - 1 == height
                && child.parent().equals(block)
                && descent.proposer() == proposer
                && descent.ancestors().equals(ancestors)
                && descent.lineage().equals(lineage)
                && (descent.opening() != null) == needsOpening();
    }

    /// The next block of the same turn, in a view that has begun or is the epoch's first.
    public BlockHeader child(long timeMillis, List<Hash> batches, List<Bytes> acts) {
        return child(timeMillis, batches, acts, proposer, null);
    }

    /// The next block of a view that has begun, with the contents of `like` and the same successor.
    public BlockHeader childLike(BlockHeader like) {
        return child(
                like.timeMillis(), like.batches(), like.acts(), like.descent().successor(), null);
    }

    /// The next block. Only the first of a view takes the `opening`.
    public Block childBlock(
            long timeMillis, List<Batch> batches, List<Bytes> acts, int successor, @Nullable Opening opening) {
        return new Block(child(timeMillis, Block.hashesOf(batches), acts, successor, opening), batches);
    }

    private BlockHeader child(
            long timeMillis, List<Hash> batches, List<Bytes> acts, int successor, @Nullable Opening opening) {
        var descent = new Descent(proposer, successor, ancestors, lineage, needsOpening() ? opening : null);
        return new BlockHeader(epoch, view, height + 1, block, timeMillis, batches, acts, descent);
    }

    private boolean needsOpening() {
        return view > 1 && ancestors.size() == 0;
    }

    public static ChainEnd read(Reader in) {
        return new ChainEnd(in.u64(), in.u64(), in.u64(), Hash.read(in), Peaks.read(in), Hash.read(in), in.u8());
    }

    @Override
    public void write(Writer out) {
        out.u64(epoch)
                .u64(view)
                .u64(height)
                .put(block)
                .put(ancestors)
                .put(lineage)
                .u8(proposer);
    }
}
