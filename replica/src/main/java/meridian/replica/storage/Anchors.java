package meridian.replica.storage;

import java.util.NoSuchElementException;
import java.util.Optional;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.HistoryProof;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import org.jspecify.annotations.Nullable;

/// Proves stored heights, also those that have no certificate of their own.
public final class Anchors {
    /// The nearest certificate is preferred, since all that its proof reads lies close together.
    private static final int NEARBY_HEIGHTS = 1024;

    private Anchors() {}

    /// Why the commit of `height` can be believed, if the log can show it.
    ///
    /// @param newest the highest certificate that the node holds, for when none is nearby
    public static Optional<Anchor> of(BlockReader log, long height, @Nullable Certificate<Commit> newest) {
        if (newest != null && newest.statement().height() == height) return Optional.of(Anchor.of(newest));
        Certificate<Commit> certificate = nearest(log, height).orElse(newest);
        return certificate == null ? Optional.empty() : under(log, height, certificate);
    }

    /// The same from this very certificate.
    public static Optional<Anchor> under(BlockReader log, long height, Certificate<Commit> certificate) {
        if (certificate.statement().height() < height) return Optional.empty();
        if (certificate.statement().height() == height) return Optional.of(Anchor.of(certificate));
        return trace(log, height, certificate.statement().height()).map(earlier -> new Anchor(certificate, earlier));
    }

    /// The commit of `height`, as the history of a higher one holds it.
    public static Optional<Anchor.Earlier> trace(BlockReader log, long height, long laterHeight) {
        try {
            var proof = HistoryProof.build(height, laterHeight, at -> resultsAt(log, at));
            return Optional.of(new Anchor.Earlier(resultsAt(log, height).commit(), proof));
        } catch (NoSuchElementException _) {
            return Optional.empty();
        }
    }

    /// The highest stored certificate at or below `height`, down to a gap. A node that was far behind has kept few.
    public static Optional<Certificate<Commit>> newest(BlockReader log, long height) {
        return search(log, height, -1, height);
    }

    private static Optional<Certificate<Commit>> nearest(BlockReader log, long height) {
        return search(log, height, 1, NEARBY_HEIGHTS);
    }

    private static Optional<Certificate<Commit>> search(BlockReader log, long height, int step, long heights) {
        for (long distance = 0; distance < heights; distance++) {
            byte[] record = log.read(height + (long) step * distance);
            if (record == null) break;
            Certificate<Commit> certificate = StoredBlock.certificateIn(record);
            if (certificate != null) return Optional.of(certificate);
        }
        return Optional.empty();
    }

    private static BlockResults resultsAt(BlockReader log, long height) {
        return StoredBlock.resultsIn(Optional.ofNullable(log.read(height)).orElseThrow());
    }
}
