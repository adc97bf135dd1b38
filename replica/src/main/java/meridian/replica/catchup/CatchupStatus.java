package meridian.replica.catchup;

import meridian.replica.archive.ArchiveStatus;
import meridian.replica.storage.HeightRange;
import org.jspecify.annotations.Nullable;

/// How far this node is from having everything.
///
/// @param current whether it has reason to believe that it is up to date, and so answers reads
/// @param targetHeight the highest height that it knows to be certified
/// @param source the node that it takes blocks from, if any
/// @param missingBlocks old blocks that it should keep and has yet to fetch
/// @param archivedHeight up to here, archives of 2f+1 banks have pledged to keep every block
/// @param unaudited on a watcher, the heights that a fetched state skipped and that it has yet to audit
/// @param auditObstacle why it cannot audit them, if it cannot
public record CatchupStatus(
        boolean current,
        long targetHeight,
        @Nullable String source,
        @Nullable Transfer transfer,
        long missingBlocks,
        long archivedHeight,
        ArchiveStatus storage,
        @Nullable HeightRange unaudited,
        @Nullable String auditObstacle) {
    public long unauditedBlocks() {
        return unaudited == null ? 0 : unaudited.last() - unaudited.first() + 1;
    }

    /// A state transfer under way.
    public record Transfer(long height, int chunksDone, int chunks, int peers) {
        /// Whether all that it lacks is the proof that the state follows on this node's own blocks.
        public boolean awaitsProof() {
            return chunksDone == chunks;
        }
    }
}
