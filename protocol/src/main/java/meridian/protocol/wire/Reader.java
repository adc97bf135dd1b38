package meridian.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.protocol.wire.MalformedException.require;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Reads untrusted bytes. Every failure is a [MalformedException], and no length is believed before its bytes are
/// there.
public final class Reader {
    private final ByteBuffer buffer;

    public Reader(byte[] bytes) {
        this(ByteBuffer.wrap(bytes));
    }

    /// Nothing that is read keeps a reference to the buffer.
    public Reader(ByteBuffer bytes) {
        buffer = bytes.slice();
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
        return Byte.toUnsignedInt(holding(1).get());
    }

    public int u16() {
        return Short.toUnsignedInt(holding(2).getShort());
    }

    public int u32() {
        int value = holding(4).getInt();
        require(value >= 0, "a 32-bit number is out of range");
        return value;
    }

    public long u64() {
        long value = i64();
        require(value >= 0, "a 64-bit number is out of range");
        return value;
    }

    public long i64() {
        return holding(8).getLong();
    }

    /// Takes the byte that [Writer#version] wrote, and gives 1 for a value without one.
    public int version(int newest) {
        if (holding(1).get(buffer.position()) >= 0) return 1;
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
        holding(length).position(buffer.position() + length);
    }

    public byte[] raw(int length) {
        var source = holding(length);
        var bytes = new byte[length];
        source.get(bytes);
        return bytes;
    }

    public byte[] bytes(int maxLength) {
        return raw(count(maxLength));
    }

    public String text(int maxBytes) {
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes(maxBytes))).toString();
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
        return buffer.remaining();
    }

    private ByteBuffer holding(int bytes) {
        require(bytes >= 0 && bytes <= buffer.remaining(), "the data ends too early");
        return buffer;
    }
}
