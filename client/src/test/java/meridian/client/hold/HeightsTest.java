package meridian.client.hold;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.BitSet;
import java.util.SplittableRandom;
import meridian.protocol.wire.Reader;
import org.junit.jupiter.api.Test;

class HeightsTest {
    @Test
    void noHeightCountsAsReadUnlessItWas() {
        var random = new SplittableRandom(1);
        var heights = new Heights();
        var plain = new BitSet();
        while (plain.cardinality() < 500) {
            int asOf = random.nextInt(1, 501);
            int missing = plain.previousClearBit(asOf);
            assertEquals(missing, heights.highestMissing(asOf));
            if (missing == 0) continue;
            int start = Math.max(0, plain.previousSetBit(missing)) + 1;
            assertEquals(start, heights.startOfGap(missing));
            int first = random.nextInt(Math.max(start, missing - 9), missing + 1);
            int last = random.nextInt(first, missing + 1);
            heights.add(first, last);
            plain.set(first, last + 1);
            heights = Heights.read(new Reader(heights.encoded()));
        }
    }
}
