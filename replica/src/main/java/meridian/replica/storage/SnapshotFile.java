package meridian.replica.storage;

import static java.util.Objects.requireNonNull;
import static meridian.protocol.wire.MalformedException.require;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import meridian.protocol.chain.Limits;
import meridian.protocol.message.FollowMessage.Manifest;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.port.Disk;
import org.jspecify.annotations.Nullable;

/// One whole snapshot on disk: its manifest, then its chunks in any order, packed if that shrinks them.
/// It has no checksums of its own, since whoever reads it checks every byte against a certificate.
public final class SnapshotFile implements AutoCloseable {
    private static final int MAGIC_AND_VERSION = 0x4d534e01;
    /// Added to a chunk's index in the label of a frame that holds it in the form of [ChunkPacking].
    private static final int PACKED = 1 << 30;

    private static final int FRAME_BYTES = 2 * Integer.BYTES;
    /// A sync after this much keeps the journal's syncs from queueing behind one huge flush.
    static final int SYNC_BYTES = 2 << 20;

    private final Disk.File file;
    private final Manifest manifest;
    private final Map<Integer, Long> offsets = new HashMap<>();
    private long end;
    private long syncedEnd;
    private boolean isScanned = true;

    private SnapshotFile(Disk.File file, Manifest manifest, long end) {
        this.file = file;
        this.manifest = manifest;
        this.end = end;
    }

    public static SnapshotFile create(Disk.File file, Manifest manifest) {
        file.truncate(0);
        var created = new SnapshotFile(file, manifest, 0);
        created.writeFrame(MAGIC_AND_VERSION, manifest.encoded());
        return created;
    }

    /// Reads only the manifest.
    ///
    /// @throws MalformedException if it cannot be read
    public static SnapshotFile open(Disk.File file) {
        ByteBuffer head = frameAt(file, 0);
        require(head != null && head.getInt(0) == MAGIC_AND_VERSION, "not a snapshot of a known version");
        byte[] manifest = contentOf(requireNonNull(head), file, 0);
        var opened = new SnapshotFile(file, Reader.decode(manifest, Manifest::read), FRAME_BYTES + manifest.length);
        opened.isScanned = false;
        return opened;
    }

    /// Finds the chunks that are there, up to any frame that is cut off. A later copy of a chunk overrides an
    /// earlier. This is a seek for each chunk, which a restart should not pay for a snapshot that it does not load.
    private synchronized void scan() {
        if (isScanned) return;
        for (ByteBuffer frame; (frame = frameAt(file, end)) != null; ) {
            offsets.put(frame.getInt(0) & ~PACKED, end);
            end += FRAME_BYTES + frame.getInt(4);
        }
        isScanned = true;
    }

    public Manifest manifest() {
        return manifest;
    }

    public long height() {
        return manifest.height();
    }

    public long sizeBytes() {
        scan();
        return end;
    }

    /// Unlike [#sizeBytes], it counts any frame that is cut off, and reads nothing.
    long fileBytes() {
        return file.size();
    }

    /// A chunk's bytes, unchecked, if the file has it. Several threads may read at once, while nothing is added.
    public Optional<byte[]> chunk(int index) {
        scan();
        return Optional.ofNullable(offsets.get(index)).map(this::chunkAt);
    }

    private byte[] chunkAt(long offset) {
        ByteBuffer frame = frameAt(file, offset);
        if (frame == null) return new byte[0];
        byte[] content = contentOf(frame, file, offset);
        return (frame.getInt(0) & PACKED) == 0 ? content : ChunkPacking.unpack(content);
    }

    public void add(int index, byte[] chunk) {
        byte[] packed = ChunkPacking.pack(chunk);
        if (packed == null) addUnpacked(index, chunk);
        else addFrame(index | PACKED, packed);
    }

    /// For a node that is shorter of CPU than of disk.
    public void addUnpacked(int index, byte[] chunk) {
        addFrame(index, chunk);
    }

    private void addFrame(int label, byte[] content) {
        scan();
        offsets.put(label & ~PACKED, end);
        writeFrame(label, content);
        if (end - syncedEnd >= SYNC_BYTES) sync();
    }

    public void sync() {
        scan();
        file.truncate(end);
        file.sync();
        syncedEnd = end;
    }

    @Override
    public void close() {
        file.close();
    }

    private void writeFrame(int label, byte[] content) {
        file.write(end, new Writer(FRAME_BYTES).u32(label).u32(content.length).view());
        file.write(end + FRAME_BYTES, ByteBuffer.wrap(content));
        end += FRAME_BYTES + content.length;
    }

    /// The label and length at `offset`, or null unless the file holds that much.
    private static @Nullable ByteBuffer frameAt(Disk.File file, long offset) {
        var frame = ByteBuffer.allocate(FRAME_BYTES);
        file.read(offset, frame);
        int length = frame.getInt(4);
        boolean fits = length > 0 && length <= Limits.MESSAGE_BYTES && offset + FRAME_BYTES + length <= file.size();
        return fits ? frame : null;
    }

    private static byte[] contentOf(ByteBuffer frame, Disk.File file, long offset) {
        var content = new byte[frame.getInt(4)];
        file.read(offset + FRAME_BYTES, ByteBuffer.wrap(content));
        return content;
    }
}
