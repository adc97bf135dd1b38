package meridian.node.hashing;

import static meridian.node.hashing.Compression.LANES;
import static meridian.node.hashing.Compression.ROW;

import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/// Turns a block of each lane's message into rows that hold one word of every message. That is the transposition of a
/// square of 16 by 16 words, which four perfect shuffles of all its words achieve.
final class Transposer {
    private static final int QUARTER = LANES * LANES / 4;

    /// Select the alternating words of two rows' lower halves, and of their upper halves.
    private static final IntVector LOWER = IntVector.fromArray(
            ROW, IntStream.range(0, LANES).map(i -> i / 2 + i % 2 * LANES).toArray(), 0);

    private static final IntVector UPPER = LOWER.add(LANES / 2);

    private final int[] halfway = new int[LANES * LANES];

    /// Lane `l`'s block starts at `offset + l * stride`.
    void transpose(byte[] messages, int offset, int stride, int[] rows) {
        for (int lane = 0; lane < LANES; lane++) {
            ByteVector.fromArray(ByteVector.SPECIES_512, messages, offset + lane * stride)
                    .reinterpretAsInts()
                    .lanewise(VectorOperators.REVERSE_BYTES)
                    .intoArray(rows, lane * LANES);
        }
        shuffleTwice(rows, halfway);
        shuffleTwice(halfway, rows);
    }

    private static void shuffleTwice(int[] from, int[] to) {
        for (int at = 0; at < QUARTER; at += LANES) {
            var first = IntVector.fromArray(ROW, from, at);
            var second = IntVector.fromArray(ROW, from, at + QUARTER);
            var third = IntVector.fromArray(ROW, from, at + 2 * QUARTER);
            var fourth = IntVector.fromArray(ROW, from, at + 3 * QUARTER);
            var lowerOdd = LOWER.selectFrom(first, third);
            var upperOdd = UPPER.selectFrom(first, third);
            var lowerEven = LOWER.selectFrom(second, fourth);
            var upperEven = UPPER.selectFrom(second, fourth);
            LOWER.selectFrom(lowerOdd, lowerEven).intoArray(to, 4 * at);
            UPPER.selectFrom(lowerOdd, lowerEven).intoArray(to, 4 * at + LANES);
            LOWER.selectFrom(upperOdd, upperEven).intoArray(to, 4 * at + 2 * LANES);
            UPPER.selectFrom(upperOdd, upperEven).intoArray(to, 4 * at + 3 * LANES);
        }
    }
}
