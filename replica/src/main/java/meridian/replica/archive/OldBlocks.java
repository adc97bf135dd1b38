package meridian.replica.archive;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.port.ObjectStoreException;
import meridian.replica.archive.FrameTable.Extract;
import meridian.replica.archive.FrameTable.Frame;
import meridian.replica.ledger.Parallel;
import meridian.replica.packing.PackedBlocks;
import meridian.replica.storage.BlockLog;
import meridian.replica.storage.BlockReader;
import meridian.replica.storage.OpenBlock;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// Reads every block that a node holds: from the log if it is still there, and otherwise from its sealed segment.
/// A read may wait for the object store. Confined to one loop.
public final class OldBlocks implements BlockReader {
    private static final int CACHED_TABLES = 8;
    private static final int CACHED_FRAMES = 4;

    /// One bank's batches from some height up to `lastHeight`.
    public record Stretch(List<Link> batches, long lastHeight) {}

    private record Place(Entry entry, Frame frame) {}

    private final BlockLog log;
    private final Segments segments;
    private final Catalogue catalogue;
    private final StoreHealth health;
    private final SequencedMap<SealedSegment, FrameTable> tables = new LinkedHashMap<>();
    private final SequencedMap<Frame, List<byte[]>> unpacked = new LinkedHashMap<>();

    OldBlocks(BlockLog log, Segments segments, StoreHealth health) {
        this.log = log;
        this.segments = segments;
        this.catalogue = segments.catalogue();
        this.health = health;
    }

    @Override
    public byte @Nullable [] read(long height) {
        for (var cached : unpacked.entrySet()) {
            if (cached.getKey().heights().contains(height)) return recordAt(height, cached.getKey(), cached.getValue());
        }
        byte[] record = log.read(height);
        if (record != null) return record;
        Place place = placeOf(height);
        List<byte[]> records = place == null ? List.of() : recordsIn(place);
        if (place == null || records.isEmpty()) return null;
        return recordAt(height, place.frame, remember(unpacked, CACHED_FRAMES, place.frame, records));
    }

    @Override
    public long nextAbout(int topic, long height) {
        long inLog = log.nextAbout(topic, height);
        for (long from = height; from < inLog; ) {
            Optional<Entry> next = catalogue.next(
                    from,
                    page -> page.topics().contains(topic),
                    entry -> !entry.isDamaged() && entry.segment().topics().contains(topic));
            if (next.isEmpty() || next.get().segment().first() >= inLog) break;
            from = Math.max(from, next.get().segment().first());
            FrameTable table = tableOf(next.get());
            if (table == null) return from;
            for (Frame frame : table.from(from)) {
                if (frame.topics().contains(topic))
                    return Math.min(inLog, Math.max(from, frame.heights().first()));
            }
            from = next.get().segment().last() + 1;
        }
        return inLog;
    }

    /// A bank's batches from this height on, as far as one read goes, or null if the height cannot be read. A small
    /// bank's come from a segment's extract. Of a frame, only that bank's share is unpacked.
    public @Nullable Stretch batchesOf(int bank, long height) {
        Place place = placeOf(height);
        byte[] extract = place == null ? null : extractOf(bank, place.entry);
        if (place != null && extract != null) {
            return stretch(
                    Extracts.batchesIn(extract), height, place.entry.segment().last());
        }
        byte[] packed = place == null ? null : fetch(place);
        if (place != null && packed != null) {
            return stretch(
                    PackedBlocks.batchesOf(bank, packed),
                    height,
                    place.frame.heights().last());
        }
        byte[] record = log.read(height);
        return record == null ? null : new Stretch(new OpenBlock(record).batchesOf(bank), height);
    }

    /// Like [#read(long, long, int)], for a command that has the machine to itself: it fetches and unpacks up to
    /// `frameCount` frames side by side.
    public List<byte[]> readAhead(long first, int frameCount, Parallel parallel) {
        Place place = placeOf(first);
        FrameTable table = place == null ? null : tableOf(place.entry);
        if (place == null || table == null) return List.of();
        List<Frame> frames = table.from(first).stream().limit(frameCount).toList();
        var parts = new ArrayList<List<byte[]>>(Collections.nCopies(frames.size(), List.of()));
        parallel.run(frames.size(), i -> parts.set(i, recordsIn(new Place(place.entry, frames.get(i)))));
        return parts.stream()
                .takeWhile(part -> !part.isEmpty())
                .flatMap(List::stream)
                .skip(first - place.frame.heights().first())
                .toList();
    }

    private static Stretch stretch(List<Link> batches, long firstHeight, long lastHeight) {
        return new Stretch(
                batches.stream()
                        .filter(link -> link.result().height() >= firstHeight)
                        .toList(),
                lastHeight);
    }

    private byte @Nullable [] extractOf(int bank, Entry entry) {
        FrameTable table = tableOf(entry);
        Extract extract = table == null ? null : table.extractOf(bank).orElse(null);
        return extract == null ? null : attempt(entry, bytes -> bytes.part(extract));
    }

    private static byte[] recordAt(long height, Frame frame, List<byte[]> records) {
        return records.get((int) (height - frame.heights().first()));
    }

    private @Nullable Place placeOf(long height) {
        Entry entry = catalogue.find(height).orElse(null);
        FrameTable table = entry == null ? null : tableOf(entry);
        return entry == null || table == null
                ? null
                : new Place(entry, table.from(height).getFirst());
    }

    private @Nullable FrameTable tableOf(Entry entry) {
        FrameTable table = tables.get(entry.segment());
        if (table == null) table = attempt(entry, bytes -> bytes.table(entry.segment()));
        return table == null ? null : remember(tables, CACHED_TABLES, entry.segment(), table);
    }

    /// Empty unless the frame can be had, and has the heights that its table says. A hash shows only what was sealed.
    private List<byte[]> recordsIn(Place place) {
        byte[] packed = fetch(place);
        if (packed == null) return List.of();
        List<byte[]> records = PackedBlocks.unpack(packed);
        long first = place.frame.heights().first();
        if (IntStream.range(0, records.size()).allMatch(i -> StoredBlock.heightIn(records.get(i)) == first + i))
            return records;
        catalogue.markDamaged(place.entry);
        return List.of();
    }

    private byte @Nullable [] fetch(Place place) {
        return attempt(place.entry, bytes -> bytes.part(place.frame));
    }

    private interface Reading<T> {
        @Nullable
        T from(SegmentBytes<ObjectStoreException> bytes) throws ObjectStoreException;
    }

    private <T> @Nullable T attempt(Entry entry, Reading<T> reading) {
        if (entry.isStored() && health.isResting()) return null;
        try {
            T read = reading.from(segments.bytesOf(entry));
            if (entry.isStored()) health.succeeded();
            if (read == null) catalogue.markDamaged(entry);
            return read;
        } catch (ObjectStoreException e) {
            health.failed(e);
            return null;
        }
    }

    private static <K, V> V remember(SequencedMap<K, V> cache, int size, K key, V value) {
        cache.putLast(key, value);
        if (cache.size() > size) cache.pollFirstEntry();
        return value;
    }
}
