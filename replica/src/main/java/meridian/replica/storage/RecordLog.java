package meridian.replica.storage;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HexFormat;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import meridian.replica.port.Disk;
import org.jspecify.annotations.Nullable;

/// An append-only log of checksummed records, in segment files in a folder of its own. Calls block,
/// and are confined to one loop. After an `UncheckedIOException` the log must not be used again.
///
/// A record's *position* counts bytes from the start of the log and never changes. After each sync the
/// log notes how far it is synced. What fails its checksum beyond that mark is a torn tail, and is
/// dropped on opening; what fails below it is damage, and is reported to whoever reads it. The mark
/// itself becomes durable with the next sync, so after a power loss damage to the very last synced group
/// would pass for a torn tail. A log of votes therefore writes each record twice, and repairs that.
public final class RecordLog implements AutoCloseable {
    public static final int MAX_RECORD_BYTES = 64 << 20;

    private static final String SUFFIX = ".log";
    private static final Pattern SEGMENT_NAME = Pattern.compile("[0-7][0-9a-f]{15}\\.log");
    private static final int BUFFER_BYTES = 256 * 1024;

    /// Receives the records of a replay.
    public interface Visitor {
        void record(long position, byte[] record);
    }

    private final Disk disk;
    private final int segmentBytes;
    private final RandomGenerator random;
    private final SpareSegments spares;
    private final boolean isMirrored;
    private final NavigableSet<Long> bases = new TreeSet<>();
    private final ByteBuffer unwritten = ByteBuffer.allocate(BUFFER_BYTES);
    private Segment current;
    private @Nullable Segment lastRead;
    private long end;
    private long synced;

    /// Opens a log whose segments grow as they are written, for callers that sync seldom.
    public static RecordLog open(Disk disk, int segmentBytes, RandomGenerator random) {
        return new RecordLog(disk, segmentBytes, random, null);
    }

    /// Opens a log of votes. Its segments are mirrored and its syncs quick: it reuses dropped segments, and has
    /// `background` (another loop) zero-fill new ones. An append never waits for that.
    public static RecordLog open(Disk disk, int segmentBytes, RandomGenerator random, Executor background) {
        return new RecordLog(disk, segmentBytes, random, background);
    }

    private RecordLog(Disk disk, int segmentBytes, RandomGenerator random, @Nullable Executor background) {
        this.disk = disk;
        this.segmentBytes = segmentBytes;
        this.random = random;
        this.spares = new SpareSegments(disk, Segment.mirroredFileBytes(segmentBytes), background);
        this.isMirrored = background != null;
        for (String name : disk.list()) {
            if (SEGMENT_NAME.matcher(name).matches()) bases.add(HexFormat.fromHexDigitsToLong(name, 0, 16));
        }
        // Each life writes to a new segment, so no record from beyond a tear can ever reappear.
        if (bases.isEmpty()) {
            this.current = createSegment();
        } else {
            Segment last = load(bases.last());
            this.end = recoverEnd(last);
            this.current = succeed(last);
        }
        this.synced = end;
    }

    /// Where the log goes on. If the last segment's extent is unknown, that is beyond a gap, which
    /// every replay then reports.
    private static long recoverEnd(Segment last) {
        long position = last.readMark();
        long limit = last.limit();
        if (position < 0) return limit + 1;
        for (byte[] record; (record = last.readOrRepair(position, limit)) != null; ) position = after(position, record);
        last.sync();
        return position;
    }

    /// The position of the record that follows `record`, which lies at `position`.
    public static long after(long position, byte[] record) {
        return position + Segment.FRAME_BYTES + record.length;
    }

    /// The position of the oldest record that is still held.
    public long start() {
        return bases.first();
    }

    /// The position that the next record will get.
    public long end() {
        return end;
    }

    /// The position at which each segment begins.
    public NavigableSet<Long> segmentStarts() {
        return Collections.unmodifiableNavigableSet(bases);
    }

    /// Whether all that is wrong there is that a whole segment names a successor which is gone.
    boolean isLostSuccessor(DamagedLogException damage) {
        return damage.resumePosition() == damage.position() + 1 && !bases.contains(damage.position());
    }

    /// Whether one segment has all the bytes between these positions.
    boolean isInOneSegment(long from, long to) {
        return from >= start() && to <= requireNonNullElse(bases.higher(from), end);
    }

    /// Tells the segment that has this position from any other file that ever had it.
    long saltAt(long position) {
        return segmentAt(requireNonNull(bases.floor(position))).salt();
    }

    /// Adds a record, which must not be empty, and returns its position. It is durable after [#sync].
    public long append(byte[] record) {
        if (record.length == 0 || record.length > MAX_RECORD_BYTES) {
            throw new IllegalArgumentException("a record of " + record.length + " bytes");
        }
        if (end - current.base() >= segmentBytes) {
            sync();
            current = succeed(current);
        }
        if (unwritten.remaining() < Segment.FRAME_BYTES + record.length) flush();
        long position = end;
        current.frame(position, record, unwritten);
        end += Segment.FRAME_BYTES;
        if (record.length <= unwritten.remaining()) {
            unwritten.put(record);
        } else {
            flush();
            current.write(end, ByteBuffer.wrap(record));
        }
        end += record.length;
        return position;
    }

    /// Makes every appended record durable. Free if they already are.
    public void sync() {
        if (synced == end) return;
        flush();
        current.sync();
        synced = end;
        current.writeMark(synced);
    }

    /// The record at a position from [#start] on that [#append] or [#replay] gave.
    public byte[] read(long position) throws DamagedLogException {
        return readAt(position, (segment, limit) -> segment.read(position, limit));
    }

    /// Where the record after this one begins, by its length alone. No checksum covers that, so the caller must check
    /// that what it then reads is the record that it wanted.
    public long skip(long position) throws DamagedLogException {
        ByteBuffer frame = readAt(position, (segment, limit) -> segment.frameAt(position, limit));
        return position + Segment.FRAME_BYTES + frame.getInt(0);
    }

    private <T> T readAt(long position, BiFunction<Segment, Long, @Nullable T> reading) throws DamagedLogException {
        Long base = bases.floor(position);
        if (base == null) throw new DamagedLogException(position, start());
        Long next = bases.higher(position);
        long limit = next == null ? end : next;
        if (next == null) flush();
        T found = reading.apply(segmentAt(base), limit);
        if (found == null) throw new DamagedLogException(position, limit);
        return found;
    }

    /// Shows `visitor` every record from position `from` on, in order, and stops at any damage.
    public void replay(long from, Visitor visitor) throws DamagedLogException {
        for (long position = from; position < end; ) {
            byte[] record = read(position);
            visitor.record(position, record);
            position = after(position, record);
        }
    }

    /// Shows `visitor` the records between two positions, and passes over damage.
    public void replayIntact(long from, long to, Visitor visitor) {
        for (long position = from; position < to; ) {
            try {
                byte[] record = read(position);
                visitor.record(position, record);
                position = after(position, record);
            } catch (DamagedLogException e) {
                position = e.resumePosition();
            }
        }
    }

    /// Drops the segments that lie wholly below `position`. Earlier records may remain, also in
    /// [#replay]. Sync whatever replaces them first.
    public void dropBefore(long position) {
        for (boolean dropped = true; dropped; ) dropped = dropOneBefore(position);
    }

    /// Drops only the oldest such segment, which takes one sync, and says whether there was one.
    public boolean dropOneBefore(long position) {
        Long next = bases.higher(start());
        if (next == null || next > position) return false;
        closeLastRead();
        spares.recycle(nameOf(start()));
        bases.removeFirst();
        // One at a time, or a power loss could bring back an older segment alone and leave a gap.
        disk.sync();
        return true;
    }

    /// Releases the files without syncing.
    @Override
    public void close() {
        spares.close();
        closeLastRead();
        current.close();
    }

    /// Starts the segment that follows `previous`, which is synced.
    private Segment succeed(Segment previous) {
        Segment next = createSegment();
        // A mark past the end makes the loss of the newest file show as a gap.
        if (previous.base() != end) previous.writeMark(end + 1);
        previous.close();
        return next;
    }

    private Segment createSegment() {
        String spare = spares.take();
        Segment segment = Segment.format(disk.open(spare), end, random.nextLong(), isMirrored);
        disk.rename(spare, nameOf(end));
        disk.sync();
        bases.add(end);
        spares.replenish(nameOf(end));
        return segment;
    }

    private void flush() {
        if (unwritten.position() == 0) return;
        current.write(end - unwritten.position(), unwritten.flip());
        unwritten.clear();
    }

    private Segment segmentAt(long base) {
        if (base == current.base()) return current;
        if (lastRead != null && lastRead.base() == base) return lastRead;
        closeLastRead();
        Segment segment = load(base);
        lastRead = segment;
        return segment;
    }

    private void closeLastRead() {
        if (lastRead != null) lastRead.close();
        lastRead = null;
    }

    private Segment load(long base) {
        return Segment.load(disk.open(nameOf(base)), base);
    }

    private static String nameOf(long base) {
        return HexFormat.of().toHexDigits(base) + SUFFIX;
    }
}
