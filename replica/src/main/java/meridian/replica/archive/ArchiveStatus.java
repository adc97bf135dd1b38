package meridian.replica.archive;

import org.jspecify.annotations.Nullable;

/// Where a node's blocks are, and how long its disk will last.
///
/// @param logBytes the blocks that are not sealed yet, and the tail of those that are
/// @param sealedBytes the sealed segments on the node's own disk
/// @param storedBytes those in the object store
/// @param growthBytesPerSecond what the recent flow of blocks adds to the disk for as long as nothing leaves it
/// @param isFlat whether blocks are leaving the disk, for the object store or by pruning
/// @param storeFailure why the object store last failed, until it works again
public record ArchiveStatus(
        long logBytes,
        long sealedBytes,
        long storedBytes,
        long freeBytes,
        long growthBytesPerSecond,
        boolean isFlat,
        @Nullable String storeFailure) {
    public static final ArchiveStatus UNKNOWN = new ArchiveStatus(0, 0, 0, 0, 0, false, null);

    public long localBytes() {
        return logBytes + sealedBytes;
    }

    /// How long the free space lasts if nothing leaves the disk, or null before anything has been added.
    public @Nullable Long secondsLeft() {
        return growthBytesPerSecond == 0 ? null : freeBytes / growthBytesPerSecond;
    }
}
