package meridian.client.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/// A copy of a large [IdFilter] in its index's folder, so that a start replays only the end of the [HashLog]. It only
/// saves time: one that is missing, damaged or of another history is not used. One thread uses it at a time.
///
/// The file is words in the machine's byte order: the version, the number of the index's first ids that it is sure to
/// hold, the salted hash of the last of those, whether it is sparing, how many were forgotten before it was
/// built, the index's floor, the filter, and a CRC-32C of all that.
final class SavedFilter {
    static final String NAME = "id-filter";

    private static final System.Logger LOG = System.getLogger(SavedFilter.class.getName());
    private static final long VERSION = 2;
    private static final int HEADER_BYTES = 6 * Long.BYTES;

    /// Each piece is synced, since one large sync would stall others on the same disk.
    private static final int PIECE_BYTES = 1 << 20;

    /// It is saved again when it lacks one in so many of the ids.
    private static final int STALE_AT = 8;

    private final Path file;
    private final StoredIds stored;
    private final long leastIds;

    /// As of the last reading, or attempt to write.
    private long ids;

    /// @param leastIds how many it must lack to be worth writing
    SavedFilter(Path index, StoredIds stored, long leastIds) {
        this.file = index.resolve(NAME);
        this.stored = stored;
        this.leastIds = leastIds;
    }

    /// @param ids it holds at least so many of the index's first
    /// @param leftOut how many of those were forgotten before it was built
    record Loaded(IdFilter filter, long ids, long leftOut) {}

    boolean isDue(long storedIds) {
        return storedIds - ids >= Math.max(leastIds, storedIds / STALE_AT);
    }

    /// Notes that the file is of a filter which has been replaced.
    void outdate() {
        ids = 0;
    }

    /// Saves a filter that has the first `storedIds`, unless it is no longer `wanted`. More may be added meanwhile.
    void write(IdFilter filter, long storedIds, long leftOut, BooleanSupplier wanted) {
        ids = storedIds;
        Path draft = DurableFiles.draftOf(file);
        try (var out = FileChannel.open(draft, CREATE, TRUNCATE_EXISTING, WRITE)) {
            long floorMs = stored.sweeper().forgotten().floorMs();
            // No crash may take the index back behind what the file claims.
            stored.awaitDurable();
            long lastHash = stored.lastHashOf(storedIds).orElseThrow(() -> new IOException("the log has a gap"));
            var checksum = new CRC32C();
            ByteBuffer piece = newPiece();
            piece.putLong(VERSION).putLong(storedIds).putLong(lastHash).putLong(filter.isSparing() ? 1 : 0);
            append(out, piece.putLong(leftOut).putLong(floorMs).flip(), checksum);
            MemorySegment bits = filter.bits();
            for (long at = 0; at < bits.byteSize(); at += PIECE_BYTES) {
                if (!wanted.getAsBoolean()) return;
                int length = (int) Math.min(PIECE_BYTES, bits.byteSize() - at);
                MemorySegment.ofBuffer(piece.clear()).copyFrom(bits.asSlice(at, length));
                append(out, piece.limit(length), checksum);
            }
            append(out, piece.clear().putLong(checksum.getValue()).flip(), checksum);
            DurableFiles.move(draft, file);
        } catch (IOException | RocksDBException e) {
            LOG.log(
                    Level.WARNING,
                    "cannot save " + file + ", so the next start takes longer to reach full speed: " + e);
        } finally {
            var _ = draft.toFile().delete();
        }
    }

    /// Null if there is none that this index can use.
    @Nullable
    Loaded read(FilterMemory memory) throws RocksDBException {
        if (!Files.exists(file)) return null;
        try (var in = FileChannel.open(file)) {
            var checksum = new CRC32C();
            ByteBuffer piece = next(in, newPiece(), HEADER_BYTES, checksum);
            long count = (in.size() - HEADER_BYTES) / Long.BYTES - 1;
            require(piece.getLong() == VERSION && count >= IdFilter.LEAST_WORDS, "its form is unknown");
            long held = piece.getLong();
            require(stored.lastHashOf(held).equals(OptionalLong.of(piece.getLong())), "it is of other ids");
            boolean isSparing = piece.getLong() != 0;
            long leftOut = piece.getLong();
            require(piece.getLong() <= stored.sweeper().floorMs(), "it may lack ids that this index has not forgotten");
            var filter = new IdFilter(memory.take(count, null), isSparing);
            try {
                MemorySegment bits = filter.bits();
                require(bits.byteSize() == count * Long.BYTES, "there is no room for it in memory");
                for (long at = 0; at < bits.byteSize(); at += PIECE_BYTES) {
                    int length = (int) Math.min(PIECE_BYTES, bits.byteSize() - at);
                    bits.asSlice(at).copyFrom(MemorySegment.ofBuffer(next(in, piece, length, checksum)));
                }
                long expected = checksum.getValue();
                require(next(in, piece, Long.BYTES, checksum).getLong() == expected, "it is damaged");
            } catch (IOException e) {
                filter.close();
                throw e;
            }
            ids = held;
            return new Loaded(filter, held, leftOut);
        } catch (IOException e) {
            LOG.log(Level.INFO, file + " is built anew from the index: " + e.getMessage());
            var _ = file.toFile().delete();
            return null;
        }
    }

    private static ByteBuffer newPiece() {
        return ByteBuffer.allocate(PIECE_BYTES).order(ByteOrder.nativeOrder());
    }

    private static void append(FileChannel out, ByteBuffer piece, CRC32C checksum) throws IOException {
        checksum.update(piece.duplicate());
        while (piece.hasRemaining()) out.write(piece);
        out.force(false);
    }

    private static ByteBuffer next(FileChannel in, ByteBuffer piece, int length, CRC32C checksum) throws IOException {
        piece.clear().limit(length);
        while (piece.hasRemaining()) {
            if (in.read(piece) < 0) throw new EOFException("it is cut short");
        }
        checksum.update(piece.flip().duplicate());
        return piece;
    }

    private static void require(boolean holds, String otherwise) throws IOException {
        if (!holds) throw new IOException(otherwise);
    }
}
