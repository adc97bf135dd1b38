package meridian.transport.process;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import java.util.stream.Stream;

/// Changes to files and folders that survive a power cut once they return. A file's name is part of its folder, and
/// syncing the file does not save it, so each of these also syncs the folders whose names it changes.
public final class DurableFiles {
    private static final int MAX_LINKS = 40;

    /// A file's bytes, which may be too many for memory.
    @FunctionalInterface
    public interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    private DurableFiles() {}

    /// Writes a file that must not exist. A crash or a full disk leaves all of it or none, so it can be tried again.
    public static void write(Path file, byte[] content, FileAttribute<?>... attributes) throws IOException {
        if (Files.exists(file, NOFOLLOW_LINKS)) throw new FileAlreadyExistsException(file.toString());
        publish(draftOf(file), file, out -> out.write(content), attributes);
    }

    /// In one step: a reader or a crash sees the old content or the new. A symbolic link stays, and its target gets the
    /// content, so a secret that is linked into a vault never leaves it. One writer at a time.
    public static void replace(Path file, byte[] content, FileAttribute<?>... attributes) throws IOException {
        replace(file, out -> out.write(content), attributes);
    }

    public static void replace(Path file, Content content, FileAttribute<?>... attributes) throws IOException {
        Path target = targetOf(file);
        publish(draftOf(target), target, content, attributes, ATOMIC_MOVE);
    }

    /// The same in a folder where others write, even to this file. It replaces a link, which anyone may have aimed.
    public static void replaceAmongOthers(Path file, byte[] content, FileAttribute<?>... attributes)
            throws IOException {
        Path draft = file.toAbsolutePath().resolveSibling("." + UUID.randomUUID() + ".new");
        publish(draft, file, out -> out.write(content), attributes, ATOMIC_MOVE);
    }

    /// Where a symbolic link leads in the end, even if nothing is there. Any other path is its own target.
    public static Path targetOf(Path path) throws IOException {
        Path target = path;
        for (int links = 0; Files.isSymbolicLink(target); links++) {
            if (links == MAX_LINKS) throw new FileSystemLoopException(path.toString());
            target = target.resolveSibling(Files.readSymbolicLink(target));
        }
        return target;
    }

    /// The name under which a file is prepared. What a crash leaves there is of no use.
    public static Path draftOf(Path path) {
        Path named = path.toAbsolutePath();
        return named.resolveSibling(named.getFileName() + ".new");
    }

    private static void publish(
            Path draft, Path file, Content content, FileAttribute<?>[] attributes, CopyOption... renaming)
            throws IOException {
        // An earlier draft may have other permissions.
        Files.deleteIfExists(draft);
        try {
            try (OutputStream out = Files.newOutputStream(Files.createFile(draft, attributes), WRITE)) {
                content.writeTo(out);
            }
            sync(draft);
            Files.move(draft, file, renaming);
        } catch (IOException | RuntimeException e) {
            var _ = draft.toFile().delete();
            throw e;
        }
        sync(folderOf(file));
    }

    /// Renames what is already durable, in one step.
    public static void move(Path from, Path to) throws IOException {
        Files.move(from, to, ATOMIC_MOVE);
        sync(folderOf(to));
        if (!folderOf(from).equals(folderOf(to))) sync(folderOf(from));
    }

    /// Deletes a file, if it exists, so that no power cut brings it back.
    public static void delete(Path file) throws IOException {
        if (Files.deleteIfExists(file)) sync(folderOf(file));
    }

    /// Deletes a file or a whole folder, if it exists. It follows no link.
    public static void deleteTree(Path path) throws IOException {
        if (!Files.exists(path, NOFOLLOW_LINKS)) return;
        try (Stream<Path> all = Files.walk(path)) {
            for (Path each : all.toList().reversed()) Files.delete(each);
        }
        sync(folderOf(path));
    }

    /// Creates `folder` and its missing parents.
    public static void createFolder(Path folder, FileAttribute<?>... attributes) throws IOException {
        Path existing = folder.toAbsolutePath();
        while (!Files.exists(existing)) existing = folderOf(existing);
        Files.createDirectories(folder, attributes);
        for (Path made = folder.toAbsolutePath(); !made.equals(existing); made = folderOf(made)) sync(folderOf(made));
    }

    /// Copies a file or a whole folder, for its owner alone.
    public static void copy(Path source, Path target) throws IOException {
        if (Files.isDirectory(source)) {
            SecretFiles.createFolder(target);
            try (Stream<Path> children = Files.list(source)) {
                for (Path child : children.toList()) copy(child, target.resolve(child.getFileName()));
            }
        } else {
            Files.copy(source, target);
            Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rw-------"));
        }
        keep(target);
    }

    /// Makes durable, with its name, what a library wrote, or a process that may have died before it could sync.
    public static void keep(Path fileOrFolder) throws IOException {
        sync(fileOrFolder);
        sync(folderOf(fileOrFolder));
    }

    /// Syncs a file's contents, or a folder's list of names.
    public static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder)) {
            channel.force(true);
        }
    }

    private static Path folderOf(Path path) {
        Path absolute = path.toAbsolutePath();
        Path parent = absolute.getParent();
        return parent == null ? absolute : parent;
    }
}
