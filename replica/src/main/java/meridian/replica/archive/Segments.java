package meridian.replica.archive;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import meridian.replica.port.Disk;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.RepairableFolder;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// The sealed segments' files and objects, kept in step with the [Catalogue]. Any thread. Its lock joins each
/// change of a file to that of its entry, and is never held while the store is called.
///
/// An object is named after its content and never deleted, so nodes may share a store, and one that comes back
/// with an old disk overwrites nothing.
final class Segments {
    private static final String DRAFT = "writing";
    private static final String COPY = "copying";
    private static final String SUFFIX = ".seg";
    private static final int HASH_DIGITS = 16;

    private final Disk folder;
    private final Catalogue catalogue;
    private final @Nullable ObjectStore store;
    private final String ledgerFolder;

    Segments(Disk data, @Nullable ObjectStore store, Hash ledger) {
        this.folder = new RepairableFolder(data, "sealed");
        this.catalogue = new Catalogue(new RepairableFolder(data, "sealed-index"));
        this.store = store;
        this.ledgerFolder = shortened(ledger);
    }

    Catalogue catalogue() {
        return catalogue;
    }

    @Nullable
    ObjectStore store() {
        return store;
    }

    /// The store's folder for this ledger.
    String ledgerFolder() {
        return ledgerFolder;
    }

    /// Reads from wherever the segment is at the moment of each read.
    SegmentBytes<ObjectStoreException> bytesOf(Entry entry) {
        if (entry.isStored()) return inStore(entry.segment());
        return (offset, length) -> {
            byte[] local = readUnlessStored(entry.segment(), offset, length);
            return local != null ? local : inStore(entry.segment()).unchecked(offset, length);
        };
    }

    /// Whether the segment's table is where the entry says. It comes last, so a copy that is cut short lacks it.
    boolean isThere(Entry entry) throws ObjectStoreException {
        return bytesOf(entry).table(entry.segment()) != null;
    }

    /// Forgets the stored segments that the store does not show, and says whether there were any.
    boolean keepOnlyShown() {
        boolean forgot = false;
        boolean answers = store != null;
        for (long page : catalogue.pages(summary -> summary.storedBytes() > 0)) {
            var shown = new HashSet<Entry>();
            try {
                for (Entry entry : catalogue.entriesOf(page)) {
                    if (answers && entry.isStored() && isThere(entry)) shown.add(entry);
                }
            } catch (ObjectStoreException _) {
                answers = false;
            }
            forgot |= !catalogue
                    .remove(page, entry -> entry.isStored() && !shown.contains(entry))
                    .isEmpty();
        }
        return forgot;
    }

    /// Starts a segment, in place of any that was left unfinished.
    SegmentWriter begin(long first) {
        return begin(DRAFT, first);
    }

    private SegmentWriter begin(String draft, long first) {
        folder.delete(draft);
        return new SegmentWriter(folder.open(draft), first);
    }

    /// Makes a segment of some heights of another, if those can be read and are free. Confined to one loop.
    void copy(Entry source, HeightRange heights) throws ObjectStoreException {
        try (SegmentWriter writer = begin(COPY, heights.first())) {
            while (writer.nextHeight() <= heights.last()) {
                List<byte[]> records = bytesOf(source).frameAround(source.segment(), writer.nextHeight()).stream()
                        .filter(record -> heights.contains(StoredBlock.heightIn(record)))
                        .toList();
                if (records.isEmpty() || StoredBlock.heightIn(records.getFirst()) != writer.nextHeight()) return;
                writer.add(records);
            }
            keep(COPY, writer.finish());
        } finally {
            folder.delete(COPY);
        }
    }

    /// Reads a finished segment back, and enters it unless its heights have been taken meanwhile.
    boolean keep(SealedSegment segment) {
        return keep(DRAFT, segment);
    }

    private boolean keep(String draft, SealedSegment segment) {
        return inFile(draft).isIntact(segment) && enter(draft, segment);
    }

    private synchronized boolean enter(String draft, SealedSegment segment) {
        if (catalogue.find(segment.first()).isPresent()) return false;
        folder.rename(draft, fileOf(segment.first()));
        folder.sync();
        long page = Catalogue.pageOf(segment.first()).first();
        boolean isEntered = catalogue.add(page, List.of(Entry.local(segment))) > 0;
        if (!isEntered) folder.delete(fileOf(segment.first()));
        return isEntered;
    }

    /// Copies a segment to the store, reads all of it back, and only then drops the file.
    void upload(Entry entry) throws ObjectStoreException {
        SealedSegment segment = entry.segment();
        requireStore().put(objectOf(segment), segment.sizeBytes(), () -> new Content(segment));
        if (inStore(segment).isIntact(segment)) dropFile(entry);
        else if (!bytesOf(entry).isIntact(segment)) catalogue.markDamaged(entry);
        else throw new ObjectStoreException(objectOf(segment) + " did not come back as it was written");
    }

    private synchronized void dropFile(Entry entry) {
        if (catalogue.replace(entry, Entry.stored(entry.segment())))
            folder.delete(fileOf(entry.segment().first()));
    }

    /// Forgets the segments that end at or below this height, and deletes their files.
    synchronized void prune(long height) {
        for (long page : catalogue.pages(_ -> true)) {
            if (page > height) return;
            for (Entry entry : catalogue.remove(page, held -> held.segment().last() <= height)) {
                folder.delete(fileOf(entry.segment().first()));
            }
        }
    }

    /// For a node that is not running.
    void checkLocal() {
        for (long page : catalogue.pages(summary -> summary.waitingCount() > 0)) {
            for (Entry entry : catalogue.entriesOf(page)) {
                if (entry.awaitsUpload()
                        && !inFile(fileOf(entry.segment().first())).isIntact(entry.segment()))
                    catalogue.markDamaged(entry);
            }
        }
    }

    /// Enters the files that the catalogue lacks, after a crash or damage, and deletes those that nothing needs.
    void reconcile() {
        folder.list().stream()
                .filter(name -> name.matches("[0-7][0-9a-f]{15}\\" + SUFFIX))
                .map(name -> HexFormat.fromHexDigitsToLong(name, 0, 16))
                .collect(groupingBy(first -> Catalogue.pageOf(first).first(), TreeMap::new, toList()))
                .forEach(this::reconcile);
    }

    private synchronized void reconcile(long page, List<Long> files) {
        if (catalogue.summaryOf(page).localCount() == files.size()) return;
        var found = new ArrayList<Entry>();
        for (long first : unlisted(page, files)) {
            try (Disk.File file = folder.open(fileOf(first))) {
                SealedSegment label = SegmentWriter.labelOf(file);
                if (label != null && label.first() == first) found.add(Entry.local(label));
            }
        }
        // The process that named these files may have died before it could sync their names.
        folder.sync();
        catalogue.add(page, found);
        unlisted(page, files).forEach(first -> folder.delete(fileOf(first)));
    }

    private List<Long> unlisted(long page, List<Long> files) {
        var left = new ArrayList<>(files);
        for (Entry entry : catalogue.entriesOf(page)) {
            if (!entry.isStored()) left.remove(Long.valueOf(entry.segment().first()));
        }
        return left;
    }

    private synchronized byte @Nullable [] readUnlessStored(SealedSegment segment, long offset, int length) {
        boolean isStored =
                catalogue.find(segment.first()).filter(Entry::isStored).isPresent();
        return isStored ? null : read(fileOf(segment.first()), offset, length);
    }

    private byte[] read(String name, long offset, int length) {
        try (Disk.File file = folder.open(name)) {
            var bytes = new byte[length];
            file.read(offset, ByteBuffer.wrap(bytes));
            return bytes;
        }
    }

    private SegmentBytes<RuntimeException> inFile(String name) {
        return (offset, length) -> read(name, offset, length);
    }

    private SegmentBytes<ObjectStoreException> inStore(SealedSegment segment) {
        return (offset, length) -> requireStore().get(objectOf(segment), offset, length);
    }

    private ObjectStore requireStore() throws ObjectStoreException {
        if (store == null) throw new ObjectStoreException("these blocks are in an object store, and none is set");
        return store;
    }

    private String objectOf(SealedSegment segment) {
        return ledgerFolder + "/blocks/" + HexFormat.of().toHexDigits(segment.first()) + "-"
                + shortened(segment.tableHash()) + SUFFIX;
    }

    private static String fileOf(long first) {
        return HexFormat.of().toHexDigits(first) + SUFFIX;
    }

    private static String shortened(Hash hash) {
        return hash.toString().substring(0, HASH_DIGITS);
    }

    /// A segment's file without its label. It holds no handle between reads, since the store need not close it.
    private final class Content extends InputStream {
        private static final int STEP_BYTES = 256 << 10;

        private final SealedSegment segment;
        private ByteBuffer step = ByteBuffer.allocate(0);
        private long offset;

        Content(SealedSegment segment) {
            this.segment = segment;
        }

        @Override
        public int read() {
            return hasMore() ? Byte.toUnsignedInt(step.get()) : -1;
        }

        @Override
        public int read(byte[] into, int at, int length) {
            Objects.checkFromIndexSize(at, length, into.length);
            if (!hasMore()) return length == 0 ? 0 : -1;
            int taken = Math.min(length, step.remaining());
            step.get(into, at, taken);
            return taken;
        }

        private boolean hasMore() {
            if (!step.hasRemaining() && offset < segment.sizeBytes()) {
                int length = (int) Math.min(STEP_BYTES, segment.sizeBytes() - offset);
                step = ByteBuffer.wrap(Segments.this.read(fileOf(segment.first()), offset, length));
                offset += length;
            }
            return step.hasRemaining();
        }
    }
}
