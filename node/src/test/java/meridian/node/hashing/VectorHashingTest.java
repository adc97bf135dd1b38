package meridian.node.hashing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import meridian.node.hashing.VectorHashing.Result;
import meridian.protocol.crypto.BulkHasher;
import org.junit.jupiter.api.Test;

class VectorHashingTest {
    @Test
    void codeThatIsNotYetCompiledIsNotUsed() {
        var warming = new VectorHashing(new Rigged(Duration.ofMillis(1), 0));
        assertEquals(Result.SLOW, warming.round());
    }

    @Test
    void aWrongHashIsNoticed() {
        var warming = new VectorHashing(new Rigged(Duration.ZERO, 1));
        assertEquals(Result.WRONG, warming.round());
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
