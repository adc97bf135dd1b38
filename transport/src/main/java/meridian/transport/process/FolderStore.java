package meridian.transport.process;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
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

    private final Path root;
    private final boolean mustExist;

    private FolderStore(Path root, boolean mustExist) {
        this.root = root;
        this.mustExist = mustExist;
    }

    /// The folder must exist: if it is on another disk, a missing mount then shows as an outage, and does not fill
    /// the disk beneath it.
    public static FolderStore in(Path folder) {
        return new FolderStore(folder, true);
    }

    /// The folder is made with its first object.
    public static FolderStore madeOnDemand(Path folder) {
        return new FolderStore(folder, false);
    }

    /// Whether its objects take room that this file's neighbours could use.
    public boolean sharesDiskWith(Path file) throws IOException {
        return !Files.exists(root) || Files.getFileStore(root).equals(Files.getFileStore(file));
    }

    @Override
    public void put(String name, long size, Supplier<InputStream> content) throws ObjectStoreException {
        Path file = pathOf(name);
        // Two processes may write one name at once.
        Path partial = file.resolveSibling(file.getFileName() + UNFINISHED + UUID.randomUUID());
        try (InputStream in = content.get()) {
            SecretFiles.createFolder(root.resolve(name.substring(0, name.lastIndexOf('/') + 1)));
            if (write(in, partial) != size) throw new IOException("it is not of " + size + " bytes");
            DurableFiles.move(partial, file);
        } catch (IOException e) {
            var _ = partial.toFile().delete();
            throw failure("write", name, e);
        }
    }

    private static long write(InputStream in, Path file) throws IOException {
        try (FileChannel out = FileChannel.open(file, CREATE_NEW, WRITE)) {
            var source = Channels.newChannel(in);
            while (out.transferFrom(source, out.size(), SYNC_BYTES) == SYNC_BYTES) out.force(false);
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
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                if (file.getFileName().toString().contains(UNFINISHED)) deleteIfAbandoned(file);
                else names.add(folder + "/" + file.getFileName());
            }
            return names;
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw failure("list", folder, e);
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
        if (mustExist && !Files.isDirectory(root)) throw new ObjectStoreException("there is no folder " + root);
        return root.resolve(name);
    }

    private ObjectStoreException failure(String verb, String name, IOException cause) {
        return new ObjectStoreException("cannot " + verb + " " + name + " in " + root + ": " + cause, cause);
    }
}
