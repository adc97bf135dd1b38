package meridian.node.hashing;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ROR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/// The compression function of SHA-256 (FIPS 180-4, section 6.2.2), for one message in each lane. The arrays hold
/// rows of [#LANES] words: word `i` of lane `l` is at `i * LANES + l`.
final class Compression {
    static final VectorSpecies<Integer> ROW = IntVector.SPECIES_512;
    static final int LANES = 16;
    static final int BLOCK_WORDS = 16;
    static final int STATE_WORDS = 8;
    private static final int ROUNDS = 64;

    /// Each round also computes the word that is due a block's length later, which fills its waits.
    static final int SCHEDULE_WORDS = ROUNDS + BLOCK_WORDS;

    static final int[] INITIAL_STATE = rootsOfPrimes(2, STATE_WORDS);
    private static final int[] ROUND_CONSTANTS = rootsOfPrimes(3, ROUNDS);

    private Compression() {}

    /// Whether a row fits one of this processor's registers.
    static boolean isNative() {
        return IntVector.SPECIES_PREFERRED.length() >= LANES;
    }

    /// Adds to the state the block that lies in the schedule's first rows.
    ///
    /// It is one method on purpose. A vector that is passed to a method which the compiler does not inline is
    /// allocated, and that is a hundred times slower.
    static void compress(int[] state, int[] schedule) {
        var a = IntVector.fromArray(ROW, state, 0);
        var b = IntVector.fromArray(ROW, state, LANES);
        var c = IntVector.fromArray(ROW, state, 2 * LANES);
        var d = IntVector.fromArray(ROW, state, 3 * LANES);
        var e = IntVector.fromArray(ROW, state, 4 * LANES);
        var f = IntVector.fromArray(ROW, state, 5 * LANES);
        var g = IntVector.fromArray(ROW, state, 6 * LANES);
        var h = IntVector.fromArray(ROW, state, 7 * LANES);
        for (int round = 0; round < ROUNDS; round++) {
            var word = IntVector.fromArray(ROW, schedule, round * LANES);
            var x = IntVector.fromArray(ROW, schedule, (round + 1) * LANES);
            var y = IntVector.fromArray(ROW, schedule, (round + 14) * LANES);
            word.add(IntVector.fromArray(ROW, schedule, (round + 9) * LANES))
                    .add(x.lanewise(ROR, 7).lanewise(XOR, x.lanewise(ROR, 18)).lanewise(XOR, x.lanewise(LSHR, 3)))
                    .add(y.lanewise(ROR, 17).lanewise(XOR, y.lanewise(ROR, 19)).lanewise(XOR, y.lanewise(LSHR, 10)))
                    .intoArray(schedule, (round + BLOCK_WORDS) * LANES);

            var choice = g.lanewise(XOR, e.and(f.lanewise(XOR, g)));
            var majority = a.and(b).lanewise(XOR, c.and(a.lanewise(XOR, b)));
            var sumOfE = e.lanewise(ROR, 6).lanewise(XOR, e.lanewise(ROR, 11)).lanewise(XOR, e.lanewise(ROR, 25));
            var sumOfA = a.lanewise(ROR, 2).lanewise(XOR, a.lanewise(ROR, 13)).lanewise(XOR, a.lanewise(ROR, 22));
            var mixed = word.add(ROUND_CONSTANTS[round]).add(h).add(choice).add(sumOfE);
            h = g;
            g = f;
            f = e;
            e = d.add(mixed);
            d = c;
            c = b;
            b = a;
            a = mixed.add(sumOfA.add(majority));
        }
        a.intoArray(schedule, 0);
        b.intoArray(schedule, LANES);
        c.intoArray(schedule, 2 * LANES);
        d.intoArray(schedule, 3 * LANES);
        e.intoArray(schedule, 4 * LANES);
        f.intoArray(schedule, 5 * LANES);
        g.intoArray(schedule, 6 * LANES);
        h.intoArray(schedule, 7 * LANES);
        for (int row = 0; row < STATE_WORDS * LANES; row += LANES) {
            IntVector.fromArray(ROW, state, row)
                    .add(IntVector.fromArray(ROW, schedule, row))
                    .intoArray(state, row);
        }
    }

    /// The standard's constants: the first 32 bits of the fraction of each prime's root.
    private static int[] rootsOfPrimes(int degree, int count) {
        return IntStream.iterate(2, number -> number + 1)
                .filter(number -> IntStream.range(2, number).allMatch(divisor -> number % divisor != 0))
                .limit(count)
                .map(prime -> (int) (long) Math.scalb(StrictMath.pow(prime, 1.0 / degree), Integer.SIZE))
                .toArray();
    }
}
