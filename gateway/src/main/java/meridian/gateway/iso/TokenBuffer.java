package meridian.gateway.iso;

import java.security.MessageDigest;
import java.util.List;

/// Gathers short texts in UTF-8 on their way into some digests. Only [#begin] and [#flush] pass them on, so what was
/// added since can still be copied or taken back.
final class TokenBuffer extends Utf8Buffer {
    /// Most transactions fit, so that each digest is called once.
    private static final int USUAL_BYTES = 2048;

    private final List<MessageDigest> digests;

    /// @param digests may change after a [#flush]
    TokenBuffer(List<MessageDigest> digests) {
        super(2 * USUAL_BYTES);
        this.digests = digests;
    }

    /// Begins a token of this kind with a zero, which no version of XML allows in a name or a text.
    TokenBuffer begin(char kind) {
        if (size > USUAL_BYTES) flush();
        bytes[size] = 0;
        bytes[size + 1] = (byte) kind;
        size += 2;
        return this;
    }

    /// Adds a whole token, if it is plain to see that [Content#normalised] leaves its text as it is. Such a text has no
    /// control characters, and no spaces at its ends.
    ///
    /// @return where the token begins, or -1
    int addIfNormal(char kind, String text) {
        int length = text.length();
        if (length > PIECE) return -1;
        int start = begin(kind).size - 2;
        reserve(BYTES_OF_A_CHAR * length);
        char[] chars = charsOf(text, 0, length);
        byte[] into = bytes;
        int at = size;
        size = start;
        char last = ' ';
        for (int i = 0; i < length; i++) {
            char next = chars[i];
            if ((next > ' ' && next <= '~') || (next == ' ' && last != ' ')) into[at++] = (byte) next;
            else if (Content.isPlainBeyondAscii(next)) at = putBeyondAscii(next, into, at);
            else return -1;
            last = next;
        }
        if (last == ' ') return -1;
        size = at;
        return start;
    }

    /// Adds what another has had since that place.
    void addEndOf(TokenBuffer other, int from) {
        if (size > USUAL_BYTES) flush();
        add(other.bytes, from, other.size - from);
    }

    void flush() {
        for (int i = 0; i < digests.size(); i++) digests.get(i).update(bytes, 0, size);
        clear();
    }
}
