package meridian.replica.storage;

import static meridian.protocol.wire.MalformedException.require;

import java.nio.ByteBuffer;
import java.util.List;
import meridian.protocol.chain.Limits;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.rules.Table;
import meridian.replica.ledger.tree.Patch;
import meridian.replica.port.Disk;

/// What changed in the state between two heights: the manifest of the later one, and a [Patch] for each of its chunks.
/// Like a [SnapshotFile] it has no checksums, since the patched chunks are checked against a certificate.
public final class ChangesFile implements AutoCloseable {
    private static final int MAGIC_AND_VERSION = 0x4d534301;
    private static final int TABLES = Table.values().length;
    /// That of a state with the window of version 5. The other has no count for its table.
    private static final int WITH_CREDITS_MAGIC = 0x4d534302;

    private static final int MAX_PATCH_BYTES = 1 << 20;

    private final Disk.File file;
    private final long fromHeight;
    private final long height;
    private final int chunkLevel;
    private final int headerBytes;
    private final int headBytes;
    /// The index of each table's first chunk, and then the number of all chunks.
    private final int[] firstChunks = new int[TABLES + 1];

    private long sizeBytes;

    /// Reads only the header.
    ///
    /// @throws MalformedException if it cannot be read
    ChangesFile(Disk.File file) {
        this.file = file;
        sizeBytes = file.size();
        int magic = read(0, Integer.BYTES).getInt();
        require(magic == MAGIC_AND_VERSION || magic == WITH_CREDITS_MAGIC, "not a file of changes of a known version");
        headerBytes = headerBytes(magic);
        ByteBuffer header = read(0, headerBytes).position(Integer.BYTES);
        fromHeight = header.getLong();
        height = header.getLong();
        chunkLevel = header.getInt();
        for (int table = 0; table < TABLES; table++) {
            int chunks = table < tablesIn(magic) ? header.getInt() : 0;
            require(chunks >= 0 && chunks <= Manifest.MAX_CHUNKS, "it has too many chunks");
            firstChunks[table + 1] = firstChunks[table] + chunks;
        }
        headBytes = header.getInt();
        require(fromHeight < height, "its heights are out of order");
        require(headBytes > 0 && headBytes <= Limits.MESSAGE_BYTES, "its manifest is too large");
    }

    /// Writes all but the patches, which must then be [appended][#append].
    static ChangesFile create(
            Disk.File file, long fromHeight, FollowMessage.Manifest head, Manifest manifest, List<byte[]> patches) {
        byte[] encoded = head.encoded();
        int magic = manifest.summary().window() == null ? MAGIC_AND_VERSION : WITH_CREDITS_MAGIC;
        var out = new Writer().u32(magic).u64(fromHeight).u64(manifest.height()).u32(manifest.chunkLevel());
        for (Table table : List.of(Table.values()).subList(0, tablesIn(magic)))
            out.u32(manifest.chunking(table).chunks());
        out.u32(encoded.length).raw(encoded);
        long offset = headerBytes(magic) + encoded.length + (patches.size() + 1L) * Long.BYTES;
        out.u64(offset);
        for (byte[] patch : patches) {
            offset += patch.length;
            out.u64(offset);
        }
        file.truncate(0);
        file.write(0, out.view());
        return new ChangesFile(file);
    }

    /// Writes and syncs the next few patches, from this index on. Returns the index after them.
    public int append(List<byte[]> patches, int first) {
        var out = new Writer();
        int next = first;
        int bytes = 0;
        for (; next < patches.size() && bytes < SnapshotFile.SYNC_BYTES; next++) {
            out.raw(patches.get(next));
            bytes += patches.get(next).length;
        }
        file.write(sizeBytes, out.view());
        file.sync();
        sizeBytes += bytes;
        return next;
    }

    /// It fits the state of any height from this one up to its own.
    long fromHeight() {
        return fromHeight;
    }

    long height() {
        return height;
    }

    int chunkLevel() {
        return chunkLevel;
    }

    long sizeBytes() {
        return sizeBytes;
    }

    /// @throws MalformedException if it cannot be read
    FollowMessage.Manifest head() {
        var head = Reader.decode(read(headerBytes, headBytes).array(), FollowMessage.Manifest::read);
        require(head.height() == height, "its manifest is of another height");
        return head;
    }

    /// Patches neighbouring chunks of one table, unchecked. Several threads may do so at once.
    void patch(Manifest.Place first, List<byte[]> chunks) {
        int table = first.table().ordinal();
        int index = firstChunks[table] + first.chunk();
        int count = Math.min(chunks.size(), firstChunks[table + 1] - index);
        if (count <= 0) return;
        var offsets = new long[count + 1];
        read(entryOf(index), offsets.length * Long.BYTES).asLongBuffer().get(offsets);
        for (int i = 0; i < count; i++) {
            boolean isInFile = offsets[i] >= 0 && offsets[i] <= offsets[i + 1] && offsets[i + 1] <= sizeBytes;
            if (!isInFile || offsets[i + 1] - offsets[i] > MAX_PATCH_BYTES) return;
        }
        byte[] patches = read(offsets[0], (int) (offsets[count] - offsets[0])).array();
        for (int i = 0; i < count; i++) {
            int from = (int) (offsets[i] - offsets[0]);
            int to = (int) (offsets[i + 1] - offsets[0]);
            Patch.apply(patches, from, to, chunks.get(i), first.table().recordBytes());
        }
    }

    @Override
    public void close() {
        file.close();
    }

    /// Where the offset of a chunk's patch is written.
    private long entryOf(int index) {
        return headerBytes + headBytes + (long) index * Long.BYTES;
    }

    private static int tablesIn(int magic) {
        return magic == WITH_CREDITS_MAGIC ? TABLES : Table.CREDITS.ordinal();
    }

    private static int headerBytes(int magic) {
        return (3 + tablesIn(magic)) * Integer.BYTES + 2 * Long.BYTES;
    }

    private ByteBuffer read(long offset, int bytes) {
        var buffer = ByteBuffer.allocate(bytes);
        file.read(offset, buffer);
        return buffer.clear();
    }
}
