package meridian.replica.storage;

/// How a node uses its disk.
///
/// @param segmentBytes the size of the block log's files, which is the unit of pruning
/// @param tailBytes how much of the block log a node keeps in any case, however much it has pruned or sealed
/// @param reserveBytes the node stops when less is free, so that no vote ever meets a full disk
public record StorageSettings(Retention retention, int segmentBytes, long tailBytes, long reserveBytes) {
    /// What a core or standby node does with old blocks. A watcher always keeps only a tail.
    public enum Retention {
        /// Keeps every block, and promises nothing.
        KEEP,
        /// Keeps every block, and signs that it will. Its data folder never prunes afterwards, whatever the
        /// setting.
        ARCHIVE,
        /// Drops the blocks that the archives of 2f+1 banks have signed for.
        PRUNE
    }

    public StorageSettings {
        if (segmentBytes <= 0 || tailBytes < 0 || reserveBytes < 0) {
            throw new IllegalArgumentException("a storage size is out of range");
        }
    }

    public static StorageSettings defaults() {
        return new StorageSettings(Retention.KEEP, 32 << 20, 128L << 20, 64L << 20);
    }

    public StorageSettings withRetention(Retention other, long otherTailBytes) {
        return new StorageSettings(other, segmentBytes, otherTailBytes, reserveBytes);
    }
}
