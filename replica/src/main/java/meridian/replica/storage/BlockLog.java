package meridian.replica.storage;

import static java.lang.System.Logger.Level.ERROR;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import meridian.replica.port.Disk;
import meridian.replica.storage.Extent.Shelf;
import org.jspecify.annotations.Nullable;

/// The certified blocks that a node holds, by height, as encoded [StoredBlock]s. It may have gaps: a state transfer
/// skips heights, and a block that fails its checksum is forgotten, so that it is fetched again.
///
/// One loop changes it. Others may read it, and hold that loop up for one record at a time.
public final class BlockLog implements BlockReader {
    /// Within a node's data.
    public static final String FOLDER = "blocks";

    /// All that it keeps.
    public static final List<String> FOLDERS = List.of(FOLDER, "backfill", "block-index");

    private static final System.Logger LOG = System.getLogger(BlockLog.class.getName());
    private static final int INDEX_SEGMENT_BYTES = 64 << 10;
    private static final int SEGMENTS_PER_PRUNE = 16;
    private static final int CACHED_EXTENTS = 64;

    /// The first block of a stretch that could not be read.
    private record Forgotten(Shelf shelf, long position, long height) {}

    private final Map<Shelf, RecordLog> shelves = new EnumMap<>(Shelf.class);
    private final Map<Shelf, Extent> growing = new EnumMap<>(Shelf.class);
    private final SequencedMap<Long, List<Long>> positionsByFirstHeight = new LinkedHashMap<>();
    private final List<Forgotten> forgotten = new ArrayList<>();
    private final BlockIndex index;
    private final List<RepairableFolder> folders;
    private final long endAtOpening;
    private long damageCount;
    private long highestLost;
    private boolean lacksNewestFile;
    private long replayHeight;

    public BlockLog(Disk disk, int segmentBytes, RandomGenerator random) {
        folders = List.of(new RepairableFolder(disk, FOLDER), new RepairableFolder(disk, "backfill"));
        shelves.put(Shelf.LIVE, RecordLog.open(folders.getFirst(), segmentBytes, random));
        shelves.put(Shelf.BACKFILL, RecordLog.open(folders.getLast(), segmentBytes, random));
        index = new BlockIndex(RecordLog.open(new RepairableFolder(disk, "block-index"), INDEX_SEGMENT_BYTES, random));
        loadIndex();
        endAtOpening = logOf(Shelf.LIVE).end();
    }

    /// Adds the next block of the chain, unless the log holds that height.
    public synchronized void append(byte[] record) {
        add(Shelf.LIVE, record);
    }

    /// Adds an old block that was missing, unless the log holds that height.
    public synchronized void backfill(byte[] record) {
        add(Shelf.BACKFILL, record);
    }

    /// Has the block of this height, which is yet to come, begin an extent. It can then be read without walking
    /// through up to a segment of earlier blocks.
    public synchronized void expectReplayFrom(long height) {
        replayHeight = height;
    }

    public synchronized void sync() {
        shelves.values().forEach(RecordLog::sync);
    }

    @Override
    public synchronized byte @Nullable [] read(long height) {
        Extent extent = index.find(height);
        if (extent == null) return null;
        byte[] record = skipTo(extent, height);
        return record != null ? record : walkTo(extent, height);
    }

    /// Reads only the lengths of the records before it, so that an old block costs little more than its own bytes.
    private byte @Nullable [] skipTo(Extent extent, long height) {
        RecordLog log = logOf(extent.shelf());
        List<Long> positions = positionsIn(extent);
        int wanted = (int) (height - extent.firstHeight());
        try {
            while (positions.size() <= wanted) positions.add(log.skip(positions.getLast()));
            byte[] record = log.read(positions.get(wanted));
            if (StoredBlock.heightIn(record) != height) return null;
            if (positions.size() == wanted + 1) positions.add(RecordLog.after(positions.getLast(), record));
            return record;
        } catch (DamagedLogException _) {
            return null;
        }
    }

    /// Checks every record on the way, to find where the damage begins.
    private byte @Nullable [] walkTo(Extent extent, long height) {
        positionsByFirstHeight.remove(extent.firstHeight());
        long position = extent.startPosition();
        int next = 0;
        for (; ; next++) {
            try {
                byte[] record = logOf(extent.shelf()).read(position);
                if (StoredBlock.heightIn(record) != extent.firstHeight() + next) break;
                if (extent.firstHeight() + next == height) return record;
                position = RecordLog.after(position, record);
            } catch (DamagedLogException _) {
                break;
            }
        }
        forgetFrom(extent, next, position);
        return null;
    }

    @Override
    public synchronized long nextAbout(int topic, long height) {
        return index.nextAbout(topic, height);
    }

    /// The unbroken run of held heights that includes this one.
    public synchronized Optional<HeightRange> rangeAround(long height) {
        return index.rangeAround(height);
    }

    /// Every unbroken run of held heights, in order.
    public synchronized List<HeightRange> ranges() {
        return index.ranges();
    }

    public synchronized long sizeBytes() {
        return shelves.values().stream()
                .mapToLong(log -> log.end() - log.start())
                .sum();
    }

    /// How often a read has met damage since the start.
    public synchronized long damageCount() {
        return damageCount;
    }

    /// Whether damage has taken blocks above this height, so that the log's end is not where it was written to.
    public synchronized boolean hasLostBlocksAbove(long height) {
        return highestLost > height;
    }

    /// Whether the log had gone on in a file that was not there when it opened. That is no damage in a copy that was
    /// made while it grew.
    public synchronized boolean lacksNewestFile() {
        return lacksNewestFile;
    }

    /// About how many bytes these heights take, counted no further than `enough`.
    public synchronized long bytesIn(HeightRange heights, long enough) {
        long bytes = 0;
        for (long height = heights.first(); height <= heights.last() && bytes < enough; ) {
            Extent extent = index.find(height);
            if (extent == null) break;
            long count = Math.min(extent.lastHeight(), heights.last()) - height + 1;
            bytes += (extent.endPosition() - extent.startPosition()) * count / extent.count();
            height += count;
        }
        return bytes;
    }

    /// How many bytes of new blocks have been appended since the start.
    public synchronized long appendedBytes() {
        return logOf(Shelf.LIVE).end() - endAtOpening;
    }

    /// Drops whole segments of blocks at or below `height`, oldest first, as long as `keepBytes` remain.
    public void prune(long height, long keepBytes) {
        prune(heights -> heights.last() <= height, keepBytes);
    }

    /// The same for the segments whose every stretch of heights may go. It drops only a few, so that no call takes
    /// long.
    public synchronized void prune(Predicate<HeightRange> mayGo, long keepBytes) {
        forgotten.removeIf(block -> index.find(block.height) != null
                || block.position < logOf(block.shelf).start()
                || recalls(block));
        for (Shelf shelf : List.of(Shelf.BACKFILL, Shelf.LIVE)) {
            RecordLog log = logOf(shelf);
            for (int dropped = 0; dropped < SEGMENTS_PER_PRUNE; dropped++) {
                Long next = log.segmentStarts().higher(log.start());
                if (next == null || sizeBytes() - (next - log.start()) < keepBytes) break;
                if (!dropBefore(shelf, next, mayGo)) break;
            }
        }
        index.compact(growing.values());
    }

    /// Those that hold blocks.
    List<RepairableFolder> folders() {
        return folders;
    }

    /// A failure to read may pass.
    private boolean recalls(Forgotten block) {
        try {
            var _ = logOf(block.shelf).read(block.position);
        } catch (DamagedLogException _) {
            return false;
        }
        scanUnindexed(block.shelf);
        return true;
    }

    private boolean dropBefore(Shelf shelf, long position, Predicate<HeightRange> mayGo) {
        List<Extent> dropped = index.extentsBefore(shelf, position);
        if (!dropped.stream().map(Extent::heights).allMatch(mayGo)) return false;
        for (Extent extent : dropped) {
            index.remove(extent);
            growing.remove(shelf, extent);
            positionsByFirstHeight.remove(extent.firstHeight());
        }
        logOf(shelf).dropBefore(position);
        return true;
    }

    private void add(Shelf shelf, byte[] record) {
        if (index.find(StoredBlock.heightIn(record)) == null) {
            note(shelf, logOf(shelf).append(record), record);
        }
    }

    /// Indexes a record that the shelf holds at `position`.
    private void note(Shelf shelf, long position, byte[] record) {
        long height = StoredBlock.heightIn(record);
        long end = RecordLog.after(position, record);
        Topics topics = StoredBlock.topicsIn(record);
        Extent extent = growing.get(shelf);
        if (extent != null && continues(extent, height, position)) {
            extent = extent.withNext(end, topics);
        } else {
            close(shelf);
            extent = new Extent(shelf, logOf(shelf).saltAt(position), height, 1, position, end, topics);
        }
        growing.put(shelf, extent);
        index.put(extent);
        List<Long> positions = positionsIn(extent);
        if (positions.size() == extent.count()) positions.add(end);
    }

    private boolean continues(Extent extent, long height, long position) {
        return height == extent.lastHeight() + 1
                && height != replayHeight
                && position == extent.endPosition()
                && extent.count() < Extent.MAX_COUNT
                && !logOf(extent.shelf()).segmentStarts().contains(position);
    }

    private void close(Shelf shelf) {
        Extent extent = growing.remove(shelf);
        if (extent == null) return;
        logOf(shelf).sync();
        index.save(extent);
    }

    /// Lengths cannot be trusted beyond a damaged record, so the rest of its extent is given up with it.
    private void forgetFrom(Extent extent, int intactCount, long damagedPosition) {
        noteDamage(new HeightRange(extent.firstHeight() + intactCount, extent.lastHeight()));
        forgotten.add(new Forgotten(extent.shelf(), damagedPosition, extent.firstHeight() + intactCount));
        growing.remove(extent.shelf(), extent);
        positionsByFirstHeight.remove(extent.firstHeight());
        Extent intact = extent.cutTo(intactCount, damagedPosition);
        index.put(intact);
        sync();
        index.save(intact);
    }

    /// The positions of an extent's first records, as far as any read has walked it.
    private List<Long> positionsIn(Extent extent) {
        List<Long> positions = positionsByFirstHeight.remove(extent.firstHeight());
        if (positions == null) positions = new ArrayList<>(List.of(extent.startPosition()));
        positionsByFirstHeight.putLast(extent.firstHeight(), positions);
        if (positionsByFirstHeight.size() > CACHED_EXTENTS) positionsByFirstHeight.pollFirstEntry();
        return positions;
    }

    /// Believes an extent only if the very file that it describes is there, and reaches as far. The rest is scanned.
    private void loadIndex() {
        var doubted = new ArrayList<HeightRange>();
        for (Extent extent : index.readSaved()) {
            RecordLog log = logOf(extent.shelf());
            boolean isPruned = extent.startPosition() < log.start();
            if (isPruned) continue;
            boolean isPresent = log.isInOneSegment(extent.startPosition(), extent.endPosition())
                    && log.saltAt(extent.startPosition()) == extent.salt();
            if (isPresent) index.put(extent);
            else doubted.add(extent.heights());
        }
        for (Shelf shelf : Shelf.values()) scanUnindexed(shelf);
        for (HeightRange heights : HeightRange.union(doubted.stream()))
            heights.without(index.ranges()).forEach(this::noteDamage);
        if (!doubted.isEmpty()) index.saveAnew(List.of());
        checkTail();
    }

    /// Damage elsewhere shows as a gap between heights. After the newest block, only the bytes show it.
    private void checkTail() {
        RecordLog log = logOf(Shelf.LIVE);
        List<Extent> known = index.extentsBefore(Shelf.LIVE, Long.MAX_VALUE);
        try {
            log.replay(known.isEmpty() ? log.start() : known.getLast().endPosition(), (_, _) -> {});
        } catch (DamagedLogException e) {
            long last = known.isEmpty() ? 0 : known.getLast().lastHeight();
            lacksNewestFile = log.isLostSuccessor(e);
            if (lacksNewestFile) return;
            if (highestLost <= last) {
                LOG.log(ERROR, "the blocks after {0,number,#} are damaged on disk", last);
                damageCount++;
            }
            highestLost = Math.max(highestLost, known.isEmpty() ? Long.MAX_VALUE : last + 1);
        }
    }

    private void noteDamage(HeightRange heights) {
        LOG.log(ERROR, "blocks {0,number,#} to {1,number,#} are damaged on disk", heights.first(), heights.last());
        highestLost = Math.max(highestLost, heights.last());
        damageCount++;
    }

    private void scanUnindexed(Shelf shelf) {
        RecordLog log = logOf(shelf);
        RecordLog.Visitor visitor = (position, record) -> {
            if (index.find(StoredBlock.heightIn(record)) == null) note(shelf, position, record);
        };
        List<Extent> known = index.extentsBefore(shelf, Long.MAX_VALUE);
        long position = log.start();
        for (Extent extent : known) {
            log.replayIntact(position, extent.startPosition(), visitor);
            position = extent.endPosition();
        }
        log.replayIntact(position, log.end(), visitor);
        close(shelf);
    }

    private RecordLog logOf(Shelf shelf) {
        return requireNonNull(shelves.get(shelf));
    }
}
