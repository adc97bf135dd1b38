package meridian.replica.archive;

import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import meridian.protocol.port.ObjectStoreException;
import meridian.replica.port.Disk;
import meridian.replica.storage.HeightRange;

/// Reads the sealed segments in endless passes, so that damage is found while peers still have the blocks. It
/// speeds up as they grow, so a pass never takes longer than [#LONGEST_PASS], and a restart does not begin it
/// again. Confined to one loop.
final class DamageScan {
    private static final Duration LONGEST_PASS = Duration.ofDays(14);
    /// Time that went unused, as while the store was down, is not made up for beyond this.
    private static final Duration MOST_OWED = Duration.ofSeconds(10);

    private static final String PLACE = "scanned";

    private final Segments segments;
    private final Catalogue catalogue;
    private final Disk disk;
    private final long leastBytesPerSecond;
    /// What is left of this pass. Its end is fixed when it begins, or the scan would follow the new segments for
    /// ever.
    private HeightRange left = new HeightRange(1, 0);

    private long nextDamagedHeight;
    private long dueNanos;
    private boolean isDamagedNext;

    /// @param disk where it notes its place
    DamageScan(Segments segments, Disk disk, long leastBytesPerSecond, long nowNanos) {
        this.segments = segments;
        this.catalogue = segments.catalogue();
        this.disk = disk;
        this.leastBytesPerSecond = leastBytesPerSecond;
        this.dueNanos = nowNanos;
        if (!disk.list().contains(PLACE)) return;
        try (Disk.File file = disk.open(PLACE)) {
            left = requireNonNullElse(Checked.read(file, 0, in -> new HeightRange(in.u64(), in.u64())), left);
        }
    }

    /// Checks a segment if one is due, and says whether it did. Those that are known as damaged get every second
    /// turn.
    boolean step(long nowNanos) throws ObjectStoreException {
        if (nowNanos - dueNanos < 0) return false;
        isDamagedNext = !isDamagedNext && catalogue.total().damagedCount() > 0;
        Entry entry = (isDamagedNext ? nextDamaged() : nextOfPass()).orElse(null);
        if (entry == null) return false;
        SealedSegment segment = entry.segment();
        if (isDamagedNext) nextDamagedHeight = segment.last() + 1;
        if (!segments.bytesOf(entry).isIntact(segment)) catalogue.markDamaged(entry);
        else if (entry.isDamaged()) catalogue.replace(entry, entry.withDamage(false));
        if (!isDamagedNext) notePlace(segment.last() + 1);
        dueNanos = nowNanos - Math.min(nowNanos - dueNanos, MOST_OWED.toNanos()) + nanosFor(segment.sizeBytes());
        return true;
    }

    private Optional<Entry> nextOfPass() {
        Optional<Entry> next = catalogue.next(left.first(), _ -> true, _ -> true);
        if (next.isPresent() && next.get().segment().first() <= left.last()) return next;
        List<HeightRange> sealed = catalogue.ranges();
        left = new HeightRange(1, sealed.isEmpty() ? 0 : sealed.getLast().last());
        return catalogue.next(1, _ -> true, _ -> true);
    }

    private Optional<Entry> nextDamaged() {
        return damagedFrom(nextDamagedHeight).or(() -> damagedFrom(0));
    }

    private Optional<Entry> damagedFrom(long height) {
        return catalogue.next(height, page -> page.damagedCount() > 0, Entry::isDamaged);
    }

    /// Not synced: a lost place costs only some work.
    private void notePlace(long height) {
        left = new HeightRange(height, left.last());
        try (Disk.File file = disk.open(PLACE)) {
            file.write(
                    0,
                    ByteBuffer.wrap(Checked.encode(out -> out.u64(left.first()).u64(left.last()))));
        }
    }

    private long nanosFor(long bytes) {
        Summary total = catalogue.total();
        long needed = (total.localBytes() + total.storedBytes()) / LONGEST_PASS.toSeconds();
        return (long) (bytes * 1e9 / Math.max(leastBytesPerSecond, needed));
    }
}
