package meridian.replica.archive;

import static java.lang.System.Logger.Level.WARNING;

import java.time.Duration;
import java.util.function.LongSupplier;
import meridian.protocol.port.ObjectStoreException;
import org.jspecify.annotations.Nullable;

/// How one kind of call to the object store last went. After a failure it rests for a moment, so that callers are
/// turned away at once and do not each wait for a timeout. Any thread.
final class StoreHealth {
    private static final System.Logger LOG = System.getLogger(StoreHealth.class.getName());
    private static final Duration REST = Duration.ofSeconds(2);

    private record Failure(String cause, long nanos) {}

    private final LongSupplier clock;
    private volatile @Nullable Failure last;
    private volatile @Nullable Long succeededNanos;

    StoreHealth(LongSupplier clock) {
        this.clock = clock;
    }

    void failed(ObjectStoreException e) {
        if (last == null) LOG.log(WARNING, "the object store is failing: " + e.getMessage());
        last = new Failure(String.valueOf(e.getMessage()), clock.getAsLong());
    }

    void succeeded() {
        last = null;
        succeededNanos = clock.getAsLong();
    }

    /// Forgets a failure once calls of another kind have worked since, as this kind may not be made again for long.
    void follow(StoreHealth other) {
        Failure failure = last;
        Long worked = other.succeededNanos;
        if (failure != null && worked != null && worked - failure.nanos > REST.toNanos()) last = null;
    }

    boolean isResting() {
        Failure failure = last;
        return failure != null && clock.getAsLong() - failure.nanos < REST.toNanos();
    }

    /// Why the last call failed, if it did.
    @Nullable
    String failure() {
        Failure failure = last;
        return failure == null ? null : failure.cause;
    }
}
