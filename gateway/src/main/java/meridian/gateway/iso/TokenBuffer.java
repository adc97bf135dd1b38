package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.List;

/// Gathers short texts in UTF-8 on their way into some digests.
final class TokenBuffer {
    private final byte[] bytes = new byte[256];
    private final List<MessageDigest> digests;
    private int size;

    /// @param digests may change after a [#flush]
    TokenBuffer(List<MessageDigest> digests) {
        this.digests = digests;
    }

    TokenBuffer addAscii(char character) {
        if (size == bytes.length) flush();
        bytes[size++] = (byte) character;
        return this;
    }

    void add(String text) {
        if (text.length() > bytes.length - size) flush();
        if (text.length() <= bytes.length && isAddedAsAscii(text)) return;
        flush();
        byte[] encoded = text.getBytes(UTF_8);
        update(encoded, encoded.length);
    }

    private boolean isAddedAsAscii(String text) {
        int all = 0;
        for (int i = 0; i < text.length(); i++) {
            all |= text.charAt(i);
            bytes[size + i] = (byte) text.charAt(i);
        }
        if (all < 0x80) size += text.length();
        return all < 0x80;
    }

    void flush() {
        update(bytes, size);
        size = 0;
    }

    private void update(byte[] from, int length) {
        for (int i = 0; i < digests.size(); i++) digests.get(i).update(from, 0, length);
    }
}
