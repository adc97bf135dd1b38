package meridian.gateway.iso;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeMap;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// Gives the rows of one directory file, and for a large one keeps an index for later processes. The index is
/// a cache: it is built anew whenever it is missing or damaged, or the file has been touched.
///
/// It holds the accounts' slots; a rest, with the checksums of their pages and the other rows; a checksum of that rest
/// and the file's stamp; and the slots' size.
///
/// @param spareFolder for the index, if the file's own folder cannot be written
record DirectoryIndex(Path file, boolean isChanges, Path spareFolder) {
    /// A file up to this size is read in less time than a process takes to start.
    private static final int SMALL_BYTES = 1 << 20;

    private static final int TAIL_BYTES = Hash.BYTES + Long.BYTES;

    /// A file lock keeps out other processes, but not this one's other threads.
    private static final Object BUILDING = new Object();

    /// Null if an index would have to be built first.
    @Nullable
    DirectoryRows rowsAtHand(Roster roster) throws IOException {
        if (!Files.exists(file)) return DirectoryRows.NONE;
        if (Files.size(file) <= SMALL_BYTES) {
            long bytes = AccountSlots.bytesFor(DirectoryReader.mostRowsIn(file));
            return DirectoryReader.read(
                    file, isChanges, new AccountSlots(Arena.ofAuto().allocate(bytes, Long.BYTES)), roster);
        }
        DirectoryRows beside = opened(file.resolveSibling(name("")));
        return beside != null ? beside : opened(spareFolder.resolve(name("")));
    }

    DirectoryRows rows(Roster roster) throws IOException {
        DirectoryRows rows = rowsAtHand(roster);
        if (rows != null) return rows;
        Path folder = writableFolder(file, spareFolder);
        synchronized (BUILDING) {
            try (var channel = FileChannel.open(folder.resolve(name(".lock")), CREATE, WRITE);
                    var _ = channel.lock()) {
                if (rowsAtHand(roster) == null) build(folder, roster);
            }
        }
        rows = rowsAtHand(roster);
        if (rows == null) throw new IOException("it changed while it was read");
        return rows;
    }

    private static Path writableFolder(Path file, Path spareFolder) throws IOException {
        Path own = file.toAbsolutePath().resolveSibling("");
        return Files.isWritable(own) ? own : Files.createDirectories(spareFolder);
    }

    private void build(Path folder, Roster roster) throws IOException {
        String stamp = stamp();
        long slotBytes = AccountSlots.bytesFor(DirectoryReader.mostRowsIn(file));
        Path partial = folder.resolve(name(".new"));
        try {
            try (var channel = FileChannel.open(partial, CREATE, TRUNCATE_EXISTING, READ, WRITE);
                    var arena = Arena.ofConfined()) {
                // Slots are filled in no order, so in the file itself each page would be written back many times.
                MemorySegment slots = arena.allocate(slotBytes, Long.BYTES);
                var rest = new Writer();
                DirectoryRows rows = DirectoryReader.read(file, isChanges, new AccountSlots(slots), roster);
                CheckedSlots.writeChecksums(rows.accounts(), rest);
                rows.writeRest(rest);
                for (long at = 0; at < slotBytes; ) {
                    at += channel.write(slots.asSlice(at, Math.min(SMALL_BYTES, slotBytes - at))
                            .asByteBuffer());
                }
                ByteBuffer tail = rest.put(checksum(stamp, slotBytes, rest.toBytes()))
                        .u64(slotBytes)
                        .view();
                while (tail.hasRemaining()) channel.write(tail);
                channel.force(true);
            }
            DurableFiles.move(partial, folder.resolve(name("")));
        } finally {
            Files.deleteIfExists(partial);
        }
    }

    /// Null if there is no such index, or it is damaged, or not of the file as that is now.
    private @Nullable DirectoryRows opened(Path index) {
        try {
            return rowsIn(SharedFile.of(index));
        } catch (IOException _) {
            // What cannot be opened or read is built anew, like any other damage.
            return null;
        }
    }

    private @Nullable DirectoryRows rowsIn(SharedFile index) throws IOException {
        long restEnd = index.size() - TAIL_BYTES;
        if (restEnd < 0) return null;
        var tail = new Reader(index.read(restEnd, TAIL_BYTES));
        Hash checksum = Hash.read(tail);
        long slotBytes = tail.i64();
        long mostRestBytes = Math.min(2 * Files.size(file), Integer.MAX_VALUE);
        if (slotBytes < 0 || slotBytes > restEnd || restEnd - slotBytes > mostRestBytes) return null;
        byte[] rest = index.read(slotBytes, (int) (restEnd - slotBytes));
        if (!checksum.equals(checksum(stamp(), slotBytes, rest))) return null;
        var in = new Reader(rest);
        AccountSlots slots = CheckedSlots.read(index, slotBytes, in);
        return slots == null ? null : DirectoryRows.readRest(slots, in);
    }

    /// No program can change a file and keep its `ctime`.
    private String stamp() throws IOException {
        return new TreeMap<>(Files.readAttributes(file, "unix:size,ino,ctime")).toString();
    }

    private static Hash checksum(String stamp, long slotBytes, byte[] rest) {
        return Sha256.of(
                "directory-index/3", out -> out.text(stamp).u64(slotBytes).raw(rest));
    }

    /// Each layout has a name of its own, so that two releases can share a directory.
    private String name(String suffix) {
        return file.getFileName() + ".index3" + suffix;
    }
}
