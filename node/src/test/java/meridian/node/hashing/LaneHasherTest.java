package meridian.node.hashing;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import meridian.protocol.crypto.BulkHasher;
import meridian.protocol.crypto.Hash;
import org.junit.jupiter.api.Test;

class LaneHasherTest {
    private static final int LONGEST = 400;

    private final SplittableRandom random = new SplittableRandom(1);
    private final BulkHasher lanes = new LaneHasher();

    @Test
    void everyLengthHashesAsTheJdkDoes() {
        for (int length = 0; length <= LONGEST; length++) {
            int same = length;
            assertSameHashes(Compression.LANES + 1, _ -> same);
        }
    }

    @Test
    void anyNumberOfLanesMayBeBusy() {
        for (int count = 0; count <= 2 * Compression.LANES; count++) assertSameHashes(count, _ -> 128);
    }

    @Test
    void aLaneKeepsNothingOfItsLastMessage() {
        assertSameHashes(2000, i -> i / 25 % 5 * 60 + random.nextInt(60));
        assertSameHashes(500, _ -> random.nextInt(LONGEST));
    }

    /// Enough for the optimising compiler to take over, which is where the vector instructions come from.
    @Test
    void compiledCodeHashesAsTheJdkDoes() {
        assumeTrue(Compression.isNative());
        for (int round = 0; round < 10_000; round++) {
            int length = random.nextInt(LONGEST);
            assertSameHashes(random.nextInt(80), _ -> length);
        }
    }

    private void assertSameHashes(int count, IntUnaryOperator lengthOf) {
        var jdk = new BulkHasher.OneByOne();
        var expected = new byte[count * Hash.BYTES];
        var actual = new byte[expected.length];
        var source = new byte[2 * LONGEST];
        random.nextBytes(source);
        for (int i = 0; i < count; i++) {
            byte prefix = (byte) random.nextInt();
            int offset = random.nextInt(LONGEST);
            int length = lengthOf.applyAsInt(i);
            jdk.add(prefix, source, offset, length, expected, i * Hash.BYTES);
            lanes.add(prefix, source, offset, length, actual, i * Hash.BYTES);
        }
        lanes.flush();
        assertArrayEquals(expected, actual);
    }
}
