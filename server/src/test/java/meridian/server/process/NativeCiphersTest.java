package meridian.server.process;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import meridian.protocol.crypto.NativeCrypto;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class NativeCiphersTest {
    private static final String GCM = "AES/GCM/NoPadding";

    @BeforeAll
    static void install() {
        NativeCiphers.install();
    }

    /// Letters between banks use this cipher too, and the other end may have the JDK's.
    @Test
    void itOpensWhatTheJdkSealedAlsoAfterAForgeryAndTwice() throws GeneralSecurityException {
        Cipher lent = Cipher.getInstance(GCM);
        byte[] plain = {1, 2, 3};
        byte[] sealed = run(Cipher.getInstance(GCM, "SunJCE"), Cipher.ENCRYPT_MODE, plain);

        assertThrows(AEADBadTagException.class, () -> run(lent, Cipher.DECRYPT_MODE, new byte[sealed.length]));
        assertThrows(AEADBadTagException.class, () -> run(lent, Cipher.DECRYPT_MODE, new byte[16]));
        assertArrayEquals(plain, run(lent, Cipher.DECRYPT_MODE, sealed));
        assertArrayEquals(plain, run(lent, Cipher.DECRYPT_MODE, sealed));
        assertArrayEquals(sealed, run(Cipher.getInstance(GCM), Cipher.ENCRYPT_MODE, plain));
        assertSame(NativeCrypto.provider(), lent.getProvider());
    }

    @Test
    void hashingStaysWithTheJdk() throws GeneralSecurityException {
        assertEquals("SUN", MessageDigest.getInstance("SHA-256").getProvider().getName());
    }

    private static byte[] run(Cipher cipher, int mode, byte[] input) throws GeneralSecurityException {
        cipher.init(mode, new SecretKeySpec(new byte[32], "AES"), new GCMParameterSpec(128, new byte[12]));
        return cipher.doFinal(input);
    }
}
