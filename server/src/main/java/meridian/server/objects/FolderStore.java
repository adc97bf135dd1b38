package meridian.server.objects;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// Keeps each object as a file. The folder itself must exist: if it is the mount point of another disk, a missing
/// mount then shows as an outage, and does not fill the disk beneath it.
final class FolderStore implements ObjectStore {
    private static final Pattern NAME = Pattern.compile("[\\w-][\\w.-]*(/[\\w-][\\w.-]*)*");
    /// No object's name has this character.
    private static final String UNFINISHED = "~";

    private final Path root;

    FolderStore(Path root) {
        this.root = root;
    }

    @Override
    public void put(String name, long size, Supplier<InputStream> content) throws ObjectStoreException {
        Path file = pathOf(name);
        Path partial = file.resolveSibling(file.getFileName() + UNFINISHED);
        try (InputStream in = content.get()) {
            SecretFiles.createFolder(root.resolve(name.substring(0, name.lastIndexOf('/') + 1)));
            Files.deleteIfExists(partial);
            if (Files.copy(in, partial) != size) throw new IOException("it is not of " + size + " bytes");
            DurableFiles.sync(partial);
            DurableFiles.move(partial, file);
        } catch (IOException e) {
            throw failure("write", name, e);
        }
    }

    @Override
    public byte @Nullable [] get(String name, long offset, int maxLength) throws ObjectStoreException {
        try (FileChannel file = FileChannel.open(pathOf(name))) {
            return Channels.newInputStream(file.position(offset)).readNBytes(maxLength);
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException e) {
            throw failure("read", name, e);
        }
    }

    @Override
    public List<String> list(String folder) throws ObjectStoreException {
        try (Stream<Path> files = Files.list(pathOf(folder))) {
            return files.filter(Files::isRegularFile)
                    .map(file -> folder + "/" + file.getFileName())
                    .filter(name -> !name.endsWith(UNFINISHED))
                    .sorted()
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw failure("list", folder, e);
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
        if (!Files.isDirectory(root)) throw new ObjectStoreException("there is no folder " + root);
        return root.resolve(name);
    }

    private ObjectStoreException failure(String verb, String name, IOException cause) {
        return new ObjectStoreException("cannot " + verb + " " + name + " in " + root + ": " + cause, cause);
    }
}
