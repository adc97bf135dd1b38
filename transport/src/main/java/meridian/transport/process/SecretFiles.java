package meridian.transport.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/// Files that only their owner may read: private keys and tokens.
public final class SecretFiles {
    private static final Set<PosixFilePermission> OWNER_ALL = PosixFilePermissions.fromString("rwx------");
    private static final long MAX_BYTES = 64 * 1024;

    private SecretFiles() {}

    /// Writes a new secret durably. It never replaces one: a lost key cannot be made again.
    public static void create(Path file, String secret) {
        try {
            DurableFiles.write(file, (secret + "\n").getBytes(UTF_8), ownerOnly());
        } catch (IOException e) {
            throw new StartupException("bad_secret_file", "cannot create " + file + ": " + e);
        }
    }

    /// Reads a secret, without the white space around it. Refuses a file that other users can reach.
    public static String read(Path file) {
        try {
            if (!OWNER_ALL.containsAll(Files.getPosixFilePermissions(file))) {
                throw new StartupException("exposed_secret", "other users can reach " + file + "; chmod it to 600");
            }
            if (Files.size(file) > MAX_BYTES) throw new StartupException("bad_secret_file", file + " is too large");
            return Files.readString(file).strip();
        } catch (IOException e) {
            throw new StartupException("bad_secret_file", "cannot read " + file + ": " + e);
        }
    }

    /// Creates `folder` and its missing parents, durably and for their owner alone.
    public static void createFolder(Path folder) throws IOException {
        DurableFiles.createFolder(folder, permissions("rwx------"));
    }

    /// The permissions with which to create a file.
    public static FileAttribute<Set<PosixFilePermission>> ownerOnly() {
        return permissions("rw-------");
    }

    private static FileAttribute<Set<PosixFilePermission>> permissions(String mode) {
        return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode));
    }
}
