package meridian.transport.device;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import meridian.protocol.crypto.Sha256;
import org.jspecify.annotations.Nullable;

/// Notes of the PINs that one token has refused, which outlast the process. They go by the PIN and not by its file,
/// since a supervisor may write that anew at each start.
///
/// No one folder is both writable and lasting everywhere, so a note goes to each of three: the PIN file's, the one
/// that systemd gives all of a host's processes, and the process's data folder.
public final class RefusedPins implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(RefusedPins.class.getName());

    /// A process that hangs in its login must not keep the others out.
    private static final long TURN_NANOS = 5_000_000_000L;

    private static final long POLL_NANOS = 10_000_000;

    private static volatile @Nullable Path dataFolder;

    private final String token;
    private final List<Path> notes;
    private @Nullable FileChannel turn;

    private RefusedPins(String token, Path pinFile) {
        this.token = token;
        String name = "refused-pins-" + digest("").substring(0, 8);
        notes = Stream.of(
                        Stream.ofNullable(pinFile.getParent()),
                        Stream.ofNullable(System.getenv("STATE_DIRECTORY")).map(Path::of),
                        Stream.ofNullable(dataFolder))
                .flatMap(folders -> folders)
                .map(folder -> folder.resolve(name))
                .toList();
    }

    /// Names the process's data folder. Call it before any key signs.
    public static void keepIn(Path folder) {
        dataFolder = folder;
    }

    /// Waits for other processes' logins, so that those which start together try a PIN once between them.
    static RefusedPins inTurn(String token, Path pinFile) {
        var pins = new RefusedPins(token, pinFile);
        for (Path note : pins.notes) {
            try {
                pins.awaitTurn(note.resolveSibling(note.getFileName() + ".lock"));
                break;
            } catch (IOException _) {
                pins.close();
            }
        }
        return pins;
    }

    private void awaitTurn(Path lock) throws IOException {
        FileChannel channel = FileChannel.open(lock, CREATE, WRITE);
        turn = channel;
        long began = System.nanoTime();
        while (channel.tryLock() == null && System.nanoTime() - began < TURN_NANOS) LockSupport.parkNanos(POLL_NANOS);
    }

    void requireUnlisted(String pin) throws DeviceException {
        List<Path> listing =
                notes.stream().filter(note -> read(note).contains(digest(pin))).toList();
        if (!listing.isEmpty()) throw DeviceException.refusedBefore(listing);
    }

    void add(String pin) {
        if (notes.stream().anyMatch(note -> read(note).contains(digest(pin)))) return;
        int kept = 0;
        for (Path note : notes) {
            List<String> lines = read(note);
            lines.add(digest(pin));
            if (write(note, lines)) kept++;
        }
        if (kept == 0) LOG.log(Level.ERROR, "none of " + notes + " can be written, so a restart tries the PIN again");
    }

    void remove(String pin) {
        for (Path note : notes) {
            List<String> lines = read(note);
            if (lines.remove(digest(pin))) write(note, lines);
        }
    }

    private String digest(String pin) {
        return Sha256.of("refused-pin/1", out -> out.text(token).text(pin)).toString();
    }

    private static List<String> read(Path note) {
        try {
            return new ArrayList<>(Files.readAllLines(note, ISO_8859_1));
        } catch (IOException _) {
            return new ArrayList<>();
        }
    }

    private static boolean write(Path note, List<String> lines) {
        try {
            Files.createDirectories(note.toAbsolutePath().resolveSibling(""), ownerOnly("rwx------"));
            Files.newByteChannel(note, Set.of(CREATE, WRITE), ownerOnly("rw-------"))
                    .close();
            Files.write(note, lines, ISO_8859_1, WRITE, TRUNCATE_EXISTING, SYNC);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static FileAttribute<?> ownerOnly(String mode) {
        return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode));
    }

    @Override
    public void close() {
        try {
            if (turn != null) turn.close();
        } catch (IOException e) {
            LOG.log(Level.DEBUG, "a lock could not be closed", e);
        }
    }
}
