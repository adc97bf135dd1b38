package meridian.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/// Appends values to a growing buffer. [Reader] has the inverse of each method.
public final class Writer {
    private static final int SHORT_TEXT = 40;
    private static final int MOST_KEPT_BYTES = 1 << 14;

    /// Each thread's buffer for [#encode].
    private static final ThreadLocal<Spare> SPARE = ThreadLocal.withInitial(Spare::new);

    private static final class Spare {
        /// Null while it is in use, since a value may encode another as it is written.
        private @Nullable Writer writer;
    }

    private byte[] buffer;
    private int size;

    public Writer() {
        this(256);
    }

    public Writer(int expectedBytes) {
        buffer = new byte[expectedBytes];
    }

    /// The bytes of a value. As a rule they are all that this allocates, whatever their number.
    public static byte[] encode(Writable value) {
        Spare spare = SPARE.get();
        Writer out = spare.writer == null ? new Writer() : spare.writer.clear();
        spare.writer = null;
        value.write(out);
        if (out.buffer.length > MOST_KEPT_BYTES) return out.finish();
        spare.writer = out;
        return out.toBytes();
    }

    public Writer u8(int value) {
        int at = take(1);
        buffer[at] = (byte) fitting(value, 0xff);
        return this;
    }

    public Writer u16(int value) {
        int at = take(2);
        BigEndian.putShort(buffer, at, (short) fitting(value, 0xffff));
        return this;
    }

    public Writer u32(int value) {
        int at = take(4);
        BigEndian.putInt(buffer, at, fitting(value, Integer.MAX_VALUE));
        return this;
    }

    /// A count, height or time: never negative.
    public Writer u64(long value) {
        if (value < 0) throw new IllegalArgumentException(value + " is negative");
        return i64(value);
    }

    public Writer i64(long value) {
        int at = take(8);
        BigEndian.putLong(buffer, at, value);
        return this;
    }

    /// Marks a later version of a value whose first version begins with a byte below 128, and has no mark.
    public Writer version(int version) {
        return version == 1 ? this : u8(0x80 | version);
    }

    public Writer bool(boolean value) {
        return u8(value ? 1 : 0);
    }

    /// Bytes whose length the reader knows.
    public Writer raw(byte[] bytes) {
        return raw(bytes, 0, bytes.length);
    }

    public Writer raw(byte[] bytes, int offset, int length) {
        int at = take(length);
        System.arraycopy(bytes, offset, buffer, at, length);
        return this;
    }

    public Writer bytes(byte[] bytes) {
        int at = take(Math.addExact(Integer.BYTES, bytes.length));
        BigEndian.putInt(buffer, at, bytes.length);
        System.arraycopy(bytes, 0, buffer, at + Integer.BYTES, bytes.length);
        return this;
    }

    public Writer text(String text) {
        return text.length() <= SHORT_TEXT && isAscii(text) ? ascii(text) : bytes(text.getBytes(UTF_8));
    }

    private static boolean isAscii(String text) {
        int all = 0;
        for (int i = 0, length = text.length(); i < length; i++) all |= text.charAt(i);
        return all <= Byte.MAX_VALUE;
    }

    /// A payment writes over a hundred short texts, and this allocates for none of them.
    @SuppressWarnings("deprecation") // It drops the high bytes, which are zero.
    private Writer ascii(String text) {
        int length = text.length();
        int at = take(Integer.BYTES + length);
        BigEndian.putInt(buffer, at, length);
        text.getBytes(0, length, buffer, at + Integer.BYTES);
        return this;
    }

    public Writer put(Writable value) {
        value.write(this);
        return this;
    }

    public Writer optional(@Nullable Writable value) {
        return value == null ? bool(false) : bool(true).put(value);
    }

    public Writer list(Collection<? extends Writable> values) {
        return list(values, Writer::put);
    }

    public <T> Writer list(Collection<T> values, BiConsumer<Writer, T> element) {
        u32(values.size());
        for (T value : values) element.accept(this, value);
        return this;
    }

    /// Starts again in the same buffer, which spoils every [#view] so far.
    public Writer clear() {
        size = 0;
        return this;
    }

    public int size() {
        return size;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(buffer, size());
    }

    /// The same, with no copy if it has just the expected size. Nothing may be written afterwards.
    public byte[] finish() {
        return size == buffer.length ? buffer : toBytes();
    }

    /// What has been written so far, without a copy.
    public ByteBuffer view() {
        return ByteBuffer.wrap(buffer, 0, size());
    }

    /// Adds what has been written so far.
    public void addTo(MessageDigest digest) {
        digest.update(buffer, 0, size);
    }

    /// Returns where the next so many bytes go, perhaps in a new buffer.
    private int take(int bytes) {
        if (buffer.length - size < bytes) grow(bytes);
        size += bytes;
        return size - bytes;
    }

    private void grow(int bytes) {
        buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, Math.addExact(size, bytes)));
    }

    private static int fitting(int value, int max) {
        if (value < 0 || value > max) throw outside(value, max);
        return value;
    }

    private static IllegalArgumentException outside(int value, int max) {
        return new IllegalArgumentException(value + " is outside 0 to " + max);
    }
}
