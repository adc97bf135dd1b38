package meridian.client.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import meridian.protocol.crypto.Hash;

/// An open [EarlyFile] and its names: one hard link in the folder of each bank that uses it. Thread-safe.
final class SharedEarlyFile {
    /// What banks must have in common to share one.
    record Place(Hash ledger, Object device) {
        static Place of(Hash ledger, Path folder) throws IOException {
            return new Place(ledger, Files.getAttribute(folder, "unix:dev"));
        }
    }

    final EarlyFile file;

    private final Object identity;
    private final SequencedSet<Path> folders = new LinkedHashSet<>();
    private volatile boolean hasSeveralUsers;

    /// Opens the folder's own file, as its only user so far.
    SharedEarlyFile(Path folder) throws IOException {
        file = new EarlyFile(folder);
        identity = Files.getAttribute(EarlyFile.in(folder), "fileKey");
        folders.add(folder);
    }

    /// Gives the file a further name for a new user. False if it is closed, or the file system will not.
    synchronized boolean link(Path folder, Path name) {
        if (folders.isEmpty()) return false;
        try {
            Files.deleteIfExists(name);
            Files.createLink(name, EarlyFile.in(folders.getFirst()));
            if (identity.equals(Files.getAttribute(name, "fileKey", NOFOLLOW_LINKS))) {
                folders.add(folder);
                hasSeveralUsers = true;
                return true;
            }
            Files.delete(name);
            return false;
        } catch (IOException _) {
            return false;
        }
    }

    /// Says whether that was the last user, who then closes the file.
    synchronized boolean leave(Path folder) {
        folders.remove(folder);
        hasSeveralUsers = folders.size() > 1;
        return folders.isEmpty();
    }

    /// Does not wait for the disk.
    boolean hasSeveralUsers() {
        return hasSeveralUsers;
    }
}
