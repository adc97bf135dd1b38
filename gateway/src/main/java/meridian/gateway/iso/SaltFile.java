package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.MalformedException;
import meridian.transport.process.KeyFile;
import meridian.transport.process.SecretFiles;
import meridian.transport.process.StartupException;

/// Keeps a bank's [SaltKeys] beside its payment key, a line for each. Where there is no such file, the secret is
/// derived from the payment key, so gateways that share that key agree with no further step. The file is what lets the
/// secret outlive the key. A key that replaces another has the same lines in its own file, for a gateway that gets
/// nothing else. Nothing is derived from the name of a key in a device, which is no secret.
public final class SaltFile {
    private static final System.Logger LOG = System.getLogger(SaltFile.class.getName());
    private static final String PREFIX = "meridian-salt/1 ";

    private SaltFile() {}

    /// Makes the file if it is missing and the folder can be written.
    ///
    /// @throws StartupException if the file is damaged
    public static SaltKeys open(String bank, Path paymentKey) {
        Path file = beside(bank, paymentKey);
        try {
            keep(bank, paymentKey);
        } catch (StartupException e) {
            LOG.log(Level.INFO, "cannot write " + file + "; 'bank rotate-key payment' will, when it is needed");
        }
        return new SaltKeys(secretsOf(bank, paymentKey), secret -> add(file, secret));
    }

    /// Until the payment key is replaced, the ledger has the secret too.
    private static void add(Path file, Hash secret) {
        try {
            var secrets = new LinkedHashSet<>(secretsIn(file, 0));
            secrets.add(secret);
            SecretFiles.replace(file, (linesOf(List.copyOf(secrets)) + "\n").getBytes(UTF_8));
        } catch (IOException | StartupException e) {
            LOG.log(
                    Level.WARNING,
                    "cannot add the bank's secret to " + file + "; copy that file from another gateway: " + e);
        }
    }

    /// Makes the file if it is missing. Call it before the payment key is replaced.
    public static void keep(String bank, Path paymentKey) {
        Path file = beside(bank, paymentKey);
        if (isKept(file)) return;
        var _ = file.toFile().delete();
        SecretFiles.create(file, linesOf(secretsOf(bank, paymentKey)));
        try {
            SecretFiles.shareLike(paymentKey, file);
        } catch (IOException e) {
            throw new StartupException("bad_secret_file", "cannot give " + file + " its key's readers: " + e);
        }
    }

    /// Puts the secrets into the key's own file. Call it once the payment key has been replaced.
    public static void attach(String bank, Path paymentKey) throws IOException {
        String text = keyLine(paymentKey) + "\n" + linesOf(secretsOf(bank, paymentKey)) + "\n";
        SecretFiles.replace(paymentKey, text.getBytes(UTF_8));
    }

    private static List<Hash> secretsOf(String bank, Path paymentKey) {
        Path file = beside(bank, paymentKey);
        var secrets = new LinkedHashSet<Hash>();
        if (isKept(file)) {
            secrets.addAll(secretsIn(file, 0));
            if (secrets.isEmpty()) throw new StartupException("bad_key_file", file + ": it has no secret");
        }
        secrets.addAll(secretsIn(paymentKey, 1));
        // Another gateway may have been given this key alone, and seal with that.
        if (!KeyFile.namesDevice(paymentKey)) secrets.add(derivedFrom(paymentKey));
        if (secrets.isEmpty()) {
            throw new StartupException(
                    "bad_key_file",
                    paymentKey + " names a key in a device, so the bank's " + file.getFileName()
                            + " must be beside it");
        }
        return List.copyOf(secrets);
    }

    private static List<Hash> secretsIn(Path file, int skippedLines) {
        try {
            return SecretFiles.read(file)
                    .lines()
                    .skip(skippedLines)
                    .filter(line -> !line.isBlank())
                    .map(SaltFile::secretIn)
                    .toList();
        } catch (MalformedException e) {
            throw new StartupException("bad_key_file", file + ": " + e.getMessage());
        }
    }

    private static String linesOf(List<Hash> secrets) {
        return secrets.stream().map(secret -> PREFIX + secret).collect(joining("\n"));
    }

    private static String keyLine(Path paymentKey) {
        return SecretFiles.read(paymentKey).lines().findFirst().orElse("");
    }

    /// A crash can leave it empty.
    private static boolean isKept(Path file) {
        return file.toFile().length() > 0;
    }

    private static Path beside(String bank, Path paymentKey) {
        return paymentKey.resolveSibling(bank + ".salt");
    }

    private static Hash derivedFrom(Path paymentKey) {
        return Sha256.of("pacs.008-secret/1", out -> out.text(keyLine(paymentKey)));
    }

    private static Hash secretIn(String line) {
        MalformedException.require(line.startsWith(PREFIX), "a line does not begin with " + PREFIX.strip());
        return Hash.fromHex(line.substring(PREFIX.length()).strip());
    }
}
