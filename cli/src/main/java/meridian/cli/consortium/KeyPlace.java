package meridian.cli.consortium;

import java.nio.file.Path;
import java.util.UUID;
import meridian.cli.CommandFailure;
import meridian.protocol.crypto.Signer;
import meridian.transport.device.DeviceKey;
import meridian.transport.device.DeviceUri;
import meridian.transport.process.KeyFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// Where a rotation makes its new key. Unless told otherwise that is where the old one is, so that no key leaves a
/// device by oversight.
final class KeyPlace {
    @Option(
            names = "--device",
            paramLabel = "URI",
            description =
                    "Keep the new key in this PKCS#11 token, or with 'none' in its file. Default: as the old key.")
    private @Nullable String named;

    private @Nullable DeviceUri device() {
        return named == null || named.equals("none") ? null : DeviceUri.parse(named);
    }

    /// Writes the key that is to follow `old` to a new file.
    Signer create(Path file, @Nullable Signer old) {
        DeviceUri uri =
                named == null && old instanceof DeviceKey held ? held.uri().withObject("") : device();
        if (uri == null) return KeyFile.create(file);
        if (old instanceof DeviceKey held && held.uri().equals(uri))
            throw new CommandFailure("--device names the key that is to be replaced");
        String kind = file.getFileName().toString().replace(".key.next", "");
        return KeyFile.createIn(uri, "meridian-" + kind + "-" + UUID.randomUUID(), file);
    }

    /// The ledger may have heard of the key that an interrupted rotation left, so that one must be finished first.
    void requireHere(Signer left, Path file) {
        DeviceUri device = device();
        DeviceUri found = left instanceof DeviceKey held ? held.uri() : null;
        boolean isHere = found == null
                ? device == null
                : found.equals(device) || found.withObject("").equals(device);
        if (named != null && !isHere)
            throw new CommandFailure(file + " holds the key of an unfinished rotation; finish that without --device");
    }
}
