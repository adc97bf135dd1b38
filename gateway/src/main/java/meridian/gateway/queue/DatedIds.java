package meridian.gateway.queue;

import java.util.BitSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// A filter of the queued payments that wait only because of their dates. Stamped anew on its day, one of those looks
/// like an instant payment, and must not run out as one. The filter spares true instant payments a look at the disk.
/// Any thread may call it.
final class DatedIds {
    private static final int BITS = 1 << 23;

    /// Null while it has none.
    private volatile @Nullable BitSet present;

    /// Has what was added since the last sweep began.
    private @Nullable BitSet next;

    private volatile boolean isSwept;

    /// Whether a sweep has shown it what earlier processes have queued.
    boolean isSwept() {
        return isSwept;
    }

    boolean isEmpty() {
        return present == null;
    }

    synchronized boolean mayHave(UUID id) {
        BitSet bits = present;
        return bits != null && bits.get(bitOf(id, 0)) && bits.get(bitOf(id, 1));
    }

    synchronized void add(UUID id) {
        present = with(present, id);
        next = with(next, id);
    }

    /// A sweep has added every open row, so it forgets the others.
    synchronized void swept() {
        present = next;
        next = null;
        isSwept = true;
    }

    private static BitSet with(@Nullable BitSet given, UUID id) {
        BitSet bits = given == null ? new BitSet(BITS) : given;
        bits.set(bitOf(id, 0));
        bits.set(bitOf(id, 1));
        return bits;
    }

    /// A bank may number its UETRs in sequence.
    private static int bitOf(UUID id, int which) {
        long mixed = (id.getMostSignificantBits() * 0x9E3779B97F4A7C15L + id.getLeastSignificantBits())
                * (which == 0 ? 0xBF58476D1CE4E5B9L : 0x94D049BB133111EBL);
        return (int) (mixed >>> (Long.SIZE - Integer.numberOfTrailingZeros(BITS)));
    }
}
