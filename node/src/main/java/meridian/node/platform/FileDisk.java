package meridian.node.platform;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import meridian.replica.port.Disk;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderLock;
import meridian.transport.process.SecretFiles;

/// A folder of the file system. All that it creates is for its owner alone, since it holds keys and accounts.
public final class FileDisk implements Disk {
    private final Path path;
    private final OpenFiles files;
    private final Runnable beforeSync;
    private final Map<String, Path> twins = new ConcurrentHashMap<>();

    private FileDisk(Path path, OpenFiles files, Runnable beforeSync) {
        this.path = path;
        this.files = files;
        this.beforeSync = beforeSync;
    }

    /// The folder at `path`, created durably if it is missing.
    public static FileDisk at(Path path) {
        return at(path, () -> {});
    }

    /// The same, with something to run before each sync of a file. It may block, which counts as the disk's time.
    public static FileDisk at(Path path, Runnable beforeSync) {
        return new FileDisk(path.toAbsolutePath(), new OpenFiles(), beforeSync).created();
    }

    @Override
    public Disk folder(String name) {
        Disk folder = beside(path.resolve(name));
        Path twin = twins.get(name);
        return twin == null ? folder : new LinkedDisk(folder, path.resolve(name), beside(twin), twin);
    }

    /// Makes that subfolder a [LinkedDisk] from now on. The twin must have links to all the files that it has so far.
    public void link(String name, Path twin) {
        twins.put(name, twin.toAbsolutePath());
    }

    private Disk beside(Path other) {
        return new FileDisk(other, files, beforeSync).created();
    }

    @Override
    public File open(String name) {
        return files.attempt("open", path.resolve(name), () -> new ChannelFile(path.resolve(name), files, beforeSync));
    }

    @Override
    public List<String> list() {
        return files.attempt("list", path, () -> {
            try (Stream<Path> entries = Files.list(path)) {
                return entries.filter(Files::isRegularFile)
                        .map(file -> file.getFileName().toString())
                        .filter(name -> !name.equals(FolderLock.FILE_NAME))
                        .sorted()
                        .toList();
            }
        });
    }

    @Override
    public void delete(String name) {
        files.attempt("delete", path.resolve(name), () -> Files.deleteIfExists(path.resolve(name)));
    }

    @Override
    public void discard(String name) {
        files.attempt("delete", path.resolve(name), () -> SlowDeletion.delete(path.resolve(name)));
    }

    @Override
    public void rename(String from, String to) {
        files.attempt(
                "rename", path.resolve(from), () -> Files.move(path.resolve(from), path.resolve(to), ATOMIC_MOVE));
    }

    @Override
    public void sync() {
        files.attempt("sync", path, () -> syncFolder(path));
    }

    @Override
    public long freeBytes() {
        return path.toFile().getUsableSpace();
    }

    /// What this folder and those below it have written and synced.
    public OpenFiles files() {
        return files;
    }

    /// Syncs the parent also when the folder exists: the process that made it may have died before it could.
    private FileDisk created() {
        files.attempt("create", path, () -> {
            SecretFiles.createFolder(path);
            Path parent = path.getParent();
            return parent == null ? path : syncFolder(parent);
        });
        return this;
    }

    private static Path syncFolder(Path folder) throws IOException {
        DurableFiles.sync(folder);
        return folder;
    }
}
