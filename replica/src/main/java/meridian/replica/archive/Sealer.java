package meridian.replica.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.replica.storage.BlockLog;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.StorageSettings;
import org.jspecify.annotations.Nullable;

/// Copies the block log's old blocks into sealed segments, a frame in each step. It needs no object store.
/// Confined to one loop.
final class Sealer {
    /// Large enough that what each frame repeats costs about 1%, and small enough to unpack for one receipt.
    private static final int FRAME_BYTES = 1 << 20;

    private static final int LOG_SEGMENTS_PER_SEGMENT = 4;
    /// A short run before a gap may still grow. It keeps the log from dropping what follows, but only this much.
    private static final int SEGMENTS_BEHIND_A_GAP = 6;

    private static final int SEGMENTS_OF_A_BACKLOG = 2;

    /// @param isRepair whether it replaces a damaged segment, and so must have just that one's heights
    private record Job(HeightRange heights, boolean isRepair) {}

    private record Underway(Job job, SegmentWriter writer) {}

    private final BlockLog log;
    private final Segments segments;
    private final Catalogue catalogue;
    private final long tailBytes;
    private final long segmentBytes;
    private final int frameBytes;
    private @Nullable Underway underway;
    private long reconciledPages = -1;

    Sealer(BlockLog log, Segments segments, StorageSettings settings) {
        this.log = log;
        this.segments = segments;
        this.catalogue = segments.catalogue();
        this.tailBytes = settings.tailBytes();
        this.segmentBytes = (long) LOG_SEGMENTS_PER_SEGMENT * settings.segmentBytes();
        this.frameBytes = Math.min(FRAME_BYTES, settings.segmentBytes() / 2);
    }

    /// Does a little of the work on the blocks up to `lastHeight`, and says whether there was any.
    boolean step(long lastHeight) {
        if (reconciledPages != catalogue.damagedPages()) {
            reconciledPages = catalogue.damagedPages();
            segments.reconcile();
        }
        if (underway == null) {
            underway = nextJob(lastHeight)
                    .map(job -> new Underway(job, segments.begin(job.heights.first())))
                    .orElse(null);
        }
        return underway != null && addFrame(underway.job, underway.writer);
    }

    /// Whether more waits than the steady flow of blocks would explain.
    boolean hasBacklog(long lastHeight) {
        long enough = SEGMENTS_OF_A_BACKLOG * segmentBytes;
        return log.sizeBytes() >= tailBytes + enough
                && unsealed(lastHeight).stream().anyMatch(run -> log.bytesIn(run, enough) >= enough);
    }

    private boolean addFrame(Job job, SegmentWriter writer) {
        List<byte[]> records = log.read(writer.nextHeight(), job.heights.last(), frameBytes);
        if (!records.isEmpty()) writer.add(records);
        boolean isWhole = writer.nextHeight() > job.heights.last();
        boolean isFull = !job.isRepair && writer.recordBytes() >= segmentBytes;
        if (!records.isEmpty() && !isWhole && !isFull) return true;
        underway = null;
        try (writer) {
            // The log may have lost the rest meanwhile.
            return writer.recordBytes() > 0 && (isWhole || !job.isRepair) && segments.keep(writer.finish());
        }
    }

    private Optional<Job> nextJob(long lastHeight) {
        long beyondTail = log.sizeBytes() - tailBytes;
        Job beforeGap = null;
        for (HeightRange run : unsealed(lastHeight)) {
            for (long next = run.first(); next <= run.last(); ) {
                Job most = mostFrom(next);
                HeightRange room = most.heights;
                if (most.isRepair) {
                    if (run.contains(room)) return Optional.of(most);
                } else if (beyondTail >= segmentBytes) {
                    var job = new Job(new HeightRange(next, Math.min(room.last(), run.last())), false);
                    boolean cannotGrow = job.heights.last() == room.last();
                    if (cannotGrow || log.bytesIn(job.heights, segmentBytes) >= segmentBytes) return Optional.of(job);
                    if (beforeGap == null && run.last() < lastHeight) beforeGap = job;
                }
                next = room.last() + 1;
            }
        }
        return Optional.ofNullable(beyondTail >= SEGMENTS_BEHIND_A_GAP * segmentBytes ? beforeGap : null);
    }

    /// The damaged segment that has this height, or else the heights from it up to the next segment or page.
    private Job mostFrom(long height) {
        HeightRange page = Catalogue.pageOf(height);
        for (Entry entry : catalogue.entriesOf(page.first())) {
            HeightRange taken = entry.segment().heights();
            if (taken.contains(height)) return new Job(taken, true);
            if (taken.first() > height) return new Job(new HeightRange(height, taken.first() - 1), false);
        }
        return new Job(new HeightRange(height, page.last()), false);
    }

    private List<HeightRange> unsealed(long lastHeight) {
        var runs = new ArrayList<HeightRange>();
        for (HeightRange held : log.ranges()) {
            runs.addAll(new HeightRange(held.first(), Math.min(held.last(), lastHeight)).without(catalogue.ranges()));
        }
        return runs;
    }
}
