package meridian.transport.process;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/// A new folder that gets its name only when it is whole. What a failure leaves is removed on closing, and what a crash
/// leaves by the next try.
public final class DraftFolder implements AutoCloseable {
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
    /// @throws StartupException if the target exists, or another process is making it
    public static DraftFolder of(Path target) throws IOException {
        if (Files.exists(target, NOFOLLOW_LINKS)) throw new StartupException("exists", target + " exists already");
        Path named = target.toAbsolutePath();
        // Unlike `.new`, nobody gives this name to a folder of their own.
        var draft = new DraftFolder(named, named.resolveSibling(named.getFileName() + ".meridian-draft"));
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

    public Path path() {
        return path;
    }

    /// Its files must be durable.
    public void publish() throws IOException {
        DurableFiles.move(path, target);
        isPublished = true;
        DurableFiles.delete(target.resolve(FolderLock.FILE_NAME));
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            if (!isPublished) DurableFiles.deleteTree(path);
        }
    }
}
