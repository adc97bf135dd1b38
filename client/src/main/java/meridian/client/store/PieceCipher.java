package meridian.client.store;

import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.ShortBufferException;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import org.jspecify.annotations.Nullable;

/// Names and encrypts the pieces of a backup. A piece's name is a keyed hash of its content, and gives it an AES key of
/// its own. So the name also proves the content, no key encrypts two texts, and a piece is stored only once.
///
/// @param secret null for pieces in clear, which are named by their hash
record PieceCipher(@Nullable Hash secret) {
    static final PieceCipher NONE = new PieceCipher(null);

    private static final int STEP_BYTES = 8 << 10;

    /// Turns a piece's bytes, in their order, from one form into the other.
    @FunctionalInterface
    interface Stream {
        void turn(byte[] bytes, int offset, int length);
    }

    /// Tells which secret it has, and nothing of that.
    long id() {
        return secret == null ? 0 : Sha256.of("backup-secret/1", secret).a();
    }

    Hash nameOf(Hash content) {
        Hash key = secret;
        return key == null
                ? content
                : Sha256.of("backup-piece/1", out -> out.put(key).put(content));
    }

    Stream streamOf(Hash name) {
        Hash own = secret;
        if (own == null) return (_, _, _) -> {};
        try {
            Hash key = Sha256.of("backup-piece-key/1", out -> out.put(own).put(name));
            Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(
                    Cipher.ENCRYPT_MODE, new SecretKeySpec(key.encoded(), "AES"), new IvParameterSpec(new byte[16]));
            // A cipher that is to write over its input makes a new copy of all that input.
            var step = new byte[STEP_BYTES];
            return (bytes, offset, length) -> {
                try {
                    for (int at = offset; at < offset + length; at += STEP_BYTES) {
                        int count = Math.min(STEP_BYTES, offset + length - at);
                        System.arraycopy(bytes, at, step, 0, count);
                        cipher.update(step, 0, count, bytes, at);
                    }
                } catch (ShortBufferException e) {
                    throw new IllegalStateException("a counter's cipher keeps the length", e);
                }
            };
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK has AES", e);
        }
    }

    InputStream encrypting(Hash name, InputStream content) {
        if (secret == null) return content;
        Stream stream = streamOf(name);
        return new InputStream() {
            @Override
            public int read() throws IOException {
                var one = new byte[1];
                return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
            }

            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                int count = content.read(bytes, offset, length);
                if (count > 0) stream.turn(bytes, offset, count);
                return count;
            }

            @Override
            public void close() throws IOException {
                content.close();
            }
        };
    }

    @Override
    public String toString() {
        return "cipher " + id();
    }
}
