package meridian.client.post;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.spec.NamedParameterSpec;
import java.security.spec.XECPrivateKeySpec;
import java.security.spec.XECPublicKeySpec;
import java.util.random.RandomGenerator;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.KeyAgreement;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The secret behind a gateway's [Card], which is never stored. It numbers the frames of all its lines in one count, so
/// a line that is opened again with the same card repeats no nonce.
final class OwnKey {
    static final int BYTES = 32;

    private static final BigInteger BASE_POINT = BigInteger.valueOf(9);
    private static final String CIPHER = "AES/GCM/NoPadding";
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;

    private final byte[] secret = new byte[BYTES];
    private final Hash ledger;
    private final Card card;
    /// All lines write and open their frames here, one at a time. It grows to the largest frame.
    private final Writer outgoing = new Writer();

    /// All lines share these too. Setting up a key costs less than fetching a line's own cipher from memory.
    private final Cipher sealing;

    private final Cipher opening;
    private byte[] incoming = new byte[0];
    private long frames;

    OwnKey(int bank, SigningDomain domain, Signer signer, RandomGenerator random) {
        random.nextBytes(secret);
        ledger = domain.ledger();
        try {
            sealing = Cipher.getInstance(CIPHER);
            opening = Cipher.getInstance(CIPHER);
            var claim = new Card.Claim(bank, new Bytes(times(BASE_POINT)));
            card = new Card(claim, signer.key(), domain.sign(signer, claim));
        } catch (GeneralSecurityException e) {
            throw missing(e);
        }
    }

    Card card() {
        return card;
    }

    /// Null if the other key is one of the few that would give a known secret.
    @Nullable
    Keys with(Card other) {
        byte[] little = other.claim().lineKey().array();
        var big = new byte[BYTES];
        for (int i = 0; i < BYTES; i++) big[i] = little[BYTES - 1 - i];
        try {
            byte[] shared = times(new BigInteger(1, big).clearBit(8 * BYTES - 1));
            return new Keys(derive(shared, card, other), derive(shared, other, card));
        } catch (InvalidKeyException _) {
            return null;
        } catch (GeneralSecurityException e) {
            throw missing(e);
        }
    }

    private byte[] times(BigInteger point) throws GeneralSecurityException {
        KeyFactory factory = KeyFactory.getInstance("X25519");
        KeyAgreement agreement = KeyAgreement.getInstance("X25519");
        agreement.init(factory.generatePrivate(new XECPrivateKeySpec(NamedParameterSpec.X25519, secret)));
        agreement.doPhase(factory.generatePublic(new XECPublicKeySpec(NamedParameterSpec.X25519, point)), true);
        return agreement.generateSecret();
    }

    private SecretKey derive(byte[] shared, Card from, Card to) throws GeneralSecurityException {
        byte[] context = new Writer()
                .text("post-line/1")
                .put(ledger)
                .put(from.claim())
                .put(to.claim())
                .toBytes();
        return KDF.getInstance("HKDF-SHA256")
                .deriveKey("AES", HKDFParameterSpec.ofExtract().addIKM(shared).thenExpand(context, BYTES));
    }

    private static GCMParameterSpec nonce(long number) {
        return new GCMParameterSpec(
                TAG_BITS, ByteBuffer.allocate(NONCE_BYTES).putLong(number).array());
    }

    private static IllegalStateException missing(GeneralSecurityException cause) {
        return new IllegalStateException("the JDK has X25519, HKDF and AES-GCM", cause);
    }

    /// One for each direction of a line.
    final class Keys {
        private final SecretKey outward;
        private final SecretKey inward;

        private Keys(SecretKey outward, SecretKey inward) {
            this.outward = outward;
            this.inward = inward;
        }

        Parcel.Frame seal(Writable content) {
            long number = ++frames;
            ByteBuffer plain = outgoing.clear().put(content).view();
            try {
                sealing.init(Cipher.ENCRYPT_MODE, outward, nonce(number));
                return new Parcel.Frame(
                        number, new Bytes(sealing.doFinal(plain.array(), plain.arrayOffset(), plain.limit())));
            } catch (GeneralSecurityException e) {
                throw missing(e);
            }
        }

        /// Null unless the other end sealed it. The next frame of any line spoils it.
        @Nullable
        Reader open(Parcel.Frame frame) {
            byte[] sealed = frame.sealed().array();
            if (sealed.length < TAG_BITS / Byte.SIZE) return null;
            if (incoming.length < sealed.length) incoming = new byte[sealed.length];
            try {
                opening.init(Cipher.DECRYPT_MODE, inward, nonce(frame.number()));
                return new Reader(ByteBuffer.wrap(incoming, 0, opening.doFinal(sealed, 0, sealed.length, incoming)));
            } catch (AEADBadTagException _) {
                return null;
            } catch (GeneralSecurityException e) {
                throw missing(e);
            }
        }
    }
}
