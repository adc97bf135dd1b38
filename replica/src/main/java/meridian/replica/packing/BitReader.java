package meridian.replica.packing;

import meridian.protocol.wire.BigEndian;
import meridian.protocol.wire.MalformedException;

/// Reads what a [BitWriter] wrote.
final class BitReader {
    private final byte[] bytes;
    private int next;
    /// The bits of the current word that are still unread, from the top.
    private long word;
    private int leftBits;

    BitReader(byte[] bytes) {
        this.bytes = bytes;
    }

    boolean flag() {
        return bits(1) == 1;
    }

    long bits(int count) {
        if (count == 0) return 0;
        long value = word >>> (Long.SIZE - count);
        if (count <= leftBits) {
            word <<= count;
            leftBits -= count;
            return value;
        }
        MalformedException.require(next + Long.BYTES <= bytes.length, "packed blocks end too early");
        long fresh = BigEndian.getLong(bytes, next);
        next += Long.BYTES;
        int missing = count - leftBits;
        leftBits = Long.SIZE - missing;
        word = leftBits == 0 ? 0 : fresh << missing;
        return value | fresh >>> leftBits;
    }

    byte[] raw(int length) {
        MalformedException.require(length >= 0 && length <= bytes.length, "packed blocks end too early");
        var target = new byte[length];
        int at = 0;
        for (; at + Long.BYTES <= length; at += Long.BYTES) BigEndian.putLong(target, at, bits(Long.SIZE));
        for (; at < length; at++) target[at] = (byte) bits(Byte.SIZE);
        return target;
    }
}
