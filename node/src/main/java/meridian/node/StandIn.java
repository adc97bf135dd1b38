package meridian.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import meridian.node.platform.FileDisk;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.PublicKey;
import meridian.replica.port.Disk;
import meridian.replica.signing.SigningRecord;
import meridian.server.process.Resources;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderLock;
import meridian.transport.process.SecretFiles;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// A start that finds no voting key cannot tell a wiped disk from a volume that is not mounted. If the volume returns,
/// it hides the new key. So that key and its signing record get second names beside the identity key, from where the
/// volume can take them over. They are hard links, so there is never a second, older copy of the record.
final class StandIn {
    private static final System.Logger LOG = System.getLogger(StandIn.class.getName());

    private final Path data;
    private final FileDisk disk;
    private final Path folder;

    /// @param disk the folder `data`, which this process has locked
    StandIn(Path identityKey, String node, Path data, FileDisk disk) {
        this.data = data;
        this.disk = disk;
        folder = identityKey.resolveSibling(node + ".stand-in");
    }

    /// Links the data folder's record if it is new or was linked before. Otherwise returns the record of another
    /// start, if there is one.
    @Nullable
    Disk attach(Resources resources) {
        PublicKey own = SigningRecord.keyIn(disk, Ed25519.SCHEME);
        if (own != null && !Files.exists(keyUnder(folder))) return null;
        try {
            resources.add(FolderLock.acquire(folder));
            if (own == null || isLinked()) {
                link();
                return null;
            }
            Disk other = FileDisk.at(folder);
            PublicKey offered = SigningRecord.keyIn(other, Ed25519.SCHEME);
            if (offered != null && !offered.equals(own) && isCurrent()) return other;
            // Its key was destroyed, or its record is overtaken, or is about to be by this copy of its folder.
            unlink();
        } catch (IOException | UncheckedIOException | StartupException e) {
            LOG.log(Level.INFO, "the voting key is kept only in " + data + ": " + e.getMessage());
            sever();
        }
        return null;
    }

    private boolean isLinked() throws IOException {
        return Files.exists(keyUnder(folder))
                && Files.exists(keyUnder(data))
                && Files.isSameFile(keyUnder(folder), keyUnder(data));
    }

    /// Either all its files have their first names, or their folder is gone. Otherwise that folder has gone on alone,
    /// as it does under release 4.0.0.
    private boolean isCurrent() throws IOException {
        for (Path entry : recordUnder(folder)) {
            if (Files.isRegularFile(entry) && hasOtherName(entry) != hasOtherName(keyUnder(folder))) return false;
        }
        return true;
    }

    private static boolean hasOtherName(Path file) throws IOException {
        return (int) Files.getAttribute(file, "unix:nlink") > 1;
    }

    /// All anew, since a crash may have come between a file's two names. The key comes last.
    private void link() throws IOException {
        unlink();
        Path twin = folder.resolve(SigningRecord.FOLDER);
        SecretFiles.createFolder(twin);
        // Fails if they are on different file systems.
        Files.delete(Files.createLink(twin.resolve("probe"), data.resolve(FolderLock.FILE_NAME)));
        List<Path> entries = recordUnder(data);
        for (Path entry : entries) {
            Path second = folder.resolve(data.relativize(entry));
            if (Files.isDirectory(entry)) SecretFiles.createFolder(second);
            else if (!entry.equals(keyUnder(data))) Files.createLink(second, entry);
        }
        for (Path entry : recordUnder(folder)) {
            if (Files.isDirectory(entry)) DurableFiles.sync(entry);
        }
        if (entries.contains(keyUnder(data))) Files.createLink(keyUnder(folder), keyUnder(data));
        DurableFiles.sync(twin);
        disk.link(SigningRecord.FOLDER, twin);
    }

    private void unlink() throws IOException {
        if (Files.exists(keyUnder(folder))) DurableFiles.delete(keyUnder(folder));
        for (Path entry : recordUnder(folder).reversed()) Files.delete(entry);
    }

    /// Names that cannot be kept current must not lead to the key.
    private void sever() {
        try {
            if (!isLinked()) return;
            try (var shared = FileChannel.open(keyUnder(data), StandardOpenOption.WRITE)) {
                SecretFiles.replace(keyUnder(data), Files.readAllBytes(keyUnder(data)));
                shared.truncate(0).force(true);
            }
        } catch (IOException e) {
            throw new StartupException("bad_data_folder", "cannot use " + keyUnder(data) + ": " + e);
        }
    }

    /// Each folder comes before its files.
    private static List<Path> recordUnder(Path root) throws IOException {
        if (!Files.exists(root.resolve(SigningRecord.FOLDER))) return List.of();
        try (Stream<Path> entries = Files.walk(root.resolve(SigningRecord.FOLDER))) {
            return entries.toList();
        }
    }

    private static Path keyUnder(Path root) {
        return root.resolve(SigningRecord.FOLDER).resolve(SigningRecord.KEY_FILE);
    }
}
