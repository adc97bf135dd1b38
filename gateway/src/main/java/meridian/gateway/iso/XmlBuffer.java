package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;

/// Escapes texts for XML 1.0, in UTF-8. Letters are compared by their bytes, so it makes the very choices of Woodstox's
/// writer, which earlier releases used. A character that XML cannot carry is an [UncheckedIOException].
final class XmlBuffer extends Utf8Buffer {
    /// Woodstox escapes a text of this length or more in pieces.
    private static final int LONG_TEXT = 12;

    private static final int PIECE_OF_WOODSTOX = 512;

    /// Whether an ASCII character stands for itself anywhere.
    private static final boolean[] IS_PLAIN = new boolean[0x80];

    static {
        for (char each = ' '; each <= '~'; each++) IS_PLAIN[each] = "<>&\"".indexOf(each) < 0;
    }

    XmlBuffer(int usualBytes) {
        super(usualBytes);
    }

    void add(char ascii) {
        reserve(1);
        bytes[size++] = (byte) ascii;
    }

    /// All but its `>`, since attributes may follow.
    void addStartTag(byte[] name) {
        reserve(name.length + 1);
        bytes[size] = '<';
        System.arraycopy(name, 0, bytes, size + 1, name.length);
        size += name.length + 1;
    }

    void addEndTag(byte[] name) {
        reserve(name.length + 3);
        byte[] into = bytes;
        into[size] = '<';
        into[size + 1] = '/';
        System.arraycopy(name, 0, into, size + 2, name.length);
        size += name.length + 3;
        into[size - 1] = '>';
    }

    /// Between two tags.
    void addText(String text) {
        addEscaped(text, false);
    }

    /// Between the double quotes of an attribute.
    void addValue(String value) {
        addEscaped(value, true);
    }

    private void addEscaped(String text, boolean isValue) {
        for (int from = 0, length = text.length(); from < length; ) {
            int count = Math.min(length - from, PIECE);
            char[] chars = charsOf(text, from, from + count);
            int done = addUsual(chars, 0, count);
            while (done < count) done = addUsual(chars, done + addUnusual(text, from + done, isValue), count);
            from += done;
        }
    }

    /// Returns where it has stopped.
    private int addUsual(char[] chars, int from, int until) {
        reserve(BYTES_OF_A_CHAR * (until - from));
        byte[] into = bytes;
        int at = size;
        int i = from;
        for (; i < until; i++) {
            char next = chars[i];
            if (next < 0x80 && IS_PLAIN[next]) into[at++] = (byte) next;
            else if (next >= 0xA0 && next < Character.MIN_SURROGATE) at = putBeyondAscii(next, into, at);
            else break;
        }
        size = at;
        return i;
    }

    /// @return how many characters it has taken
    private int addUnusual(String text, int at, boolean isValue) {
        int character = text.codePointAt(at);
        if (character == '<') add("&lt;");
        else if (character == '&') add("&amp;");
        else if (character == '"' && isValue) add("&quot;");
        else if (character == '>' && !isValue && mayEndCdata(text, at)) add("&gt;");
        else if (isReferredTo(character, isValue)) add("&#x" + Integer.toHexString(character) + ";");
        else if (isCarried(character)) add(Character.toString(character).getBytes(UTF_8));
        else throw new UncheckedIOException(new IOException("XML 1.0 cannot carry U+%04X".formatted(character)));
        return Character.charCount(character);
    }

    /// Only `]]>` must be escaped, but Woodstox looks back neither past a piece's start nor past an escape in it.
    private static boolean mayEndCdata(String text, int at) {
        int first = at;
        while (first % PIECE_OF_WOODSTOX > 0 && text.length() >= LONG_TEXT && text.charAt(first - 1) == '>') first--;
        if (first % PIECE_OF_WOODSTOX == 0) return true;
        char before = text.charAt(first - 1);
        return before == ']'
                || (text.length() >= LONG_TEXT && (before == '<' || before == '&' || isReferredTo(before, false)));
    }

    /// A reader would change or refuse it if it stood as it is.
    private static boolean isReferredTo(int character, boolean isValue) {
        if (character == '\r' || character == 0xFFFE || character == 0xFFFF) return true;
        return isValue ? character == '\n' || character == '\t' : character >= 0x7F && character < 0xA0;
    }

    private static boolean isCarried(int character) {
        if (character < ' ') return character == '\n' || character == '\t';
        return character < Character.MIN_SURROGATE || character > Character.MAX_SURROGATE;
    }
}
