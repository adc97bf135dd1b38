package meridian.node;

import static java.lang.System.Logger.Level.WARNING;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.crypto.PublicKey;
import meridian.replica.archive.FormerKeys;
import meridian.transport.process.DurableFiles;

/// Empty files beside the identity key, each named after a former one. So they outlast a restore of the data folder.
public record FormerKeyFiles(Path identityKey) implements FormerKeys {
    private static final System.Logger LOG = System.getLogger(FormerKeyFiles.class.getName());

    public void add(PublicKey key) throws IOException {
        DurableFiles.replace(fileOf(key), new byte[0]);
    }

    @Override
    public List<PublicKey> list() {
        try (Stream<Path> files = Files.list(identityKey.toAbsolutePath().resolveSibling("."))) {
            return files.map(file -> String.valueOf(file.getFileName()))
                    .filter(name -> name.startsWith(prefix()))
                    .map(name -> name.substring(prefix().length()))
                    .filter(key -> key.matches("[0-9a-f]{64}"))
                    .map(PublicKey::fromHex)
                    .toList();
        } catch (IOException | UncheckedIOException e) {
            LOG.log(WARNING, "cannot look for former keys beside " + identityKey + ": " + e);
            return List.of();
        }
    }

    @Override
    public void forget(PublicKey key) {
        try {
            DurableFiles.delete(fileOf(key));
        } catch (IOException e) {
            LOG.log(WARNING, "delete " + fileOf(key) + ", which is no longer needed: " + e);
        }
    }

    private Path fileOf(PublicKey key) {
        return identityKey.resolveSibling(prefix() + key);
    }

    private String prefix() {
        return identityKey.getFileName() + ".former-";
    }
}
