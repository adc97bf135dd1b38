package meridian.protocol.crypto;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import meridian.protocol.wire.Writer;
import org.junit.jupiter.api.Test;

class Ed25519Test {
    private static final HexFormat HEX = HexFormat.of();
    private static final BigInteger ORDER =
            BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
    private static final byte[] IDENTITY = Arrays.copyOf(new byte[] {1}, 32);
    private static final byte[] SEED = HEX.parseHex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60");
    private static final byte[] MESSAGE = {};

    private final Signer signer = Ed25519.SCHEME.signer(SEED);

    @Test
    void signsAsRfc8032Says() {
        assertEquals(
                "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
                signer.key().toString());
        Signature signature = signer.sign(MESSAGE);
        assertTrue(signature.toString().startsWith("e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"));
        assertTrue(Ed25519.SCHEME.verify(signer.key(), MESSAGE, signature));
        assertFalse(Ed25519.SCHEME.verify(signer.key(), new byte[1], signature));
    }

    /// A liar must not be able to turn a check into a failure of the process.
    @Test
    void anyBytesAreSimplyAnInvalidSignature() {
        var random = new SplittableRandom(1);
        for (int i = 0; i < 1000; i++) {
            var bytes = new byte[Signature.BYTES];
            random.nextBytes(bytes);
            if (i % 2 == 0) bytes[63] = (byte) (bytes[63] & 0x0f);
            if (i < 256) Arrays.fill(bytes, 0, i % 3 == 0 ? 64 : 32, (byte) i);
            assertFalse(Ed25519.SCHEME.verify(signer.key(), MESSAGE, Signature.of(bytes)));
        }
    }

    @Test
    void aCheckThatTheLibraryCannotMakeIsNeverCalledAnInvalidSignature() {
        var tooLong = new byte[SignatureScheme.MAX_MESSAGE_BYTES + 1];
        Signature signature = signer.sign(MESSAGE);

        assertThrows(CryptoFailure.class, () -> Ed25519.SCHEME.verify(signer.key(), tooLong, signature));
        assertTrue(Ed25519.SCHEME.verify(signer.key(), MESSAGE, signature));
    }

    @Test
    void aValueOfAnySizeIsSignedDownToItsLastByte() {
        var domain = new SigningDomain(Hash.ZERO, Ed25519.SCHEME);
        int largestWhole = SignatureScheme.MAX_MESSAGE_BYTES - domain.message(new Blob(0, 0)).length;
        assertEquals(SignatureScheme.MAX_MESSAGE_BYTES, domain.message(new Blob(largestWhole, 0)).length);

        for (int size : new int[] {largestWhole, largestWhole + 1, 8 << 20}) {
            Signature signature = domain.sign(signer, new Blob(size, 0));
            assertTrue(domain.verify(signer.key(), new Blob(size, 0), signature));
            assertFalse(domain.verify(signer.key(), new Blob(size, 1), signature));
        }
    }

    private record Blob(int zeros, int lastByte) implements Signable {
        @Override
        public String purpose() {
            return "blob/1";
        }

        @Override
        public void write(Writer out) {
            out.raw(new byte[zeros]).u8(lastByte);
        }
    }

    @Test
    void aKeyOfSmallOrderSignsNothing() {
        var key = PublicKey.of(IDENTITY);
        assertFalse(Ed25519.SCHEME.isValidKey(key));
        assertFalse(Ed25519.SCHEME.verify(key, MESSAGE, signature(IDENTITY, BigInteger.ZERO)));
    }

    @Test
    void anUnreducedScalarIsRejected() {
        byte[] good = signer.sign(MESSAGE).bytes().array();
        BigInteger scalar = littleEndian(Arrays.copyOfRange(good, 32, 64));
        assertTrue(Ed25519.SCHEME.verify(signer.key(), MESSAGE, signature(Arrays.copyOf(good, 32), scalar)));
        assertFalse(
                Ed25519.SCHEME.verify(signer.key(), MESSAGE, signature(Arrays.copyOf(good, 32), scalar.add(ORDER))));
    }

    /// The key's owner can satisfy the equation with R as the identity, and libraries disagree on whether that counts.
    @Test
    void theIdentityAsRIsRejected() throws NoSuchAlgorithmException {
        var sha512 = MessageDigest.getInstance("SHA-512");
        byte[] secret = Arrays.copyOf(sha512.digest(SEED), 32);
        secret[0] &= (byte) 248;
        secret[31] = (byte) ((secret[31] & 127) | 64);
        byte[] challenge = sha512.digest(
                new Writer().raw(IDENTITY).put(signer.key()).raw(MESSAGE).toBytes());
        BigInteger scalar =
                littleEndian(challenge).multiply(littleEndian(secret)).mod(ORDER);
        assertFalse(Ed25519.SCHEME.verify(signer.key(), MESSAGE, signature(IDENTITY, scalar)));
    }

    private static Signature signature(byte[] r, BigInteger scalar) {
        byte[] bytes = Arrays.copyOf(r, 64);
        for (int i = 0; i < 32; i++) bytes[32 + i] = scalar.shiftRight(8 * i).byteValue();
        return Signature.of(bytes);
    }

    private static BigInteger littleEndian(byte[] bytes) {
        var value = BigInteger.ZERO;
        for (int i = bytes.length - 1; i >= 0; i--) value = value.shiftLeft(8).add(BigInteger.valueOf(bytes[i] & 0xff));
        return value;
    }
}
