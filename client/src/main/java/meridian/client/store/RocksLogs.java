package meridian.client.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/// Finds the damage to RocksDB's logs that it does not report itself.
///
/// It never returns from opening a folder in which one flipped bit has made a record look like that of a recycled log,
/// and none is recycled here: see `journal/bugs/index-never-opens.md`. And it passes over zeros in its list of files,
/// so that it would forget a table file and keep later ones.
public final class RocksLogs {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int LENGTH_AT = 4;
    private static final int TYPE_AT = 6;
    private static final int HEADER_BYTES = 7;
    private static final byte WHOLE_RECORD = 1;
    private static final Set<Integer> RECYCLED_TYPES = Set.of(5, 6, 7, 8, 11, 131);

    private RocksLogs() {}

    /// The folder's name as RocksDB takes it, if it is safe to open. It need not exist.
    public static String checked(Path folder) throws RocksDBException {
        if (!Files.isDirectory(folder)) return folder.toString();
        try (var logs = Files.newDirectoryStream(folder, "{MANIFEST-*,*.log}")) {
            // RocksDB takes one that it may not open for none, and begins anew.
            var _ = DiskFaults.read(folder.resolve("CURRENT"));
            for (Path log : logs) {
                if (hasWrongType(log)) throw failure(Status.Code.Corruption, log + " has a record of the wrong type");
            }
        } catch (IOException e) {
            throw failure(Status.Code.IOError, "While looking at its files: " + e);
        }
        return folder.toString();
    }

    private static boolean hasWrongType(Path log) throws RocksDBException {
        var block = ByteBuffer.allocate(BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        boolean hasHole = false;
        try (var in = Files.newInputStream(log)) {
            for (int size; (size = in.readNBytes(block.array(), 0, BLOCK_BYTES)) > 0; ) {
                for (int at = 0; at + HEADER_BYTES <= size; at += HEADER_BYTES + block.getChar(at + LENGTH_AT)) {
                    int type = Byte.toUnsignedInt(block.get(at + TYPE_AT));
                    if (RECYCLED_TYPES.contains(type) || (hasHole && type != 0)) return true;
                    hasHole = type == 0;
                }
            }
        } catch (IOException e) {
            throw failure(Status.Code.IOError, "While reading: " + log + ": " + e);
        }
        return false;
    }

    /// Copies a log so that RocksDB can read all that is sound in it, and says whether every block could be read. What
    /// follows a wrong type, a hole or a bad sector in its block becomes one record that fails its checksum.
    public static boolean copySoundParts(Path log, Path copy) throws IOException {
        boolean isRead = true;
        try (var in = FileChannel.open(log);
                var out = Files.newOutputStream(copy)) {
            for (long start = 0, end = in.size(); start < end; start += BLOCK_BYTES) {
                int size = (int) Math.min(BLOCK_BYTES, end - start);
                var block = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
                try {
                    Channels.newInputStream(in.position(start)).readNBytes(block.array(), 0, size);
                } catch (IOException _) {
                    isRead = false;
                }
                for (int at = 0; at + HEADER_BYTES <= size; at += HEADER_BYTES + block.getChar(at + LENGTH_AT)) {
                    int type = Byte.toUnsignedInt(block.get(at + TYPE_AT));
                    if (type == 0 || RECYCLED_TYPES.contains(type))
                        block.putChar(at + LENGTH_AT, (char) (size - at - HEADER_BYTES))
                                .put(at + TYPE_AT, WHOLE_RECORD);
                }
                out.write(block.array());
            }
        }
        return isRead;
    }

    static RocksDBException failure(Status.Code code, String message) {
        return new RocksDBException(message, new Status(code, Status.SubCode.None, message));
    }
}
