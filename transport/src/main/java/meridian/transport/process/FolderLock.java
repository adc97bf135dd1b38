package meridian.transport.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/// Keeps a second process out of a data folder. The operating system releases it however the holder ends.
public final class FolderLock implements AutoCloseable {
    /// The lock's file, inside the folder. It is always empty.
    public static final String FILE_NAME = "lock";

    /// The empty file that marks a folder which this release has written to.
    public static final String FORMAT = "format-3";

    private static final Set<String> KNOWN_FORMATS = Set.of("format-1", "format-2", FORMAT);

    /// Closing any channel to a file drops the process's lock on it, so a second attempt from this JVM must be
    /// refused before it opens one.
    private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

    private final Path file;
    private final FileChannel channel;

    private FolderLock(Path file, FileChannel channel) {
        this.file = file;
        this.channel = channel;
    }

    /// Locks `folder`, creating it for its owner alone if it is missing.
    ///
    /// @throws StartupException if it is in use, unusable, or was written by a newer release
    public static FolderLock acquire(Path folder) {
        try {
            SecretFiles.createFolder(folder);
            requireKnownFormat(folder);
            Path file = folder.toRealPath().resolve(FILE_NAME);
            if (!HELD.add(file)) throw inUse(folder);
            boolean locked = false;
            try {
                FileChannel channel = FileChannel.open(file, CREATE, WRITE);
                locked = channel.tryLock() != null;
                if (locked) return new FolderLock(file, channel);
                channel.close();
                throw inUse(folder);
            } finally {
                if (!locked) HELD.remove(file);
            }
        } catch (IOException e) {
            throw new StartupException("bad_data_folder", "cannot use " + folder + ": " + e);
        }
    }

    /// Keeps older releases out of the folder for good. Call it before writing anything that they could not read.
    public FolderLock upgraded() {
        try (var marker = FileChannel.open(file.resolveSibling(FORMAT), CREATE, WRITE);
                var folder = FileChannel.open(file.getParent())) {
            marker.force(true);
            folder.force(true);
            return this;
        } catch (IOException e) {
            close();
            throw new StartupException("bad_data_folder", "cannot use " + file.getParent() + ": " + e);
        }
    }

    /// A release that stores anything differently first puts an empty file `format-N` into the folder, and a folder
    /// without one has format 1. An older release would otherwise take the new files for damage, and replace them.
    private static void requireKnownFormat(Path folder) throws IOException {
        try (var markers = Files.newDirectoryStream(folder, "format-*")) {
            for (Path marker : markers) {
                if (KNOWN_FORMATS.contains(marker.getFileName().toString())) continue;
                throw new StartupException(
                        "newer_data",
                        folder + " has " + marker.getFileName() + ", and this release reads up to " + FORMAT);
            }
        }
    }

    private static StartupException inUse(Path folder) {
        return new StartupException("data_in_use", "another process is running on " + folder);
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            HELD.remove(file);
        }
    }
}
