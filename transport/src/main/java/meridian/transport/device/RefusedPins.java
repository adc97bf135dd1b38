package meridian.transport.device;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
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

    /// Lets a process that has just got its turn write down when.
    private static final long LEAST_WAIT_NANOS = 500_000_000;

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

    /// A token may be slow to refuse, so a turn lasts as long as a login may. The lock's time says when it began, so
    /// that a process which hangs in its login does not make each newcomer wait anew.
    private void awaitTurn(Path lock) throws IOException {
        FileChannel channel = FileChannel.open(lock, CREATE, WRITE);
        turn = channel;
        long began = System.nanoTime();
        while (channel.tryLock() == null) {
            long ageMillis =
                    System.currentTimeMillis() - Files.getLastModifiedTime(lock).toMillis();
            if (System.nanoTime() - began > LEAST_WAIT_NANOS && Math.abs(ageMillis) > DeviceKey.FIRST_PATIENCE_MILLIS)
                return;
            LockSupport.parkNanos(POLL_NANOS);
        }
        channel.write(ByteBuffer.allocate(1), 0);
    }

    void requireUnlisted(String pin) throws DeviceException {
        requireNo(linesOf(pin));
    }

    /// The same for one writing of its file, which so costs one try however many processes have seen it.
    void requireUnlisted(String pin, long fileMillis) throws DeviceException {
        requireNo(line(pin, fileMillis)::equals);
    }

    private void requireNo(Predicate<String> line) throws DeviceException {
        List<Path> listing = listing(line);
        if (!listing.isEmpty()) throw DeviceException.refusedBefore(listing);
    }

    private List<Path> listing(Predicate<String> line) {
        return notes.stream().filter(note -> read(note).stream().anyMatch(line)).toList();
    }

    void add(String pin, long fileMillis) {
        String line = line(pin, fileMillis);
        if (!listing(line::equals).isEmpty()) return;
        int kept = 0;
        for (Path note : notes) {
            List<String> lines = read(note);
            lines.add(line);
            if (write(note, lines)) kept++;
        }
        if (kept == 0) LOG.log(Level.ERROR, "none of " + notes + " can be written, so a restart tries the PIN again");
    }

    void remove(String pin) {
        for (Path note : notes) {
            List<String> lines = read(note);
            if (lines.removeIf(linesOf(pin))) write(note, lines);
        }
    }

    private String line(String pin, long fileMillis) {
        return digest(pin) + " " + fileMillis;
    }

    private Predicate<String> linesOf(String pin) {
        String digest = digest(pin);
        return line -> line.startsWith(digest);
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
