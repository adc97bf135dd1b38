package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/// Bytes that grow at their end. Its subclasses write into the array once they have reserved room.
class Utf8Buffer {
    /// The most that one `char` becomes.
    static final int BYTES_OF_A_CHAR = 3;

    byte[] bytes;
    int size;

    Utf8Buffer(byte[] room) {
        bytes = room;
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
        int length = text.length();
        reserve(length);
        byte[] into = bytes;
        int at = size;
        for (int i = 0; i < length; i++) {
            char next = text.charAt(i);
            if (next >= 0x80) {
                add(text.getBytes(UTF_8));
                return;
            }
            into[at + i] = (byte) next;
        }
        size += length;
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
