package meridian.transport.process;

import static java.lang.System.Logger.Level.WARNING;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElseGet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Tells a [FolderStore]'s folder from the bare mount point beneath it. Each process leaves a marker of its own
/// with its first object, since another's may have been left on the mount point. A folder without it passes for a new
/// store only if nothing shows that there is another under this path.
final class StoreMount {
    /// An operator makes this file to declare a store. The markers of processes have an id after it.
    static final String MARKER = "meridian-store";

    private static final String NOTE = "used-store-";
    private static final System.Logger LOG = System.getLogger(StoreMount.class.getName());

    /// @param planned lists the file systems that are to be mounted
    /// @param present lists those that are
    record Tables(Path planned, Path present) {
        static final Tables OF_THIS_MACHINE = new Tables(Path.of("/etc/fstab"), Path.of("/proc/self/mounts"));
    }

    private final Path root;
    private final Tables tables;

    /// Files with the id of this process's marker: one in the data folder, and one that outlives that.
    private final Path note;

    private final Path outerNote;
    private volatile boolean expectsObjects;
    private volatile @Nullable String id;
    private boolean isMarked;

    StoreMount(Path root, Path data, Tables tables) {
        this.root = root.toAbsolutePath().normalize();
        this.tables = tables;
        String name = NOTE + UUID.nameUUIDFromBytes(this.root.toString().getBytes(UTF_8));
        this.note = data.resolve(name);
        this.outerNote = data.toAbsolutePath().normalize().resolveSibling(name);
    }

    static boolean isNote(Path file) {
        return String.valueOf(file.getFileName()).startsWith(NOTE);
    }

    void expectObjects() {
        expectsObjects = true;
    }

    boolean isMounted() throws IOException {
        if (Files.exists(root.resolve(MARKER))) return true;
        String noted = notedId();
        if (noted != null) return Files.exists(markerOf(noted));
        return hasObjects() || !(expectsObjects || awaitsItsFileSystem());
    }

    /// Call before each write, while it is mounted.
    synchronized void mark() throws IOException {
        if (isMarked) return;
        String own = requireNonNullElseGet(notedId(), () -> UUID.randomUUID().toString());
        DurableFiles.keep(Files.write(markerOf(own), new byte[0]));
        SecretFiles.createFolder(note.resolveSibling(""));
        DurableFiles.replace(note, own.getBytes(UTF_8));
        try {
            DurableFiles.replace(outerNote, own.getBytes(UTF_8));
        } catch (IOException e) {
            LOG.log(WARNING, "cannot note beside the data folder that " + root + " is in use: " + e);
        }
        isMarked = true;
    }

    private @Nullable String notedId() throws IOException {
        for (Path file : List.of(note, outerNote)) {
            if (id == null && Files.exists(file)) id = Files.readString(file).replaceAll("[^0-9a-f-]", "");
        }
        return id;
    }

    private Path markerOf(String id) {
        return root.resolve(MARKER + "-" + id);
    }

    /// Earlier releases left no marker. Every object lies in a folder.
    private boolean hasObjects() throws IOException {
        try (Stream<Path> entries = Files.list(root)) {
            return entries.anyMatch(entry -> Files.isDirectory(entry) && !entry.endsWith("lost+found"));
        }
    }

    private boolean awaitsItsFileSystem() throws IOException {
        Path real = root.toRealPath();
        List<Path> present = mountPointsIn(tables.present);
        return !present.isEmpty()
                && mountPointsIn(tables.planned).stream()
                        .anyMatch(point -> real.startsWith(point) && !present.contains(point));
    }

    private static List<Path> mountPointsIn(Path table) throws IOException {
        if (!Files.isReadable(table)) return List.of();
        return Files.readAllLines(table, ISO_8859_1).stream()
                .map(line -> line.strip().split("\\s+", -1))
                .filter(fields -> fields.length > 1 && !fields[0].startsWith("#") && fields[1].matches("/[!-~]+"))
                .map(fields -> Path.of(fields[1].replace("\\040", " ")))
                .toList();
    }
}
