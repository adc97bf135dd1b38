package meridian.gateway.store;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Room;
import meridian.gateway.letter.Ticket;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// Keeps the messages that need no verdict through a restart, at both gateways, until a bank's system has taken them.
/// The ledger has at most their hashes, so nothing else could bring them back.
///
/// Any thread may call it. Calls take effect in their order, and are answered on another thread.
public interface Spool {
    /// Whether a message goes to the other bank or comes from it.
    enum Side {
        /// It moves nothing.
        TO,
        /// It tells of a transfer.
        PAID,
        FROM
    }

    /// One message, less its bytes.
    record Item(Side side, int bank, Ticket.Ref ref, long madeMs, int bytes) {
        public int weight() {
            return bytes + Room.OVERHEAD_BYTES;
        }
    }

    /// The place in the feed below which the bank's system has acknowledged every credit.
    record Mark(long height, int index, int restarts) implements Writable {
        public static final Mark ALL_OWED = new Mark(1, 0, 0);

        /// A ceremony can take back the heights of earlier restarts.
        static final Comparator<Mark> ORDER = Comparator.comparingInt(Mark::restarts)
                .thenComparingLong(Mark::height)
                .thenComparingInt(Mark::index);

        /// Its caller checks what follows it.
        static Optional<Mark> atStartOf(byte[] stored) {
            try {
                var in = new Reader(stored);
                return Optional.of(new Mark(Math.max(1, in.u64()), in.u32(), in.u32()));
            } catch (MalformedException _) {
                return Optional.empty();
            }
        }

        @Override
        public void write(Writer out) {
            out.u64(height).u32(index).u32(restarts);
        }
    }

    /// What other processes call the disk of a spool.
    @FunctionalInterface
    interface Disk {
        /// See [Spool#disk].
        long name();

        /// See [Spool#mayBeOn].
        default boolean mayBe(long named) {
            return named != Note.UNNAMED_DISK && named == name();
        }
    }

    /// Gives all messages, the oldest first, and again whenever any have been restored. It tries until it can.
    void list(Consumer<List<Item>> then);

    /// Gives null if it cannot be read just now, and no bytes if it is gone.
    void read(Item item, Consumer<byte @Nullable []> then);

    /// Completes with whether it would now survive a power cut.
    CompletableFuture<Boolean> put(Item item, byte[] letter);

    /// Completes with whether a backup on another disk has what was [#put].
    CompletableFuture<Boolean> shelve(Item item);

    /// Ends a message, so that no backup brings it back. A power cut may undo it.
    void remove(Item item);

    /// Gives up a copy that is damaged. One in a backup stays, and comes back from there.
    void discard(Item item);

    /// Whether a gateway of that bank runs in this process, so that its copy may be on this same disk.
    boolean isSharedWith(int bank);

    /// A name for its disk, by which another process sees that its own copy is no second one. It is
    /// [#Note.UNNAMED_DISK] if any
    /// other process will do.
    long disk();

    /// Whether the disk to which another process gives this name may be its own.
    boolean mayBeOn(long disk);

    /// Leaves a message that has run out to the operator, and counts it. A [#remove] does not reach it there.
    void setAside(Item item);
}
