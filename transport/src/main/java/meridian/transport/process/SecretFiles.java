package meridian.transport.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/// Files that no other user may read: private keys and tokens.
public final class SecretFiles {
    private static final Set<PosixFilePermission> OWNER_ALL = PosixFilePermissions.fromString("rwx------");
    private static final Set<PosixFilePermission> GROUP_MAY_READ = PosixFilePermissions.fromString("rwxr-----");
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

    /// Replaces a secret in one step, by one that the same users can read. A symbolic link stays.
    public static void replace(Path file, byte[] secret) throws IOException {
        Path target = DurableFiles.targetOf(file);
        Path draft = DurableFiles.draftOf(target);
        DurableFiles.delete(draft);
        DurableFiles.write(draft, secret, ownerOnly());
        shareLike(target, draft);
        DurableFiles.move(draft, target);
    }

    /// Lets those read a new secret who may read `model`, since an operator who replaces a key need not be the user
    /// whose process reads it. An exposed model passes on its owner alone, and a missing one nothing.
    public static void shareLike(Path model, Path secret) throws IOException {
        if (!Files.exists(model)) return;
        Set<PosixFilePermission> mode = Files.getPosixFilePermissions(model);
        if (mode.contains(PosixFilePermission.GROUP_READ) && isMountedForThisProcess(model, mode)) {
            Files.setAttribute(secret, "unix:gid", Files.getAttribute(model, "unix:gid"));
            Files.setPosixFilePermissions(secret, PosixFilePermissions.fromString("r--r-----"));
        }
        if (OwnGroups.ofThisProcess().isRoot())
            Files.setAttribute(secret, "unix:uid", Files.getAttribute(model, "unix:uid"));
        DurableFiles.sync(secret);
    }

    /// Reads a secret, without the white space around it. Refuses a file that other users can reach.
    public static String read(Path file) {
        try {
            Set<PosixFilePermission> mode = Files.getPosixFilePermissions(file);
            if (!OWNER_ALL.containsAll(mode) && !isMountedForThisProcess(file, mode)) {
                throw new StartupException(
                        "exposed_secret",
                        "other users can reach " + file
                                + "; chmod it to 600, or to 440 if its group has no other user");
            }
            if (Files.size(file) > MAX_BYTES) throw new StartupException("bad_secret_file", file + " is too large");
            return Files.readString(file).strip();
        } catch (IOException e) {
            throw new StartupException("bad_secret_file", "cannot read " + file + ": " + e);
        }
    }

    /// An orchestrator can give a secret to a process that is not root only through a group. A file that the process
    /// owns and can write is no such mount, but what a lax umask leaves.
    private static boolean isMountedForThisProcess(Path file, Set<PosixFilePermission> mode) throws IOException {
        if (!GROUP_MAY_READ.containsAll(mode)) return false;
        OwnGroups own = OwnGroups.ofThisProcess();
        boolean isOwn = Integer.toUnsignedLong((int) Files.getAttribute(file, "unix:uid")) == own.uid();
        return !(isOwn && mode.contains(PosixFilePermission.OWNER_WRITE) && Files.isWritable(file))
                && own.isAloneIn(Integer.toUnsignedLong((int) Files.getAttribute(file, "unix:gid")));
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
