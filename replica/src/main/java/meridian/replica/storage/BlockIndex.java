package meridian.replica.storage;

import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import meridian.protocol.wire.Reader;
import meridian.replica.storage.Extent.Shelf;
import org.jspecify.annotations.Nullable;

/// Which heights the block log holds, and where. It keeps one entry for thousands of blocks.
/// Its file only saves time at start: whatever the file lacks is found again by scanning the log.
final class BlockIndex {
    private static final int SPARE_RECORDS = 4096;

    private final RecordLog saved;
    private final NavigableMap<Long, Extent> byFirstHeight = new TreeMap<>();
    private final Map<Shelf, NavigableMap<Long, Extent>> byPosition = new EnumMap<>(Shelf.class);
    private final NavigableMap<Long, Long> lastByFirstOfRange = new TreeMap<>();
    private long savedCount;

    BlockIndex(RecordLog saved) {
        this.saved = saved;
    }

    /// What the file lists, which the log may no longer have. A later entry overrides any that it overlaps.
    Collection<Extent> readSaved() {
        var listed = new TreeMap<Long, Extent>();
        saved.replayIntact(saved.start(), saved.end(), (_, record) -> {
            savedCount++;
            Extent extent = Reader.decode(record, Extent::read);
            Map.Entry<Long, Extent> earlier = listed.floorEntry(extent.firstHeight());
            if (earlier != null && earlier.getValue().lastHeight() >= extent.firstHeight())
                listed.remove(earlier.getKey());
            listed.subMap(extent.firstHeight(), extent.lastHeight() + 1).clear();
            if (extent.count() > 0) listed.put(extent.firstHeight(), extent);
        });
        return listed.values();
    }

    @Nullable
    Extent find(long height) {
        Map.Entry<Long, Extent> entry = byFirstHeight.floorEntry(height);
        return entry != null && entry.getValue().lastHeight() >= height ? entry.getValue() : null;
    }

    /// The lowest height from `height` on in an extent that concerns `topic`, or the largest long if there is none.
    long nextAbout(int topic, long height) {
        Extent around = find(height);
        if (around != null && around.topics().contains(topic)) return height;
        for (Extent extent : byFirstHeight.tailMap(height, false).values()) {
            if (extent.topics().contains(topic)) return extent.firstHeight();
        }
        return Long.MAX_VALUE;
    }

    /// Those that begin before a position of their shelf, in the shelf's order.
    List<Extent> extentsBefore(Shelf shelf, long position) {
        return List.copyOf(onShelf(shelf).headMap(position).values());
    }

    /// Adds an extent, or replaces the one with the same first height, in memory only.
    void put(Extent extent) {
        Extent replaced = byFirstHeight.get(extent.firstHeight());
        if (replaced != null) remove(replaced);
        if (extent.count() == 0) return;
        byFirstHeight.put(extent.firstHeight(), extent);
        onShelf(extent.shelf()).put(extent.startPosition(), extent);
        long first =
                rangeAround(extent.firstHeight() - 1).map(HeightRange::first).orElse(extent.firstHeight());
        Long followingLast = lastByFirstOfRange.remove(extent.lastHeight() + 1);
        lastByFirstOfRange.put(first, followingLast == null ? extent.lastHeight() : followingLast);
    }

    void remove(Extent extent) {
        byFirstHeight.remove(extent.firstHeight());
        onShelf(extent.shelf()).remove(extent.startPosition());
        HeightRange range = rangeAround(extent.firstHeight()).orElseThrow();
        lastByFirstOfRange.remove(range.first());
        if (range.first() < extent.firstHeight()) lastByFirstOfRange.put(range.first(), extent.firstHeight() - 1);
        if (range.last() > extent.lastHeight()) lastByFirstOfRange.put(extent.lastHeight() + 1, range.last());
    }

    /// Records an extent durably. Its blocks must be synced.
    void save(Extent extent) {
        saved.append(extent.encoded());
        saved.sync();
        savedCount++;
    }

    /// Saves the extents anew once the file is mostly about dropped ones, so that neither it nor a start grows.
    ///
    /// @param unsynced those that may not be saved yet
    void compact(Collection<Extent> unsynced) {
        if (savedCount >= 4L * byFirstHeight.size() + SPARE_RECORDS) saveAnew(unsynced);
    }

    void saveAnew(Collection<Extent> unsynced) {
        long end = saved.end();
        for (Extent extent : byFirstHeight.values()) {
            if (!unsynced.contains(extent)) saved.append(extent.encoded());
        }
        saved.sync();
        saved.dropBefore(end);
        savedCount = byFirstHeight.size();
    }

    private NavigableMap<Long, Extent> onShelf(Shelf shelf) {
        return byPosition.computeIfAbsent(shelf, _ -> new TreeMap<>());
    }

    /// The unbroken run of held heights that includes this one.
    Optional<HeightRange> rangeAround(long height) {
        return Optional.ofNullable(lastByFirstOfRange.floorEntry(height))
                .filter(range -> range.getValue() >= height)
                .map(range -> new HeightRange(range.getKey(), range.getValue()));
    }

    /// Every unbroken run of held heights, in order.
    List<HeightRange> ranges() {
        return lastByFirstOfRange.entrySet().stream()
                .map(range -> new HeightRange(range.getKey(), range.getValue()))
                .toList();
    }
}
