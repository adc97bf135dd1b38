package meridian.replica.follower;

import java.time.Duration;
import meridian.protocol.chain.Limits;
import meridian.replica.ledger.Manifest;
import meridian.replica.storage.StorageSettings;

/// The sizes and paces of following the chain.
///
/// @param snapshotWork the [Work] between snapshots, which bounds the replay at a restart. Nodes that agree on it take
///     snapshots of the same heights, and so can share one state transfer
/// @param chunkLevel a snapshot's chunks have up to `4^chunkLevel` records
/// @param replyBytes the most bytes of blocks in one message, unless a single block is larger
/// @param relayPause the least time between two rounds of new blocks to a node's followers
/// @param patience how long a source may leave this node behind before another is tried
/// @param bulkBytesPerSecond the most that a member sends to nodes that catch up. Other nodes send three times as much
/// @param backfillBytesPerSecond the pace at which a member fetches old blocks that it lacks. Others are faster
public record FollowerSettings(
        StorageSettings storage,
        long snapshotWork,
        int chunkLevel,
        int replyBytes,
        Duration relayPause,
        Duration patience,
        long bulkBytesPerSecond,
        long backfillBytesPerSecond) {
    public FollowerSettings {
        if (snapshotWork <= 0 || bulkBytesPerSecond <= 0 || backfillBytesPerSecond <= 0 || !patience.isPositive()) {
            throw new IllegalArgumentException("a follower's sizes and paces must be positive");
        }
        if (replyBytes > Limits.MESSAGE_BYTES / 2) throw new IllegalArgumentException("replies would be too large");
    }

    public static FollowerSettings defaults() {
        return new FollowerSettings(
                StorageSettings.defaults(),
                625_000,
                Manifest.DEFAULT_CHUNK_LEVEL,
                4 << 20,
                Duration.ofMillis(25),
                Duration.ofMillis(500),
                100 << 20,
                16 << 20);
    }

    public FollowerSettings withStorage(StorageSettings other) {
        return new FollowerSettings(
                other,
                snapshotWork,
                chunkLevel,
                replyBytes,
                relayPause,
                patience,
                bulkBytesPerSecond,
                backfillBytesPerSecond);
    }

    /// The same paces with other sizes, so that a small ledger reaches snapshots and paged replies too.
    public FollowerSettings withSizes(long otherSnapshotWork, int otherChunkLevel, int otherReplyBytes) {
        return new FollowerSettings(
                storage,
                otherSnapshotWork,
                otherChunkLevel,
                otherReplyBytes,
                relayPause,
                patience,
                bulkBytesPerSecond,
                backfillBytesPerSecond);
    }
}
