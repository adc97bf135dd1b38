package meridian.gateway.courier;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.gateway.letter.Reach;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Spool;
import meridian.gateway.store.Spool.Side;
import org.jspecify.annotations.Nullable;

/// One message in a [Courier]'s hands, and where its copies are.
final class Errand {
    record Name(int receiver, Ticket.Ref ref) {}

    /// What is known of the transfer that it tells of.
    enum Payment {
        /// It is about to be signed, so the message only waits.
        INTENDED,
        /// An earlier life has left the message. It goes out, since no receiver shows one that is unpaid.
        DOUBTED,
        /// Or it tells of none.
        MADE
    }

    final Spool.Item item;

    /// Whether the last write to the spool has succeeded.
    CompletableFuture<Boolean> saving;

    /// The same for the backup store.
    CompletableFuture<Boolean> shelving = completedFuture(false);

    /// And for its [mark][KeptMarks].
    CompletableFuture<Boolean> marking;

    Reach reach = Reach.NOT_REACHED;
    Payment payment;
    boolean isLookingUp;

    /// The ledger time at which its id was first found unused, or 0.
    long unusedSinceMs;

    /// The same by the loop's clock.
    long unusedSinceNanos;

    /// Other files of this message. They stay until it ends, since its own may turn out to be damaged.
    final SequencedSet<Spool.Item> twins = new LinkedHashSet<>();

    /// On the disk of another process, be it the receiver's or this bank's.
    boolean isElsewhere;

    boolean seeksDisk;

    /// Counts the times that its repeats have begun anew.
    int round;

    /// Null until its letter has been read, and if it tells of none.
    @Nullable
    UUID transfer;

    /// Null while it waits in the spool for its turn or cannot be read, and once it has ended.
    byte @Nullable [] letter;

    /// Those who wait for it to be final. Each is run once.
    private final Set<Runnable> callers = new LinkedHashSet<>();

    Errand(Spool.Item item, boolean isFromDisk) {
        this.item = item;
        boolean tellsOfTransfer = item.side() == Side.PAID;
        saving = completedFuture(isFromDisk);
        marking = completedFuture(!tellsOfTransfer);
        payment = !tellsOfTransfer ? Payment.MADE : isFromDisk ? Payment.DOUBTED : Payment.INTENDED;
    }

    Name name() {
        return new Name(item.bank(), item.ref());
    }

    /// Whether the loss of any one disk cannot lose it.
    boolean isSafe() {
        int disks = (saving.getNow(false) ? 1 : 0) + (shelving.getNow(false) ? 1 : 0) + (isElsewhere ? 1 : 0);
        return reach == Reach.TAKEN || (item.side() == Side.PAID && disks >= 2);
    }

    /// Whether its sender can be told to stop.
    boolean isFinal() {
        return isSafe() && marking.getNow(false);
    }

    boolean isAwaited() {
        return !callers.isEmpty();
    }

    void await(Runnable caller) {
        callers.add(caller);
    }

    void release(Runnable caller) {
        if (callers.remove(caller)) caller.run();
    }

    void releaseAll() {
        List.copyOf(callers).forEach(this::release);
    }
}
