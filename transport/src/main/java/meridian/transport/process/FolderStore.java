package meridian.transport.process;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import org.jspecify.annotations.Nullable;

/// Keeps each object as a file.
public final class FolderStore implements ObjectStore {
    private static final Pattern NAME = Pattern.compile("[\\w-][\\w.-]*(/[\\w-][\\w.-]*)*");
    /// No object's name has this character.
    private static final String UNFINISHED = "~";

    private static final Duration ABANDONED_AFTER = Duration.ofDays(1);
    /// One sync of a large file would hold up others on the same disk.
    private static final int SYNC_BYTES = 4 << 20;

    private static final int STEP_BYTES = 64 << 10;

    private final Path root;
    private final boolean mustExist;
    private final @Nullable StoreMount mount;

    private FolderStore(Path root, boolean mustExist, @Nullable StoreMount mount) {
        this.mount = mount;
        this.root = root;
        this.mustExist = mustExist;
    }

    /// The folder must exist.
    public static FolderStore in(Path folder) {
        return new FolderStore(folder, true, null);
    }

    /// For the process of this data folder. A missing mount shows as an outage, and neither passes for a loss nor
    /// fills the disk beneath it.
    public static FolderStore in(Path folder, Path data) {
        return new FolderStore(folder, true, new StoreMount(folder, data, StoreMount.Tables.OF_THIS_MACHINE));
    }

    /// Whether this file of a data folder says that a store has been used. Earlier releases left none.
    public static boolean isNoteOfAStore(Path file) {
        return StoreMount.isNote(file);
    }

    /// Tells a process that is to have its data folder in `parent` which stores the one of `data` has used.
    public static void passNotesOn(Path data, Path parent) throws IOException {
        if (!Files.isDirectory(data)) return;
        try (Stream<Path> files = Files.list(data)) {
            for (Path note : files.filter(StoreMount::isNote).toList()) {
                DurableFiles.replace(parent.resolve(note.getFileName()), Files.readAllBytes(note));
            }
        }
    }

    /// The folder is made with its first object.
    public static FolderStore madeOnDemand(Path folder) {
        return new FolderStore(folder, false, null);
    }

    /// Whether its objects take room that this file's neighbours could use.
    public boolean sharesDiskWith(Path file) throws IOException {
        return !Files.exists(root) || Disks.numberOf(root) == Disks.numberOf(file);
    }

    /// Whether its objects are on a disk, and on another than this file.
    public boolean outlivesDiskOf(Path file) throws IOException {
        return Files.exists(root) && Disks.areApart(root, file);
    }

    @Override
    public void put(String name, long size, Supplier<InputStream> content) throws ObjectStoreException {
        Path file = pathOf(name);
        // Two processes may write one name at once.
        Path partial = file.resolveSibling(file.getFileName() + UNFINISHED + UUID.randomUUID());
        try (InputStream in = content.get()) {
            if (mount != null) mount.mark();
            SecretFiles.createFolder(root.resolve(name.substring(0, name.lastIndexOf('/') + 1)));
            if (write(in, partial) != size) throw new IOException("it is not of " + size + " bytes");
            DurableFiles.move(partial, file);
        } catch (IOException e) {
            var _ = partial.toFile().delete();
            throw failure("write", name, e);
        }
    }

    @Override
    public void expectObjects() {
        if (mount != null) mount.expectObjects();
    }

    private void requireMounted() throws ObjectStoreException {
        if (mustExist && !Files.isDirectory(root)) throw new ObjectStoreException("there is no folder " + root);
        try {
            if (mount == null || mount.isMounted()) return;
        } catch (IOException e) {
            throw failure("find", StoreMount.MARKER, e);
        } catch (UncheckedIOException e) {
            throw failure("find", StoreMount.MARKER, requireNonNull(e.getCause()));
        }
        throw new ObjectStoreException(root
                + " is not the store that it was: mount it, or if it is lost and is to be filled again, create the empty file "
                + root.resolve(StoreMount.MARKER));
    }

    private static long write(InputStream in, Path file) throws IOException {
        try (FileChannel out = FileChannel.open(file, CREATE_NEW, WRITE)) {
            OutputStream sink = Channels.newOutputStream(out);
            var step = new byte[STEP_BYTES];
            long written = 0;
            for (int count; (count = in.readNBytes(step, 0, STEP_BYTES)) > 0; ) {
                sink.write(step, 0, count);
                written += count;
                if (written % SYNC_BYTES == 0) out.force(false);
            }
            out.force(true);
            return out.size();
        }
    }

    @Override
    public byte @Nullable [] get(String name, long offset, int maxLength) throws ObjectStoreException {
        try (FileChannel file = FileChannel.open(pathOf(name))) {
            var bytes = new byte[Math.clamp(file.size() - offset, 0, maxLength)];
            int length = Channels.newInputStream(file.position(offset)).readNBytes(bytes, 0, bytes.length);
            return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException e) {
            throw failure("read", name, e);
        }
    }

    @Override
    public List<String> list(String folder) throws ObjectStoreException {
        try (Stream<Path> files = Files.list(pathOf(folder))) {
            var names = new ArrayList<String>();
            List<Path> found = files.limit(MAX_LISTED + 1).sorted().toList();
            if (found.size() > MAX_LISTED) throw new IOException("the listing is too long");
            for (Path file : found) {
                if (!isFile(file)) continue;
                if (file.getFileName().toString().contains(UNFINISHED)) deleteIfAbandoned(file);
                else names.add(folder + "/" + file.getFileName());
            }
            return names;
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw failure("list", folder, e);
        } catch (UncheckedIOException e) {
            throw failure("list", folder, requireNonNull(e.getCause()));
        }
    }

    /// Unlike [Files#isRegularFile], this does not take a failing disk's word for an absence.
    private static boolean isFile(Path file) throws IOException {
        try {
            return Files.readAttributes(file, BasicFileAttributes.class).isRegularFile();
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /// Nothing else would ever remove what a crash left half written.
    private static void deleteIfAbandoned(Path partial) {
        if (System.currentTimeMillis() - partial.toFile().lastModified() > ABANDONED_AFTER.toMillis()) {
            var _ = partial.toFile().delete();
        }
    }

    @Override
    public void delete(String name) throws ObjectStoreException {
        try {
            DurableFiles.delete(pathOf(name));
        } catch (IOException e) {
            throw failure("delete", name, e);
        }
    }

    private Path pathOf(String name) throws ObjectStoreException {
        if (!NAME.matcher(name).matches()) throw new IllegalArgumentException(name + " is not an object's name");
        requireMounted();
        return root.resolve(name);
    }

    private ObjectStoreException failure(String verb, String name, IOException cause) {
        return new ObjectStoreException("cannot " + verb + " " + name + " in " + root + ": " + cause, cause);
    }
}
