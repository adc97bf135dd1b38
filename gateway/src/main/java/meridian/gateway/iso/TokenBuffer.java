package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.List;

/// Gathers short texts in UTF-8 on their way into some digests.
final class TokenBuffer {
    /// Most transactions fit, so that each digest is called once.
    private final byte[] bytes = new byte[2048];

    private final List<MessageDigest> digests;
    private int size;

    /// @param digests may change after a [#flush]
    TokenBuffer(List<MessageDigest> digests) {
        this.digests = digests;
    }

    /// Begins a token of this kind with a zero, which no version of XML allows in a name or a text.
    TokenBuffer begin(char kind) {
        if (bytes.length - size < 2) flush();
        bytes[size++] = 0;
        bytes[size++] = (byte) kind;
        return this;
    }

    void add(byte[] encoded) {
        if (encoded.length > bytes.length - size) flush();
        if (encoded.length > bytes.length) {
            update(encoded, encoded.length);
        } else {
            System.arraycopy(encoded, 0, bytes, size, encoded.length);
            size += encoded.length;
        }
    }

    void add(String text) {
        if (text.length() > bytes.length - size || !isAddedAsAscii(text)) add(text.getBytes(UTF_8));
    }

    private boolean isAddedAsAscii(String text) {
        int length = text.length();
        for (int i = 0; i < length; i++) {
            char next = text.charAt(i);
            if (next >= 0x80) return false;
            bytes[size + i] = (byte) next;
        }
        size += length;
        return true;
    }

    void flush() {
        if (size > 0) update(bytes, size);
        size = 0;
    }

    private void update(byte[] from, int length) {
        for (int i = 0; i < digests.size(); i++) digests.get(i).update(from, 0, length);
    }
}
