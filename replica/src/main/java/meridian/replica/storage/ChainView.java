package meridian.replica.storage;

import java.util.Optional;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import org.jspecify.annotations.Nullable;

/// Stored blocks, with the means to prove them. It is good for the task that it was given to.
///
/// @param newest the highest certificate that the node holds
public record ChainView(BlockReader blocks, @Nullable Certificate<Commit> newest) {
    /// Nothing above it can be proved to anyone.
    public long newestHeight() {
        return newest == null ? 0 : newest.statement().height();
    }

    public Optional<Anchor> anchor(long height) {
        return Anchors.of(blocks, height, newest);
    }

    /// Proves a height to another party, from the restart above it if there is one.
    public Optional<Anchor> anchor(long height, EpochChain epochs) {
        Certificate<Commit> restart = epochs.restartOver(height);
        return restart == null ? anchor(height) : Anchors.under(blocks, height, restart);
    }

    /// The same, or else from a certificate nearby, since the way down from a restart may lead through lost blocks.
    public Optional<Anchor> bestAnchor(long height, EpochChain epochs) {
        return anchor(height, epochs).or(() -> anchor(height));
    }

    public Optional<StoredBlock> block(long height) {
        return Optional.ofNullable(blocks.read(height)).map(StoredBlock::decode);
    }

    /// Unlike [#block], this hashes no operations.
    public Optional<BlockResults> resultsAt(long height) {
        return Optional.ofNullable(blocks.read(height)).map(StoredBlock::resultsIn);
    }
}
