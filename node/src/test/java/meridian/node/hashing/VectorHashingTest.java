package meridian.node.hashing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import meridian.node.hashing.VectorHashing.Result;
import meridian.protocol.crypto.BulkHasher;
import org.junit.jupiter.api.Test;

class VectorHashingTest {
    @Test
    void codeThatIsNotYetCompiledLosesEvenToADigestThatIsSlowerStill() {
        var racing = new VectorHashing(new Rigged(Duration.ofMillis(1), 0), new Rigged(Duration.ofMillis(100), 0));
        assertEquals(Result.LOST, racing.race());
    }

    @Test
    void aWrongHashIsNoticed() {
        var racing = new VectorHashing(new Rigged(Duration.ZERO, 1), new BulkHasher.OneByOne());
        assertEquals(Result.WRONG, racing.race());
    }

    private record Rigged(Duration delay, int flippedBits) implements BulkHasher {
        @Override
        public void add(byte prefix, byte[] source, int offset, int length, byte[] target, int at) {
            new OneByOne().add((byte) (prefix ^ flippedBits), source, offset, length, target, at);
        }

        @Override
        public void flush() {
            long end = System.nanoTime() + delay.toNanos();
            while (System.nanoTime() - end < 0) Thread.onSpinWait();
        }
    }
}
