package meridian.protocol.crypto;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import meridian.protocol.wire.Writer;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;

/// Native Ed25519 under the one validity rule. Libraries disagree on edge cases, and a disagreement would split the
/// replicas, so a signature is valid only if the key is a canonical point of prime order, R is not the identity, and
/// the equation holds without the cofactor.
public final class Ed25519 implements SignatureScheme {
    public static final Ed25519 SCHEME = new Ed25519();

    private static final byte[] X509_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");
    private static final byte[] PKCS8_PREFIX = HexFormat.of().parseHex("302e020100300506032b657004220420");
    private static final byte[] IDENTITY = Arrays.copyOf(new byte[] {1}, PublicKey.BYTES);
    private static final int MAX_CACHED_KEYS = 8192;
    private static final ThreadLocal<java.security.Signature> ENGINE = ThreadLocal.withInitial(Ed25519::newEngine);

    private final Map<PublicKey, Optional<java.security.PublicKey>> validated = new ConcurrentHashMap<>();

    private Ed25519() {}

    @Override
    public Signer signer(byte[] seed) {
        var key = PublicKey.of(
                new Ed25519PrivateKeyParameters(seed).generatePublicKey().getEncoded());
        try {
            return new NativeSigner(key, keys().generatePrivate(new PKCS8EncodedKeySpec(behind(PKCS8_PREFIX, seed))));
        } catch (GeneralSecurityException e) {
            throw new CryptoFailure("cannot load an Ed25519 private key", e);
        }
    }

    @Override
    public boolean isValidKey(PublicKey key) {
        return nativeKey(key).isPresent();
    }

    @Override
    public boolean verify(PublicKey key, byte[] message, Signature signature) {
        byte[] bytes = signature.bytes().array();
        var nativeKey = nativeKey(key);
        if (nativeKey.isEmpty() || Arrays.equals(bytes, 0, IDENTITY.length, IDENTITY, 0, IDENTITY.length)) return false;
        var engine = ENGINE.get();
        try {
            engine.initVerify(nativeKey.get());
            engine.update(message);
            return engine.verify(bytes);
        } catch (GeneralSecurityException | RuntimeException e) {
            ENGINE.remove();
            throw new CryptoFailure("cannot check a signature", e);
        }
    }

    private Optional<java.security.PublicKey> nativeKey(PublicKey key) {
        var known = validated.get(key);
        if (known != null) return known;
        if (validated.size() >= MAX_CACHED_KEYS) validated.clear();
        return validated.computeIfAbsent(key, Ed25519::validate);
    }

    private static Optional<java.security.PublicKey> validate(PublicKey key) {
        byte[] point = key.bytes().array();
        if (!org.bouncycastle.math.ec.rfc8032.Ed25519.validatePublicKeyFull(point, 0)) return Optional.empty();
        try {
            return Optional.of(keys().generatePublic(new X509EncodedKeySpec(behind(X509_PREFIX, point))));
        } catch (GeneralSecurityException e) {
            throw new CryptoFailure("cannot load a valid Ed25519 public key", e);
        }
    }

    private static byte[] behind(byte[] prefix, byte[] key) {
        return new Writer().raw(prefix).raw(key).toBytes();
    }

    private static KeyFactory keys() throws GeneralSecurityException {
        Provider provider = NativeCrypto.provider();
        // It has no such factory if the host program loaded it first. It then converts the JDK's keys at each use.
        return provider.getService("KeyFactory", "Ed25519") != null
                ? KeyFactory.getInstance("Ed25519", provider)
                : KeyFactory.getInstance("Ed25519");
    }

    private static java.security.Signature newEngine() {
        try {
            return java.security.Signature.getInstance("Ed25519", NativeCrypto.provider());
        } catch (GeneralSecurityException e) {
            throw new CryptoFailure("native Ed25519 is not available on this platform", e);
        }
    }

    private record NativeSigner(PublicKey key, PrivateKey secret) implements Signer {
        @Override
        public Signature sign(byte[] message) {
            var engine = ENGINE.get();
            try {
                engine.initSign(secret);
                engine.update(message);
                return Signature.of(engine.sign());
            } catch (GeneralSecurityException e) {
                throw new CryptoFailure("cannot sign", e);
            }
        }

        @Override
        public String toString() {
            return "signer of " + key;
        }
    }
}
