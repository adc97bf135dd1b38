package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/// Bytes that grow at their end. Its subclasses write into the array once they have reserved room.
class Utf8Buffer {
    /// The most that one `char` becomes.
    static final int BYTES_OF_A_CHAR = 3;

    /// The most that [#charsOf] gives at once.
    static final int PIECE = 512;

    private final char[] piece = new char[PIECE];
    private final int usualBytes;

    byte[] bytes;
    int size;

    Utf8Buffer(int usualBytes) {
        this.usualBytes = usualBytes;
        bytes = new byte[usualBytes];
    }

    /// A thread keeps its buffers, so one that has grown a lot shrinks again.
    final void clear() {
        size = 0;
        if (bytes.length > 4 * usualBytes) bytes = new byte[usualBytes];
    }

    /// They hold until the next call. A loop over a string's own characters takes several times as long.
    final char[] charsOf(String text, int from, int until) {
        text.getChars(from, until, piece, 0);
        return piece;
    }

    final void reserve(int more) {
        if (more > bytes.length - size) grow(more);
    }

    private void grow(int more) {
        bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, more), 2 * bytes.length));
    }

    final void add(byte[] encoded) {
        add(encoded, 0, encoded.length);
    }

    final void add(byte[] encoded, int from, int length) {
        reserve(length);
        System.arraycopy(encoded, from, bytes, size, length);
        size += length;
    }

    final void add(String text) {
        add(text.getBytes(UTF_8));
    }

    /// Puts a character that is neither ASCII nor a surrogate, and returns where it ends.
    static int putBeyondAscii(char character, byte[] into, int at) {
        if (character < 0x800) {
            into[at++] = (byte) (0xC0 | character >> 6);
        } else {
            into[at++] = (byte) (0xE0 | character >> 12);
            into[at++] = (byte) (0x80 | (character >> 6 & 0x3F));
        }
        into[at++] = (byte) (0x80 | (character & 0x3F));
        return at;
    }
}
