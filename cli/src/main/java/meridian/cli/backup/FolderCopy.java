package meridian.cli.backup;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import meridian.cli.Progress;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// Copies files out of a data folder that a node is changing.
final class FolderCopy {
    private final Path data;
    private final Path target;
    private final @Nullable Path earlier;
    private final Set<String> files = new LinkedHashSet<>();
    private final Progress progress = new Progress();

    /// @param earlier a copy whose unchanged files are shared by hard links instead of being copied again
    FolderCopy(Path data, Path target, @Nullable Path earlier) {
        this.data = data;
        this.target = target;
        this.earlier = earlier;
    }

    List<String> files() {
        return List.copyOf(files);
    }

    /// Copies those files of one subfolder that are new or changed, and says whether there were any.
    boolean update(String part, List<String> names) throws IOException {
        SecretFiles.createFolder(target.resolve(part));
        var copied = new ArrayList<String>();
        for (String file : names) {
            try {
                if (copy(file)) copied.add(file);
            } catch (NoSuchFileException e) {
                if (Files.exists(data.resolve(file))) throw e;
                discard(List.of(file));
                // A log drops its oldest files first, and one that is missing after another would look like damage.
                if (file.endsWith(".log")) discard(copied);
            }
            progress.report(() -> "Copied " + files.size() + " files");
        }
        DurableFiles.sync(target.resolve(part));
        return !copied.isEmpty();
    }

    interface Listing {
        List<String> names() throws IOException;
    }

    /// A log's file names its successor, so a file that was begun during the copy belongs in it.
    void updateLog(String part, Listing listing) throws IOException {
        List<String> copied;
        List<String> now = listing.names();
        do {
            copied = now;
            update(part, copied);
            now = listing.names();
        } while (!copied.containsAll(now));
    }

    private boolean copy(String file) throws IOException {
        Path source = data.resolve(file);
        Path copy = target.resolve(file);
        FileTime changed = Files.getLastModifiedTime(source);
        if (isSame(copy, source, changed)) return false;
        Files.deleteIfExists(copy);
        if (earlier == null || !isSame(earlier.resolve(file), source, changed) || !link(copy, earlier.resolve(file))) {
            // The node cuts a file down after deleting it, unless it is locked.
            try (var held = FileChannel.open(source);
                    var _ = held.lock(0, Long.MAX_VALUE, true)) {
                if (file.matches("(blocks|backfill|block-index|epochs)/.*")) ReadableSectors.copy(held, copy);
                else copyWhole(source, copy);
            }
            Files.setLastModifiedTime(copy, changed);
        }
        files.add(file);
        return true;
    }

    private static void copyWhole(Path source, Path copy) throws IOException {
        try {
            DurableFiles.copy(source, copy);
        } catch (FileSystemException named) {
            throw named;
        } catch (IOException e) {
            throw new IOException("cannot copy " + source + " to " + copy + ": " + e.getMessage(), e);
        }
    }

    /// False where it cannot be done, as across file systems.
    private static boolean link(Path name, Path existing) throws IOException {
        try {
            Files.createLink(name, existing);
            return true;
        } catch (FileSystemException _) {
            return false;
        }
    }

    private void discard(List<String> names) throws IOException {
        for (String file : names) {
            Files.deleteIfExists(target.resolve(file));
            files.remove(file);
        }
    }

    private static boolean isSame(Path copy, Path source, FileTime changed) throws IOException {
        return Files.isRegularFile(copy)
                && Files.size(copy) == Files.size(source)
                && Files.getLastModifiedTime(copy).equals(changed);
    }
}
