package meridian.gateway.store;

import java.lang.System.Logger.Level;
import java.util.List;
import java.util.function.LongSupplier;
import meridian.client.store.SealedBackups;
import meridian.client.store.SealedBackups.Gap;
import org.jspecify.annotations.Nullable;

/// Says when to look at the backups again: each hour, and sooner while any could not be read. One thread looks, and
/// any may ask for the problem.
final class Gaps {
    private static final System.Logger LOG = System.getLogger(Gaps.class.getName());

    /// The pause is this share of the time for which the reads have failed.
    private static final int PAUSE_SHARE = 4;

    private final LongSupplier nanos;
    private boolean isAny;
    private long sinceNanos;
    private long lookedNanos;
    private volatile @Nullable String problem;

    Gaps(LongSupplier nanos) {
        this.nanos = nanos;
        lookedNanos = nanos.getAsLong();
    }

    void looked(List<Gap> found) {
        lookedNanos = nanos.getAsLong();
        if (!isAny) sinceNanos = lookedNanos;
        isAny = !found.isEmpty();
        String why = found.stream()
                .filter(gap -> !gap.mayBeUnfinished())
                .map(Gap::why)
                .findFirst()
                .orElse(null);
        if (why != null && problem == null) LOG.log(Level.WARNING, "a backup is kept, and is tried again: " + why);
        problem = why;
    }

    boolean isAny() {
        return isAny;
    }

    boolean isLookDue() {
        long hourNanos = SealedBackups.UNUSED_AFTER.toNanos();
        long pauseNanos = isAny ? Math.min(hourNanos, (lookedNanos - sinceNanos) / PAUSE_SHARE) : hourNanos;
        return nanos.getAsLong() - lookedNanos >= pauseNanos;
    }

    /// Null unless a backup that the store lists whole could not be read.
    @Nullable
    String problem() {
        return problem;
    }
}
