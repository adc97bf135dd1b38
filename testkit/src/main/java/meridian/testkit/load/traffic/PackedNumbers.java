package meridian.testkit.load.traffic;

import java.util.Arrays;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Numbers that are added and read in order. Those near zero take one byte.
public final class PackedNumbers implements Writable {
    private static final int MAX_BYTES_EACH = 10;
    private static final int MORE = 0x80;

    private byte[] bytes = {};
    private int size;

    public void add(long number) {
        reserve(MAX_BYTES_EACH);
        long left = (number << 1) ^ (number >> 63);
        for (; left >>> 7 != 0; left >>>= 7) bytes[size++] = (byte) (left | MORE);
        bytes[size++] = (byte) left;
    }

    void addAll(PackedNumbers later) {
        reserve(later.size);
        System.arraycopy(later.bytes, 0, bytes, size, later.size);
        size += later.size;
    }

    private void reserve(int more) {
        if (bytes.length - size < more) bytes = Arrays.copyOf(bytes, Math.addExact(size, Math.max(more, size / 4)));
    }

    public Cursor cursor() {
        return new Cursor();
    }

    public final class Cursor {
        private int at;

        public boolean hasNext() {
            return at < size;
        }

        public long next() {
            long folded = 0;
            for (int shift = 0, part = MORE; (part & MORE) != 0; shift += 7) {
                part = bytes[at++];
                folded |= (long) (part & (MORE - 1)) << shift;
            }
            return (folded >>> 1) ^ -(folded & 1);
        }

        int nextInt() {
            return Math.toIntExact(next());
        }
    }

    static PackedNumbers read(Reader in) {
        var numbers = new PackedNumbers();
        numbers.bytes = in.bytes(Integer.MAX_VALUE);
        numbers.size = numbers.bytes.length;
        return numbers;
    }

    @Override
    public void write(Writer out) {
        out.u32(size).raw(bytes, 0, size);
    }
}
