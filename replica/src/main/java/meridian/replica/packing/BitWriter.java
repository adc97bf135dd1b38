package meridian.replica.packing;

import java.util.Arrays;
import meridian.protocol.wire.BigEndian;

/// Appends bits, the highest of each value first. [BitReader] has the inverse of each method.
final class BitWriter {
    private byte[] bytes = new byte[1024];
    private int size;
    /// The bits that fill no word yet, from the top.
    private long word;
    private int usedBits;

    /// Returns the flag, so that the caller can branch on what it wrote.
    boolean flag(boolean value) {
        bits(value ? 1 : 0, 1);
        return value;
    }

    /// The low `count` bits of a value, from none to all 64.
    void bits(long value, int count) {
        if (count == 0) return;
        long top = value << (Long.SIZE - count);
        word |= top >>> usedBits;
        int free = Long.SIZE - usedBits;
        if (count < free) {
            usedBits += count;
            return;
        }
        if (size == bytes.length) bytes = Arrays.copyOf(bytes, 2 * size);
        BigEndian.putLong(bytes, size, word);
        size += Long.BYTES;
        usedBits = count - free;
        word = usedBits == 0 ? 0 : top << free;
    }

    void raw(byte[] source) {
        raw(source, 0, source.length);
    }

    void raw(byte[] source, int from, int to) {
        int at = from;
        for (; at + Long.BYTES <= to; at += Long.BYTES) bits(BigEndian.getLong(source, at), Long.SIZE);
        for (; at < to; at++) bits(source[at], Byte.SIZE);
    }

    /// Padded with zeros to whole words.
    byte[] toBytes() {
        byte[] all = Arrays.copyOf(bytes, usedBits == 0 ? size : size + Long.BYTES);
        if (usedBits > 0) BigEndian.putLong(all, size, word);
        return all;
    }
}
