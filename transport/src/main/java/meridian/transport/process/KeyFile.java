package meridian.transport.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.transport.device.DeviceKey;
import meridian.transport.device.DeviceUri;

/// One private key in a file that only its owner can read: a line of `meridian-key/1` and the seed in hexadecimal.
/// Or the name of one in a device: `meridian-pkcs11/1`, the public key and a [DeviceUri].
/// Further lines are for secrets that must travel with the key.
public final class KeyFile {
    private static final String PREFIX = "meridian-key/1 ";
    private static final String DEVICE_PREFIX = "meridian-pkcs11/1 ";
    private static final int MOST_INHERITED = 64;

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

    /// Names the key at `uri`, which the device makes if the URI has no `object`. The file must not exist.
    public static Signer createIn(DeviceUri uri, String newLabel, Path file) {
        DeviceKey key = DeviceKey.obtain(uri, () -> SecretFiles.read(uri.pinFile()), newLabel);
        DeviceKey.tryOut(key);
        SecretFiles.create(file, DEVICE_PREFIX + key.key() + " " + key.uri());
        return key;
    }

    /// Calls no device.
    public static Signer read(Path file) {
        return parse(SecretFiles.read(file).lines().findFirst().orElse(""), file);
    }

    public static boolean namesDevice(Path file) {
        return SecretFiles.read(file).startsWith(DEVICE_PREFIX);
    }

    /// The key, and then those of its further lines: see [#inherit].
    public static List<Signer> readAll(Path file) {
        var earlier = keyLines(file).skip(1).map(line -> parse(line, file));
        return Stream.concat(Stream.of(read(file)), earlier).toList();
    }

    /// Adds the newest keys of the file that this one will replace, as further lines. It can be run again.
    public static void inherit(Path file, Path replaced) throws IOException {
        rewrite(file, Stream.concat(keyLines(file), keyLines(replaced)));
    }

    /// Makes one of its further keys the file's key, and keeps the others.
    public static void goBackTo(PublicKey key, Path file) throws IOException {
        var wanted = keyLines(file).filter(line -> parse(line, file).key().equals(key));
        rewrite(file, Stream.concat(wanted, keyLines(file)));
    }

    private static void rewrite(Path file, Stream<String> keyLines) throws IOException {
        String lines = keyLines.distinct().limit(1 + MOST_INHERITED).collect(Collectors.joining("\n", "", "\n"));
        SecretFiles.replace(file, lines.getBytes(UTF_8));
    }

    private static Stream<String> keyLines(Path file) {
        return SecretFiles.read(file).lines().filter(line -> line.startsWith(PREFIX) || line.startsWith(DEVICE_PREFIX));
    }

    private static Signer inDevice(String name) {
        String[] words = name.strip().split("\\s+", 2);
        MalformedException.require(words.length == 2, "a public key and a URI follow " + DEVICE_PREFIX.strip());
        DeviceUri uri = DeviceUri.parse(words[1]);
        return DeviceKey.named(PublicKey.fromHex(words[0]), uri, () -> SecretFiles.read(uri.pinFile()));
    }

    private static Signer parse(String line, Path file) {
        try {
            if (line.startsWith(DEVICE_PREFIX)) return inDevice(line.substring(DEVICE_PREFIX.length()));
            MalformedException.require(
                    line.startsWith(PREFIX), "it does not begin with " + PREFIX + "or " + DEVICE_PREFIX.strip());
            String seed = line.substring(PREFIX.length());
            return Ed25519.SCHEME.signer(
                    Bytes.fromHex(seed, SignatureScheme.SEED_BYTES).array());
        } catch (MalformedException e) {
            throw new StartupException("bad_key_file", file + ": " + e.getMessage());
        }
    }
}
