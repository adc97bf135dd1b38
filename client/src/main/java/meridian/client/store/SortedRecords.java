package meridian.client.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/// The records of one write, put in the order of their ids. RocksDB's skip list takes a sorted run much faster, since
/// each search follows nearly the same path as the one before.
final class SortedRecords {
    private static final int CELL_BYTES = 40;
    private static final int RECORD_OFFSET = IdRecords.KEY_BYTES + 1;

    private final ByteBuffer cells;
    private final ByteBuffer key = ByteBuffer.allocateDirect(IdRecords.KEY_BYTES);
    private final ByteBuffer record = ByteBuffer.allocateDirect(CELL_BYTES - RECORD_OFFSET);

    /// The first half of a value is the start of an id, and the second is its cell.
    private final long[] order;

    private int count;

    SortedRecords(int most) {
        cells = ByteBuffer.allocate(most * CELL_BYTES);
        order = new long[most];
    }

    boolean isFull() {
        return count == order.length;
    }

    void add(long high, long low, ByteBuffer value) {
        cells.position(count * CELL_BYTES)
                .putLong(high)
                .putLong(low)
                .put((byte) value.remaining())
                .put(value);
        order[count] = ((high ^ Long.MIN_VALUE) & (-1L << Integer.SIZE)) | count;
        count++;
    }

    /// Leaves none here.
    void moveTo(WriteBatch write) throws RocksDBException {
        Arrays.sort(order, 0, count);
        for (int i = 0; i < count; i++) {
            int at = (int) order[i] * CELL_BYTES;
            int length = cells.get(at + IdRecords.KEY_BYTES);
            write.put(
                    key.clear().put(cells.array(), at, IdRecords.KEY_BYTES).flip(),
                    record.clear()
                            .put(cells.array(), at + RECORD_OFFSET, length)
                            .flip());
        }
        count = 0;
    }
}
