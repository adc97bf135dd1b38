package meridian.cli.backup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.node.platform.FileDisk;
import meridian.protocol.crypto.Hash;
import meridian.replica.port.Disk;
import meridian.transport.process.DurableFiles;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/// Lets a node's own code work on a data folder or a backup without changing it. The files are opened only for reading.
/// Whatever that code writes goes to a temporary folder, and a file is copied there before its first change.
public final class UnchangedFolder implements AutoCloseable {
    private final Path root;
    private final Path scratch;

    /// The files that are still read where they lie, by their names within the root.
    private final Set<Path> untouched = ConcurrentHashMap.newKeySet();

    private final Set<FileChannel> open = ConcurrentHashMap.newKeySet();
    private final FileDisk changes;

    UnchangedFolder(Path root, List<String> files) throws IOException {
        this.root = root;
        this.scratch = Files.createTempDirectory("meridian-reading");
        this.changes = FileDisk.at(scratch);
        files.forEach(file -> untouched.add(Path.of(file)));
    }

    /// Whether it is a backup of this ledger that has all the files that it lists.
    public boolean isWholeBackupOf(Hash ledger) throws IOException {
        try {
            Backup.open(root, ledger);
            return true;
        } catch (CommandFailure _) {
            return false;
        }
    }

    /// With all that a backup of the folder would have.
    public static UnchangedFolder of(Path data) throws IOException {
        return new UnchangedFolder(data, Backup.filesIn(data));
    }

    public Disk disk() {
        return new Part(Path.of(""), changes);
    }

    @Override
    public void close() throws IOException {
        for (FileChannel channel : open) channel.close();
        changes.files().closeAll();
        PathUtils.deleteDirectory(scratch);
    }

    private synchronized void copyBeforeChange(Path file) {
        if (!untouched.contains(file)) return;
        Uncheck.run(() -> DurableFiles.copy(root.resolve(file), scratch.resolve(file)));
        untouched.remove(file);
    }

    private final class Part implements Disk {
        private final Path path;
        private final Disk changed;

        Part(Path path, Disk changed) {
            this.path = path;
            this.changed = changed;
        }

        @Override
        public Disk folder(String name) {
            return new Part(path.resolve(name), changed.folder(name));
        }

        @Override
        public File open(String name) {
            Path file = path.resolve(name);
            return untouched.contains(file) ? new Original(file, () -> changed.open(name)) : changed.open(name);
        }

        @Override
        public List<String> list() {
            Stream<String> originals = untouched.stream()
                    .filter(file -> file.resolveSibling("").equals(path))
                    .map(file -> file.getFileName().toString());
            return Stream.concat(originals, changed.list().stream())
                    .distinct()
                    .sorted()
                    .toList();
        }

        @Override
        public void delete(String name) {
            untouched.remove(path.resolve(name));
            changed.delete(name);
        }

        @Override
        public void rename(String from, String to) {
            copyBeforeChange(path.resolve(from));
            changed.rename(from, to);
            untouched.remove(path.resolve(to));
        }

        @Override
        public void sync() {}

        @Override
        public long freeBytes() {
            return changed.freeBytes();
        }
    }

    private final class Original implements Disk.File {
        private final Path file;
        private final Supplier<Disk.File> openCopy;
        private final FileChannel channel;
        private Disk.@Nullable File copy;

        Original(Path file, Supplier<Disk.File> openCopy) {
            this.file = file;
            this.openCopy = openCopy;
            this.channel = Uncheck.get(() -> FileChannel.open(root.resolve(file)));
            open.add(channel);
        }

        @Override
        public void read(long offset, ByteBuffer into) {
            if (copy != null) {
                copy.read(offset, into);
                return;
            }
            long shift = offset - into.position();
            for (int count = 0; count >= 0 && into.hasRemaining(); ) {
                count = Uncheck.getAsInt(() -> channel.read(into, shift + into.position()));
            }
        }

        @Override
        public void write(long offset, ByteBuffer from) {
            copied().write(offset, from);
        }

        @Override
        public long size() {
            return copy != null ? copy.size() : Uncheck.getAsLong(channel::size);
        }

        @Override
        public void truncate(long size) {
            copied().truncate(size);
        }

        @Override
        public void sync() {}

        @Override
        public void close() {
            if (copy != null) copy.close();
            open.remove(channel);
            Uncheck.run(channel::close);
        }

        private Disk.File copied() {
            if (copy == null) {
                copyBeforeChange(file);
                copy = openCopy.get();
            }
            return copy;
        }
    }
}
