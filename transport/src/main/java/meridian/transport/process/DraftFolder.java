package meridian.transport.process;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/// A new folder that gets its name only when it is whole. What a failure leaves is removed on closing, and what a crash
/// leaves by the next try.
///
/// An empty folder may be a mount point, which cannot be replaced. So there the draft is made inside, and moved up.
public final class DraftFolder implements AutoCloseable {
    /// Unlike `.new`, nobody gives this name to a folder of their own.
    private static final String DRAFT = ".meridian-draft";

    /// A whole draft, whose contents are on their way up.
    private static final String WHOLE = ".meridian-whole";

    private final Path target;
    private final Path path;
    private final FolderLock lock;
    private boolean isPublished;

    private DraftFolder(Path target, Path path) {
        this.target = target;
        this.path = path;
        this.lock = FolderLock.acquire(path);
    }

    /// An empty draft of `target`, for its owner alone.
    ///
    /// @throws StartupException if the target is anything but an empty folder, or another process is making it
    public static DraftFolder of(Path target) throws IOException {
        Path named = target.toAbsolutePath();
        boolean exists = Files.exists(named, NOFOLLOW_LINKS);
        requireFree(target);
        var draft = new DraftFolder(
                named, exists ? named.resolve(DRAFT) : named.resolveSibling(named.getFileName() + DRAFT));
        try (Stream<Path> entries = Files.list(draft.path)) {
            for (Path left : entries.toList()) {
                if (!left.endsWith(FolderLock.FILE_NAME)) DurableFiles.deleteTree(left);
            }
        } catch (IOException e) {
            draft.lock.close();
            throw e;
        }
        return draft;
    }

    /// Refuses a target that is anything but an empty folder, with a [StartupException].
    public static void requireFree(Path target) throws IOException {
        if (Files.isDirectory(target.resolve(WHOLE))) moveUp(target.resolve(WHOLE));
        if (Files.exists(target, NOFOLLOW_LINKS) && !isEmptyFolder(target))
            throw new StartupException("exists", target + " exists already, and is not an empty folder");
    }

    public Path path() {
        return path;
    }

    /// Its files must be durable.
    public void publish() throws IOException {
        boolean isInside = path.equals(target.resolve(DRAFT));
        Path whole = isInside ? target.resolve(WHOLE) : target;
        DurableFiles.move(path, whole);
        isPublished = true;
        if (isInside) moveUp(whole);
        else DurableFiles.delete(target.resolve(FolderLock.FILE_NAME));
    }

    private static boolean isEmptyFolder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) return false;
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.allMatch(entry -> entry.endsWith(DRAFT) || entry.endsWith("lost+found"));
        }
    }

    /// Files first, and then folders by name. So a gateway's index, which makes a folder pass for its backup, is last.
    private static void moveUp(Path whole) throws IOException {
        DurableFiles.delete(whole.resolve(FolderLock.FILE_NAME));
        Comparator<Path> order = Comparator.comparing(Files::isDirectory);
        try (Stream<Path> entries = Files.list(whole)) {
            for (Path entry : entries.sorted(order.thenComparing(Comparator.naturalOrder()))
                    .toList()) DurableFiles.move(entry, whole.resolveSibling(entry.getFileName()));
        }
        DurableFiles.delete(whole);
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            if (!isPublished) DurableFiles.deleteTree(path);
        }
    }
}
