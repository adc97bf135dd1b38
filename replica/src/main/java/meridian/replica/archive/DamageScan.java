package meridian.replica.archive;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import meridian.protocol.port.ObjectStoreException;
import meridian.protocol.wire.Reader;
import meridian.replica.port.Disk;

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
    private long nextHeight;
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
            nextHeight = Optional.ofNullable(Checked.read(file, 0, Reader::u64)).orElse(0L);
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
        return catalogue.next(nextHeight, _ -> true, _ -> true).or(() -> catalogue.next(0, _ -> true, _ -> true));
    }

    private Optional<Entry> nextDamaged() {
        return damagedFrom(nextDamagedHeight).or(() -> damagedFrom(0));
    }

    private Optional<Entry> damagedFrom(long height) {
        return catalogue.next(height, page -> page.damagedCount() > 0, Entry::isDamaged);
    }

    /// Not synced: a lost place costs only some work.
    private void notePlace(long height) {
        nextHeight = height;
        try (Disk.File file = disk.open(PLACE)) {
            file.write(0, ByteBuffer.wrap(Checked.encode(out -> out.u64(height))));
        }
    }

    private long nanosFor(long bytes) {
        Summary total = catalogue.total();
        long needed = (total.localBytes() + total.storedBytes()) / LONGEST_PASS.toSeconds();
        return (long) (bytes * 1e9 / Math.max(leastBytesPerSecond, needed));
    }
}
