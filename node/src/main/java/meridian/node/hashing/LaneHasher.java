package meridian.node.hashing;

import static meridian.node.hashing.Compression.BLOCK_WORDS;
import static meridian.node.hashing.Compression.LANES;
import static meridian.node.hashing.Compression.STATE_WORDS;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import meridian.protocol.crypto.BulkHasher;

/// Gathers messages with the same number of blocks until each lane has one, and hashes them together.
final class LaneHasher implements BulkHasher {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int BLOCK_BYTES = BLOCK_WORDS * Integer.BYTES;
    private static final int MAX_BLOCKS = 5;
    /// The prefix, the byte that ends a message, and its length.
    private static final int FRAME_BYTES = 2 + Long.BYTES;
    /// Idle lanes cost as much as busy ones, so fewer messages are quicker one by one.
    private static final int MIN_BUSY_LANES = 6;

    private static final int[] INITIAL_ROWS = new int[STATE_WORDS * LANES];

    static {
        Arrays.setAll(INITIAL_ROWS, i -> Compression.INITIAL_STATE[i / LANES]);
    }

    private final BulkHasher oneByOne = new OneByOne();
    private final Transposer transposer = new Transposer();
    private final int[] state = new int[STATE_WORDS * LANES];
    private final int[] schedule = new int[Compression.SCHEDULE_WORDS * LANES];
    /// Each lane's message, padded to [#blocks] blocks.
    private final byte[] padded = new byte[LANES * MAX_BLOCKS * BLOCK_BYTES];

    private final int[] lengths = new int[LANES];
    private final byte[][] targets = new byte[LANES][];
    private final int[] targetOffsets = new int[LANES];
    private int blocks;
    private int busyLanes;

    @Override
    public void add(byte prefix, byte[] source, int offset, int length, byte[] target, int at) {
        int needed = Math.ceilDiv(length + FRAME_BYTES, BLOCK_BYTES);
        if (needed > MAX_BLOCKS) {
            oneByOne.add(prefix, source, offset, length, target, at);
            return;
        }
        if (needed != blocks) flush();
        blocks = needed;
        int lane = busyLanes;
        if (lengths[lane] != length || targets[lane] == null) pad(lane, length);
        padded[startOf(lane)] = prefix;
        System.arraycopy(source, offset, padded, startOf(lane) + 1, length);
        targets[lane] = target;
        targetOffsets[lane] = at;
        if (++busyLanes == LANES) flush();
    }

    @Override
    public void flush() {
        if (busyLanes >= MIN_BUSY_LANES) {
            hashTogether();
        } else {
            for (int lane = 0; lane < busyLanes; lane++) {
                int start = startOf(lane);
                oneByOne.add(padded[start], padded, start + 1, lengths[lane], targets[lane], targetOffsets[lane]);
            }
        }
        busyLanes = 0;
    }

    /// Writes all that follows a message, which stays in place for the lane's next one if that is as long.
    private void pad(int lane, int length) {
        int marker = startOf(lane) + 1 + length;
        int end = startOf(lane) + blocks * BLOCK_BYTES;
        Arrays.fill(padded, marker, end, (byte) 0);
        padded[marker] = (byte) 0x80;
        WORD.set(padded, end - Integer.BYTES, (1 + length) * Byte.SIZE);
        lengths[lane] = length;
    }

    private void hashTogether() {
        System.arraycopy(INITIAL_ROWS, 0, state, 0, state.length);
        for (int block = 0; block < blocks; block++) {
            transposer.transpose(padded, block * BLOCK_BYTES, startOf(1), schedule);
            Compression.compress(state, schedule);
        }
        for (int lane = 0; lane < busyLanes; lane++) store(lane, targets[lane], targetOffsets[lane]);
    }

    private void store(int lane, byte[] target, int at) {
        for (int word = 0; word < STATE_WORDS; word++) {
            WORD.set(target, at + word * Integer.BYTES, state[word * LANES + lane]);
        }
    }

    private static int startOf(int lane) {
        return lane * MAX_BLOCKS * BLOCK_BYTES;
    }
}
