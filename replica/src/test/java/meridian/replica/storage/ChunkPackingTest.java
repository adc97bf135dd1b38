package meridian.replica.storage;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ChunkPackingTest {
    private static final int ACCOUNTS = 256;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void everyWordComesBackWhicheverOfItsBytesChange() {
        for (int round = 0; round < 200; round++) {
            byte[] chunk = accounts();
            for (int i = 0; i < 40; i++) {
                long odd = random.nextLong() >>> random.nextInt(Long.SIZE) << random.nextInt(Long.SIZE);
                ByteBuffer.wrap(chunk).putLong(random.nextInt(2 * ACCOUNTS) * Long.BYTES, odd);
            }
            assertArrayEquals(chunk, ChunkPacking.unpack(requireNonNull(ChunkPacking.pack(chunk))));
        }
    }

    @Test
    void neighbouringAccountsTakeLessThanHalfTheRoom() {
        byte[] chunk = accounts();
        assertTrue(requireNonNull(ChunkPacking.pack(chunk)).length < chunk.length / 2);
    }

    @Test
    void whatWouldNotShrinkIsLeftAsItIs() {
        var noise = new byte[4096];
        random.nextBytes(noise);
        assertNull(ChunkPacking.pack(noise));
        assertNull(ChunkPacking.pack(new byte[4097]));
        assertNull(ChunkPacking.pack(new byte[0]));
    }

    @Test
    void damageNeitherThrowsNorTakesMuchMemory() {
        byte[] packed = requireNonNull(ChunkPacking.pack(accounts()));
        for (int at = 0; at < packed.length; at++) {
            byte[] damaged = packed.clone();
            damaged[at] = (byte) random.nextInt();
            assertTrue(ChunkPacking.unpack(damaged).length <= Long.BYTES * damaged.length);
            assertTrue(ChunkPacking.unpack(Arrays.copyOf(packed, at)).length <= Long.BYTES * at);
        }
    }

    private byte[] accounts() {
        var chunk = ByteBuffer.allocate(ACCOUNTS * 2 * Long.BYTES);
        for (long number = 1; number <= ACCOUNTS; number++)
            chunk.putLong(number).putLong(random.nextLong(1 << 30));
        return chunk.array();
    }
}
