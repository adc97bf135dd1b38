package meridian.replica.archive;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.ObjectStoreException;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.replica.storage.BlockLog;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// Tells the stored segments of the node's own chain from those of a branch that was abandoned. It goes from the top
/// down, since a history root vouches for all below it: ask about segments in that order. It believes the block log,
/// and the catalogue above the segment that it is asked about. One serves for one pass, on one loop.
final class KeptChain {
    /// The heights above `height` follow on this history root.
    private record Joint(long height, Hash root) {}

    private final BlockLog log;
    private final Segments segments;
    private final EpochChain epochs;
    private final @Nullable Committee restarted;
    private final boolean hasMetAnotherBranch;
    private @Nullable Joint belowKept;
    private @Nullable Joint belowUncertified;
    /// It may still be in the catalogue.
    private @Nullable SealedSegment lastRefused;

    /// @param hasMetAnotherBranch whether the store is known to have one, though no ceremony may have been held
    KeptChain(BlockLog log, Segments segments, EpochChain epochs, boolean hasMetAnotherBranch) {
        this.log = log;
        this.segments = segments;
        this.epochs = epochs;
        this.restarted = lastRestarted(epochs);
        this.hasMetAnotherBranch = hasMetAnotherBranch;
    }

    /// The committee that the last restart ceremony put in office.
    static @Nullable Committee lastRestarted(EpochChain epochs) {
        for (Handover handover : epochs.handoversFrom(0).reversed()) {
            if (handover instanceof Handover.Restarted) return handover.next();
        }
        return null;
    }

    /// Whether the log has another history than this segment.
    static boolean contradicts(BlockLog log, SealedSegment segment) {
        Hash before = rootInLog(log, segment.first() - 1);
        Hash after = rootInLog(log, segment.last());
        return (before != null && !before.equals(segment.historyBefore()))
                || (after != null && !after.equals(segment.historyAfter()));
    }

    boolean hasAllOf(SealedSegment segment) throws ObjectStoreException {
        if (restarted == null && !hasMetAnotherBranch) return true;
        Hash root = rootAfter(segment.last());
        boolean isKept = root == null ? isCertifiedSinceTheRestart(segment) : root.equals(segment.historyAfter());
        if (isKept) belowKept = below(segment);
        else lastRefused = segment;
        return isKept;
    }

    /// The heights of a segment that are known to be of this chain. One that reaches across a fork has some.
    HeightRange partOf(SealedSegment segment) throws ObjectStoreException {
        if (hasAllOf(segment)) return segment.heights();
        long held = Stream.concat(log.ranges().stream(), segments.catalogue().ranges().stream())
                .filter(range -> range.first() > segment.first() && range.first() <= segment.last())
                .mapToLong(HeightRange::first)
                .min()
                .orElse(segment.first());
        Hash own = held == segment.first() ? null : rootAfter(held - 1);
        boolean joins = own != null && own.equals(rootBefore(Entry.stored(segment), held));
        return new HeightRange(segment.first(), (joins ? held : segment.first()) - 1);
    }

    /// Of segments that follow on each other only the highest is read, since it would have such a certificate too.
    private boolean isCertifiedSinceTheRestart(SealedSegment segment) throws ObjectStoreException {
        Committee since = restarted;
        if (since == null || segment.last() < since.firstHeight()) return false;
        boolean isTop = !new Joint(segment.last(), segment.historyAfter()).equals(belowUncertified);
        if (isTop
                && segments.bytesOf(Entry.stored(segment)).frameAround(segment, segment.last()).stream()
                        .map(StoredBlock::certificateIn)
                        .filter(Objects::nonNull)
                        .filter(certificate -> certificate.statement().epoch() >= since.epoch())
                        .limit(1)
                        .anyMatch(epochs::isValid)) return true;
        belowUncertified = below(segment);
        return false;
    }

    private @Nullable Hash rootAfter(long height) throws ObjectStoreException {
        if (belowKept != null && belowKept.height == height) return belowKept.root;
        Hash root = rootInLog(log, height);
        if (root != null) return root;
        List<Entry> above = segments.catalogue().overlapping(new HeightRange(height + 1, height + 1));
        if (above.isEmpty() || above.getFirst().segment().equals(lastRefused)) return null;
        return rootBefore(above.getFirst(), height + 1);
    }

    private @Nullable Hash rootBefore(Entry entry, long height) throws ObjectStoreException {
        if (entry.segment().first() == height) return entry.segment().historyBefore();
        return segments.bytesOf(entry).frameAround(entry.segment(), height).stream()
                .filter(record -> StoredBlock.heightIn(record) == height)
                .map(KeptChain::rootBefore)
                .findFirst()
                .orElse(null);
    }

    private static @Nullable Hash rootInLog(BlockLog log, long height) {
        byte[] record = log.read(height);
        if (record != null) return StoredBlock.historyAfter(StoredBlock.resultsIn(record));
        byte[] next = log.read(height + 1);
        return next == null ? null : rootBefore(next);
    }

    private static Hash rootBefore(byte[] record) {
        return StoredBlock.resultsIn(record).history().root();
    }

    private static Joint below(SealedSegment segment) {
        return new Joint(segment.first() - 1, segment.historyBefore());
    }
}
