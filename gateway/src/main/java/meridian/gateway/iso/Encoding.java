package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/// Passes on a document's bytes, and refuses it if its characters are in doubt. They are always read as the document
/// itself declares. But a system on the way may have converted it and left the declaration, and then a resend would
/// have another content, or another id, than what was paid.
final class Encoding extends InputStream {
    private final InputStream bytes;
    private boolean isAscii = true;
    private boolean fitsUtf8 = true;
    private int continuationsDue;

    Encoding(InputStream bytes) {
        this.bytes = bytes;
    }

    /// One that has passed these on.
    static Encoding of(byte[] whole) {
        var seen = new Encoding(InputStream.nullInputStream());
        for (byte next : whole) seen.see(next);
        return seen;
    }

    @Override
    public int read() throws IOException {
        int next = bytes.read();
        if (next >= 0) see((byte) next);
        return next;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        int count = bytes.read(into, offset, length);
        for (int i = 0; i < count; i++) {
            if (into[offset + i] < 0 || continuationsDue > 0) see(into[offset + i]);
        }
        return count;
    }

    /// In UTF-8 a character's first byte begins with as many ones as it has bytes, and each further byte with one.
    private void see(byte next) {
        int ones = Integer.numberOfLeadingZeros(~next & 0xFF) - (Integer.SIZE - Byte.SIZE);
        isAscii &= ones == 0;
        fitsUtf8 &= (ones == 1) == (continuationsDue > 0) && ones <= 4;
        continuationsDue = ones == 1 ? continuationsDue - 1 : Math.max(0, ones - 1);
    }

    /// Call it at the document's end. Text in another encoding is hardly ever sound UTF-8, so where the bytes are, only
    /// the sender's word makes them anything else.
    ///
    /// @param declared in which it was read
    /// @param labelled what came with it says, if anything
    /// @param whole the document, if it was labelled
    void requireClear(String declared, @Nullable String labelled, byte[] whole) {
        if (isClear(declared)) return;
        Charset own = Charset.forName(declared);
        Charset other = labelled == null ? null : charsetNamed(labelled);
        String otherReading = other == null ? null : decoded(whole, other);
        if (other != null && otherReading != null && !otherReading.equals(new String(whole, own))) {
            throw inDoubt(declared, "its Content-Type says " + other.name());
        }
        if (otherReading == null && fitsUtf8 && !isAscii) throw inDoubt(declared, "its bytes read as UTF-8");
    }

    /// Whether a document that was read in this encoding is in no doubt, whatever its bytes are.
    static boolean isClear(String declared) {
        Charset own = charsetNamed(declared);
        return own == null || own.equals(UTF_8) || own.name().matches("UTF-(16|32).*");
    }

    private static RuntimeException inDoubt(String declared, String sign) {
        return Pacs008.malformed(
                null,
                "the document declares the encoding " + declared + ", but " + sign
                        + "; correct that and send it again under the same identifiers, since an earlier copy may have paid");
    }

    /// Null if the bytes are not in this encoding.
    private static @Nullable String decoded(byte[] bytes, Charset charset) {
        try {
            return charset.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (CharacterCodingException _) {
            return null;
        }
    }

    private static @Nullable Charset charsetNamed(String name) {
        return Charset.forName(name, null);
    }
}
