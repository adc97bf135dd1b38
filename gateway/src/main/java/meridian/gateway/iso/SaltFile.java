package meridian.gateway.iso;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.MalformedException;
import meridian.transport.process.SecretFiles;
import meridian.transport.process.StartupException;

/// Keeps a bank's [SaltKeys] beside its payment key, a line for each. Where there is no such file, the secret is
/// derived from the payment key, so gateways that share that key agree with no further step. The file is what lets the
/// secret outlive the key.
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
        if (!isKept(file)) return new SaltKeys(List.of(derivedFrom(paymentKey)));
        try {
            List<Hash> secrets = SecretFiles.read(file)
                    .lines()
                    .filter(line -> !line.isBlank())
                    .map(SaltFile::secretIn)
                    .toList();
            MalformedException.require(!secrets.isEmpty(), "it has no secret");
            return new SaltKeys(secrets);
        } catch (MalformedException e) {
            throw new StartupException("bad_key_file", file + ": " + e.getMessage());
        }
    }

    /// Makes the file if it is missing. Call it before the payment key is replaced.
    public static void keep(String bank, Path paymentKey) {
        Path file = beside(bank, paymentKey);
        if (isKept(file)) return;
        var _ = file.toFile().delete();
        SecretFiles.create(file, PREFIX + derivedFrom(paymentKey));
    }

    /// A crash can leave it empty.
    private static boolean isKept(Path file) {
        return file.toFile().length() > 0;
    }

    private static Path beside(String bank, Path paymentKey) {
        return paymentKey.resolveSibling(bank + ".salt");
    }

    private static Hash derivedFrom(Path paymentKey) {
        return Sha256.of("pacs.008-secret/1", out -> out.text(SecretFiles.read(paymentKey)));
    }

    private static Hash secretIn(String line) {
        MalformedException.require(line.startsWith(PREFIX), "a line does not begin with " + PREFIX.strip());
        return Hash.fromHex(line.substring(PREFIX.length()).strip());
    }
}
