package meridian.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.protocol.wire.MalformedException.require;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Reads untrusted bytes. Every failure is a [MalformedException], and no length is believed before its bytes are
/// there.
public final class Reader {
    private static final byte[] NO_BYTES = {};
    private static final char REPLACEMENT = 0xFFFD;

    /// An array is read directly, since a buffer costs two objects and several calls for each number.
    private final byte[] array;

    /// Null unless the bytes are in no array.
    private final @Nullable ByteBuffer outside;

    private final int limit;
    private int position;

    public Reader(byte[] bytes) {
        array = bytes;
        outside = null;
        limit = bytes.length;
    }

    /// Nothing that is read keeps a reference to the buffer.
    public Reader(ByteBuffer bytes) {
        boolean hasArray = bytes.hasArray();
        array = hasArray ? bytes.array() : NO_BYTES;
        outside = hasArray ? null : bytes.slice();
        position = hasArray ? bytes.arrayOffset() + bytes.position() : 0;
        limit = position + bytes.remaining();
    }

    /// Decodes one value that must fill the bytes exactly.
    public static <T> T decode(byte[] bytes, Function<Reader, T> read) {
        return new Reader(bytes).whole(read);
    }

    /// Reads one value that must use up all that remains.
    public <T> T whole(Function<Reader, T> read) {
        T value = read.apply(this);
        require(remaining() == 0, "unexpected bytes after the end");
        return value;
    }

    public int u8() {
        return Byte.toUnsignedInt(byteAt(take(1)));
    }

    public int u16() {
        int at = take(2);
        return Short.toUnsignedInt(outside == null ? BigEndian.getShort(array, at) : outside.getShort(at));
    }

    public int u32() {
        int at = take(4);
        int value = outside == null ? BigEndian.getInt(array, at) : outside.getInt(at);
        require(value >= 0, "a 32-bit number is out of range");
        return value;
    }

    public long u64() {
        long value = i64();
        require(value >= 0, "a 64-bit number is out of range");
        return value;
    }

    public long i64() {
        int at = take(8);
        return outside == null ? BigEndian.getLong(array, at) : outside.getLong(at);
    }

    /// Takes the byte that [Writer#version] wrote, and gives 1 for a value without one.
    public int version(int newest) {
        requireLeft(1);
        if (byteAt(position) >= 0) return 1;
        int version = u8() & Byte.MAX_VALUE;
        require(version > 1 && version <= newest, "unknown version of a value");
        return version;
    }

    public boolean bool() {
        int value = u8();
        require(value <= 1, "a flag is neither 0 nor 1");
        return value == 1;
    }

    /// One of an enum's constants, written as its position in one byte.
    public <E> E oneOf(E[] constants) {
        int position = u8();
        require(position < constants.length, "unknown code");
        return constants[position];
    }

    public void skip(int length) {
        var _ = take(length);
    }

    public byte[] raw(int length) {
        int at = take(length);
        if (outside == null) return Arrays.copyOfRange(array, at, at + length);
        var bytes = new byte[length];
        outside.get(at, bytes);
        return bytes;
    }

    public byte[] bytes(int maxLength) {
        return raw(count(maxLength));
    }

    public String text(int maxBytes) {
        int length = count(maxBytes);
        return outside == null ? textIn(array, take(length), length) : textIn(raw(length), 0, length);
    }

    /// The quick decoder replaces what is malformed, so only a text with a replacement needs the strict one.
    private static String textIn(byte[] bytes, int at, int length) {
        if (length == 0) return "";
        var text = new String(bytes, at, length, UTF_8);
        if (text.indexOf(REPLACEMENT) < 0) return text;
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, at, length)).toString();
        } catch (CharacterCodingException _) {
            throw new MalformedException("text is not UTF-8");
        }
    }

    public <T> @Nullable T optional(Function<Reader, T> read) {
        return bool() ? read.apply(this) : null;
    }

    public <T> List<T> list(int maxSize, Function<Reader, T> element) {
        int size = count(maxSize);
        var values = new ArrayList<T>(Math.min(size, 64));
        for (int i = 0; i < size; i++) values.add(element.apply(this));
        return Collections.unmodifiableList(values);
    }

    /// A 32-bit count of at most `max`.
    public int count(int max) {
        int count = u32();
        if (count > max) throw new MalformedException("a count of " + count + " is over the limit of " + max);
        return count;
    }

    public int remaining() {
        return limit - position;
    }

    private byte byteAt(int at) {
        return outside == null ? array[at] : outside.get(at);
    }

    /// Passes so many bytes, and returns where they begin.
    private int take(int bytes) {
        requireLeft(bytes);
        position += bytes;
        return position - bytes;
    }

    private void requireLeft(int bytes) {
        require(bytes >= 0 && bytes <= limit - position, "the data ends too early");
    }
}
