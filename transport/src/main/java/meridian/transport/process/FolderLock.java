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
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.NewForms;
import org.jspecify.annotations.Nullable;

/// Keeps a second process out of a data folder. The operating system releases it however the holder ends.
public final class FolderLock implements AutoCloseable {
    /// The lock's file, inside the folder. It is always empty.
    public static final String FILE_NAME = "lock";

    /// The empty file that marks a folder which release 3.0.0, or a later one, has written to.
    public static final String FORMAT = "format-3";

    /// The empty file that marks a folder which a restore has not finished filling.
    public static final String UNFINISHED_RESTORE = "restore-unfinished";

    private static final Set<String> KNOWN_FORMATS = Set.of(
            "format-1",
            "format-2",
            FORMAT,
            NewForms.FOLDER_MARK,
            FourthRules.FOLDER_MARK,
            FifthRules.PREVIEW_FOLDER_MARK,
            FifthRules.FOLDER_MARK);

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
        return requireWhole(lock(folder, false), folder);
    }

    /// The same, also where an earlier restore was cut short.
    public static FolderLock acquireToRestore(Path folder) {
        return lock(folder, false);
    }

    /// Keeps writers out of a folder, and changes nothing in it. Null if no process has ever locked it.
    public static @Nullable FolderLock acquireToRead(Path folder) throws IOException {
        if (Files.exists(folder.resolve(FILE_NAME))) return requireWhole(lock(folder, true), folder);
        requireKnownFormat(folder);
        requireWhole(folder);
        return null;
    }

    /// For a process with many folders, before it touches any. Other troubles are left for [#acquire] to name.
    ///
    /// @throws StartupException if a newer release has written the folder
    public static void requireNotNewer(Path folder) {
        try {
            requireKnownFormat(folder);
        } catch (IOException _) {
            // It is missing or unreadable.
        }
    }

    /// For those who read a folder without locking it.
    ///
    /// @throws StartupException if a restore into the folder is under way or was cut short
    public static void requireWhole(Path folder) {
        if (!Files.exists(folder.resolve(UNFINISHED_RESTORE))) return;
        throw new StartupException(
                "unfinished_restore",
                "a restore into " + folder + " did not finish: run it again, or empty the folder");
    }

    private static FolderLock requireWhole(FolderLock lock, Path folder) {
        try {
            requireWhole(folder);
            return lock;
        } catch (StartupException e) {
            lock.close();
            throw e;
        }
    }

    private static FolderLock lock(Path folder, boolean isShared) {
        try {
            SecretFiles.createFolder(folder);
            requireKnownFormat(folder);
            Path file = folder.toRealPath().resolve(FILE_NAME);
            if (!HELD.add(file)) throw inUse(folder);
            boolean locked = false;
            try {
                FileChannel channel = isShared ? FileChannel.open(file) : FileChannel.open(file, CREATE, WRITE);
                locked = channel.tryLock(0, Long.MAX_VALUE, isShared) != null;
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

    /// Keeps releases before 3.0.0 out of the folder for good. Call it before writing anything.
    public FolderLock upgraded() {
        try {
            mark(FORMAT);
            return this;
        } catch (IOException e) {
            close();
            throw new StartupException("bad_data_folder", "cannot use " + file.getParent() + ": " + e);
        }
    }

    /// Keeps every earlier release out for good. Call it once the ledger has the [NewForms], before writing any.
    public void switched() throws IOException {
        mark(NewForms.FOLDER_MARK);
    }

    /// The same with the mark of the [FourthRules] or the [FifthRules].
    public void mark(String format) throws IOException {
        try (var marker = FileChannel.open(file.resolveSibling(format), CREATE, WRITE);
                var folder = FileChannel.open(file.getParent())) {
            marker.force(true);
            folder.force(true);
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
                        folder + " has " + marker.getFileName() + ", and this release reads up to "
                                + FifthRules.FOLDER_MARK);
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
