package meridian.transport.process;

import java.nio.file.Path;
import java.security.SecureRandom;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;

/// One private key in a file that only its owner can read: a line of `meridian-key/1` and the seed in hexadecimal.
/// Further lines are for secrets that must travel with the key.
public final class KeyFile {
    private static final String PREFIX = "meridian-key/1 ";

    private KeyFile() {}

    /// Makes a new key. The file must not exist.
    public static Signer create(Path file) {
        var seed = new byte[SignatureScheme.SEED_BYTES];
        new SecureRandom().nextBytes(seed);
        return write(file, seed);
    }

    /// Stores a key that was drawn elsewhere. The file must not exist.
    public static Signer write(Path file, byte[] seed) {
        SecretFiles.create(file, PREFIX + new Bytes(seed));
        return Ed25519.SCHEME.signer(seed);
    }

    public static Signer read(Path file) {
        String line = SecretFiles.read(file).lines().findFirst().orElse("");
        try {
            MalformedException.require(line.startsWith(PREFIX), "it does not begin with " + PREFIX.strip());
            String seed = line.substring(PREFIX.length());
            return Ed25519.SCHEME.signer(
                    Bytes.fromHex(seed, SignatureScheme.SEED_BYTES).array());
        } catch (MalformedException e) {
            throw new StartupException("bad_key_file", file + ": " + e.getMessage());
        }
    }
}
