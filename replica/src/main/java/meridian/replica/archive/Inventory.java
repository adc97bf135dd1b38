package meridian.replica.archive;

import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import meridian.protocol.port.ObjectStoreException;
import meridian.protocol.wire.Reader;
import meridian.replica.port.Disk;

/// Has an archive see each sealed segment before it pledges it. An entry of the [Catalogue] is only a claim: it may
/// come from a backup or the store's list, or have outlived its file or its store.
///
/// Each life reads every segment's table, which lies at its end and shows that it is there. So does the finding of any
/// damage, which seldom comes alone. A stored segment that this data folder has never read back is read whole.
/// Confined to one loop, but for [#seenHeight].
final class Inventory {
    private static final String UNREAD = "unread";
    private static final long NOTHING = Long.MAX_VALUE;

    private final Segments segments;
    private final Catalogue catalogue;
    private final Disk disk;
    private volatile long unseenFrom;
    private volatile long knownDamage;
    private long unreadFrom = 1;

    /// @param disk where it notes how far it has read
    Inventory(Segments segments, Disk disk) {
        this.segments = segments;
        this.catalogue = segments.catalogue();
        this.disk = disk;
        this.unseenFrom = catalogue.total().recordBytes() > 0 ? 1 : NOTHING;
        this.knownDamage = catalogue.damageCount();
        if (!disk.list().contains(UNREAD)) return;
        try (Disk.File file = disk.open(UNREAD)) {
            unreadFrom = requireNonNullElse(Checked.read(file, 0, Reader::u64), 1L);
        }
    }

    /// Every sound segment up to this height has been seen. Any thread.
    long seenHeight() {
        return knownDamage == catalogue.damageCount() ? unseenFrom - 1 : 0;
    }

    /// Call before segments from this height on are entered on another's word.
    void doubtFrom(long height) {
        unseenFrom = Math.min(unseenFrom, height);
        if (height < unreadFrom) noteUnread(height, true);
    }

    /// Looks at the next segment, and says whether there was one.
    boolean step() throws ObjectStoreException {
        long damage = catalogue.damageCount();
        if (knownDamage != damage) unseenFrom = 1;
        knownDamage = damage;
        Entry entry =
                catalogue.next(unseenFrom, _ -> true, held -> !held.isDamaged()).orElse(null);
        if (entry == null) {
            unseenFrom = NOTHING;
            if (unreadFrom != NOTHING) noteUnread(NOTHING, false);
            return false;
        }
        SealedSegment segment = entry.segment();
        boolean isUnread = entry.isStored() && segment.last() >= unreadFrom;
        boolean isSound = isUnread ? segments.bytesOf(entry).isIntact(segment) : segments.isThere(entry);
        if (!isSound && catalogue.markDamaged(entry)) knownDamage = damage + 1;
        if (isUnread) noteUnread(segment.last() + 1, false);
        unseenFrom = segment.last() + 1;
        return true;
    }

    /// A note that is lost or torn costs only some reading, unless it was to lower the height.
    private void noteUnread(long height, boolean mustLast) {
        unreadFrom = height;
        try (Disk.File file = disk.open(UNREAD)) {
            file.write(0, ByteBuffer.wrap(Checked.encode(out -> out.u64(height))));
            if (mustLast) file.sync();
        }
    }
}
