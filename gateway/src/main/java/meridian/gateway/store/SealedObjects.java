package meridian.gateway.store;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import meridian.gateway.iso.SaltKeys;
import meridian.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;

/// Encrypts single objects of the backup store. Each name has a key of its own, so it must always have the same
/// content.
public final class SealedObjects {
    static final int TAG_BYTES = 16;

    private SealedObjects() {}

    public static byte[] seal(SaltKeys keys, String name, byte[] content) {
        try {
            return cipherOf(Cipher.ENCRYPT_MODE, keys.keysOfCopy(name).getFirst())
                    .doFinal(content);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK has AES-GCM", e);
        }
    }

    /// Null if no secret here has sealed it.
    public static byte @Nullable [] open(SaltKeys keys, String name, byte[] sealed) {
        if (sealed.length < TAG_BYTES) return null;
        for (Hash key : keys.keysOfCopy(name)) {
            try {
                return cipherOf(Cipher.DECRYPT_MODE, key).doFinal(sealed);
            } catch (AEADBadTagException _) {
                // It may be the next secret's.
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("the JDK has AES-GCM", e);
            }
        }
        return null;
    }

    private static Cipher cipherOf(int mode, Hash key) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        var nonce = new GCMParameterSpec(TAG_BYTES * Byte.SIZE, new byte[12]);
        cipher.init(mode, new SecretKeySpec(key.encoded(), "AES"), nonce);
        return cipher;
    }
}
