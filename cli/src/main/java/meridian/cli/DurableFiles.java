package meridian.cli;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import meridian.transport.process.SecretFiles;

/// Writes that survive a power cut once they return.
public final class DurableFiles {
    private DurableFiles() {}

    public static void write(Path file, byte[] content) throws IOException {
        Files.write(file, content, CREATE_NEW, WRITE, SYNC);
    }

    /// In one step: a reader or a crash sees the old content or the new.
    public static void replace(Path file, byte[] content) throws IOException {
        Path partial = file.resolveSibling(file.getFileName() + ".new");
        Files.write(partial, content, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
        move(partial, file);
    }

    public static void move(Path from, Path to) throws IOException {
        Files.move(from, to, ATOMIC_MOVE);
        sync(requireNonNull(to.toAbsolutePath().getParent()));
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
        sync(target);
    }

    public static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder)) {
            channel.force(true);
        }
    }
}
