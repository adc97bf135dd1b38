package meridian.gateway.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import meridian.client.store.DiskFaults;
import meridian.gateway.store.Spool.Mark;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.Writer;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// Keeps a [Mark] in two files and in the backup store. An older mark only repeats credits, and that of any gateway of
/// the bank holds for all. Only another bank's could hide a credit.
final class InboxMark {
    private static final System.Logger LOG = System.getLogger(InboxMark.class.getName());
    private static final int BYTES = encode(Mark.ALL_OWED).length;
    private static final Duration WAIT_FOR_STORE = Duration.ofSeconds(5);

    private final Path file;
    private final Path copy;

    /// It follows the mark in the copy. Release 5.0.0 takes nothing after it in the first file.
    private final byte[] owner;

    private final LetterShelf shelf;
    private volatile @Nullable Mark written;
    private volatile @Nullable Mark shelved;

    /// @param file whose name says whose it is
    InboxMark(Path file, LetterShelf shelf) {
        this.file = file;
        this.shelf = shelf;
        copy = file.resolveSibling("copy-of-" + file.getFileName());
        owner = file.getFileName().toString().getBytes(UTF_8);
    }

    /// See [Spool#mark]. With no sound file, it waits a moment for the store.
    @Nullable
    Mark read() {
        boolean isNew = Files.notExists(file) && Files.notExists(copy);
        Optional<Mark> found = (isNew ? Optional.<Mark>empty() : readFiles()).or(this::readShelved);
        if (found.isPresent() || isNew) return found.orElse(null);
        LOG.log(Level.ERROR, "no copy of " + file + " is sound, so the inbox tells every credit again");
        return Mark.ALL_OWED;
    }

    private Optional<Mark> readFiles() {
        byte[] first = bytesOf(file);
        byte[] second = bytesOf(copy);
        if (second.length > BYTES && !Arrays.equals(second, BYTES, second.length, owner, 0, owner.length)) {
            LOG.log(Level.WARNING, copy + " is damaged, or is another bank's");
            return Optional.empty();
        }
        return Stream.of(decode(file, first), decode(copy, second))
                .flatMap(Optional::stream)
                .min(Mark.ORDER);
    }

    private Optional<Mark> readShelved() {
        return CompletableFuture.supplyAsync(shelf::mark, LetterShelf.CALLERS)
                .completeOnTimeout(Optional.empty(), WAIT_FOR_STORE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private static byte[] bytesOf(Path file) {
        try {
            return DiskFaults.read(file);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file, e);
        }
    }

    private static Optional<Mark> decode(Path file, byte[] stored) {
        byte[] front = Arrays.copyOf(stored, Math.min(stored.length, BYTES));
        Optional<Mark> mark = Mark.atStartOf(front).filter(each -> Arrays.equals(front, encode(each)));
        // Release 5.0.0 has left no copy.
        if (mark.isEmpty() && Files.exists(file)) LOG.log(Level.WARNING, file + " is damaged");
        return mark;
    }

    /// It blocks, and says whether both files have it.
    boolean write(Mark mark) {
        try {
            DurableFiles.replace(file, encode(mark));
            DurableFiles.replace(copy, new Writer().raw(encode(mark)).raw(owner).toBytes());
            written = mark;
            return true;
        } catch (IOException e) {
            LOG.log(Level.ERROR, "cannot write " + file + ": " + e);
            return false;
        }
    }

    /// Gives the store the last mark that was written, unless it has a later one. It blocks.
    void shelve() {
        Mark mark = written;
        if (mark == null || mark.equals(shelved)) return;
        boolean isBehind = shelf.mark()
                .filter(stored -> Mark.ORDER.compare(stored, mark) >= 0)
                .isPresent();
        if (isBehind || shelf.putMark(mark)) shelved = mark;
    }

    private static byte[] encode(Mark mark) {
        return new Writer().put(mark).put(Sha256.of("inbox-mark/1", mark)).toBytes();
    }
}
