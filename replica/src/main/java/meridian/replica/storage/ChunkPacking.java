package meridian.replica.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import meridian.protocol.chain.Limits;
import org.jspecify.annotations.Nullable;

/// Shrinks a snapshot's chunk for the disk, whose speed bounds a restart after a power loss. An account is two words,
/// and each differs from its neighbour's in only a few bytes, so only those are kept.
final class ChunkPacking {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LENGTH = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int WIDTH_BITS = 4;
    private static final int WIDTH_MASK = (1 << WIDTH_BITS) - 1;

    private ChunkPacking() {}

    /// The packed form, or null if the chunk is not of whole words or would not shrink.
    static byte @Nullable [] pack(byte[] chunk) {
        if (chunk.length % Long.BYTES != 0) return null;
        int words = chunk.length / Long.BYTES;
        var packed = new byte[Integer.BYTES + words + chunk.length + Long.BYTES];
        LENGTH.set(packed, 0, words);
        int end = Integer.BYTES + words;
        long before = 0;
        long twoBefore = 0;
        for (int i = 0; i < words; i++) {
            long word = (long) WORD.get(chunk, i * Long.BYTES);
            long change = word ^ twoBefore;
            int skipped = Long.numberOfTrailingZeros(change) / Byte.SIZE % Long.BYTES;
            long kept = change >>> (skipped * Byte.SIZE);
            int width = Long.BYTES - Long.numberOfLeadingZeros(kept) / Byte.SIZE;
            packed[Integer.BYTES + i] = (byte) (skipped << WIDTH_BITS | width);
            WORD.set(packed, end, kept);
            end += width;
            twoBefore = before;
            before = word;
        }
        // The padding lets every word be read whole.
        return end + Long.BYTES < chunk.length ? Arrays.copyOf(packed, end + Long.BYTES) : null;
    }

    /// Damage gives some other bytes, or none, which the reader's check against the certificate then refuses.
    static byte[] unpack(byte[] packed) {
        int words = packed.length < Integer.BYTES ? 0 : (int) LENGTH.get(packed, 0);
        if (words <= 0 || words > Math.min(packed.length - Integer.BYTES, Limits.MESSAGE_BYTES / Long.BYTES)) {
            return new byte[0];
        }
        var chunk = new byte[words * Long.BYTES];
        int at = Integer.BYTES + words;
        long before = 0;
        long twoBefore = 0;
        for (int i = 0; i < words; i++) {
            if (at > packed.length - Long.BYTES) return new byte[0];
            int shape = Byte.toUnsignedInt(packed[Integer.BYTES + i]);
            int width = shape & WIDTH_MASK;
            // Two half shifts, because one of 64 bits would shift nothing.
            long mask = ~(-1L << (width * Byte.SIZE / 2) << (width * Byte.SIZE / 2));
            long word = twoBefore ^ (((long) WORD.get(packed, at) & mask) << ((shape >>> WIDTH_BITS) * Byte.SIZE));
            WORD.set(chunk, i * Long.BYTES, word);
            at += width;
            twoBefore = before;
            before = word;
        }
        return chunk;
    }
}
