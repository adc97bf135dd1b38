package meridian.replica.ledger.tree;

import java.util.Arrays;
import meridian.protocol.wire.BigEndian;

/// New values for some words of one chunk. They are values and not differences, so a patch fits the chunk as it was at
/// any moment of the time that it covers.
///
/// Each word has a varint, which is 16 times the words skipped plus its value's width, and then so many bytes.
public final class Patch {
    private static final int WIDTH_BITS = 4;
    private static final int DIGIT_BITS = 7;
    private static final int MORE = 1 << DIGIT_BITS;
    private static final int MAX_WORD_BYTES = 5 + Long.BYTES;

    private Patch() {}

    /// Applies the patch in `[from, to)`, as far as the chunk reaches. A damaged one gives some other bytes, which the
    /// reader's check against the certificate then refuses.
    public static void apply(byte[] patch, int from, int to, byte[] chunk, int recordBytes) {
        int wordsPerRecord = wordsIn(recordBytes);
        int words = chunk.length / recordBytes * wordsPerRecord;
        int word = -1;
        for (int at = from; at < to; ) {
            int head = 0;
            int digit = MORE;
            for (int shift = 0; digit >= MORE && at < to; shift += DIGIT_BITS) {
                digit = Byte.toUnsignedInt(patch[at++]);
                head |= (digit & (MORE - 1)) << shift;
            }
            word += 1 + (head >>> WIDTH_BITS);
            int width = head & ((1 << WIDTH_BITS) - 1);
            if (word >= words || width > to - at) return;
            long value = get(patch, at, width);
            at += width;
            if (recordBytes % Long.BYTES == 0) {
                BigEndian.putLong(chunk, word * Long.BYTES, value);
            } else {
                int offset = word % wordsPerRecord * Long.BYTES;
                put(
                        chunk,
                        word / wordsPerRecord * recordBytes + offset,
                        Math.min(Long.BYTES, recordBytes - offset),
                        value);
            }
        }
    }

    static int wordsIn(int recordBytes) {
        return Math.ceilDiv(recordBytes, Long.BYTES);
    }

    /// The value of one word of the record that begins at `start`.
    static long valueOf(byte[] bytes, int start, int recordBytes, int word) {
        return get(bytes, start + word * Long.BYTES, Math.min(Long.BYTES, recordBytes - word * Long.BYTES));
    }

    /// @param words ascending
    static byte[] of(int[] words, long[] values) {
        var patch = new byte[words.length * MAX_WORD_BYTES];
        int at = 0;
        for (int i = 0; i < words.length; i++) {
            int width = Long.BYTES - Long.numberOfLeadingZeros(values[i]) / Byte.SIZE;
            int head = (i == 0 ? words[0] : words[i] - words[i - 1] - 1) << WIDTH_BITS | width;
            for (; head >= MORE; head >>= DIGIT_BITS) patch[at++] = (byte) (head | MORE);
            patch[at++] = (byte) head;
            put(patch, at, width, values[i]);
            at += width;
        }
        return Arrays.copyOf(patch, at);
    }

    private static long get(byte[] bytes, int at, int width) {
        if (width > 0 && at <= bytes.length - Long.BYTES) {
            return BigEndian.getLong(bytes, at) >>> (Long.SIZE - width * Byte.SIZE);
        }
        long value = 0;
        for (int i = 0; i < width; i++) value = value << Byte.SIZE | Byte.toUnsignedLong(bytes[at + i]);
        return value;
    }

    private static void put(byte[] bytes, int at, int width, long value) {
        for (int i = 0; i < width; i++) bytes[at + i] = (byte) (value >>> ((width - 1 - i) * Byte.SIZE));
    }
}
