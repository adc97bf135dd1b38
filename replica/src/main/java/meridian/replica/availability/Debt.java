package meridian.replica.availability;

import java.util.List;
import meridian.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;

/// The batches that one member was asked for and has not delivered.
///
/// No timeout can tell a lost answer from one that waits in this node's own queue, where a repeat would add a copy
/// ahead of the offers that the node needs to catch up. But answers come in order. So a member that owes many is asked
/// again for only a single batch, whose arrival shows that nothing more is on its way.
final class Debt {
    static final int LIMIT_BATCHES = 16;

    private final long pauseNanos;
    private long owed;
    private long askedNanos;
    private @Nullable Hash askedLast;

    /// @param pauseNanos the least time between requests for a single batch
    Debt(long pauseNanos) {
        this.pauseNanos = pauseNanos;
    }

    /// Which of these batches, that were asked for before, the member may be asked for now.
    List<Hash> allows(List<Hash> batches, long nowNanos) {
        if (owed < LIMIT_BATCHES) return batches;
        return nowNanos - askedNanos < pauseNanos ? List.of() : List.of(batches.getLast());
    }

    void asked(List<Hash> batches, long nowNanos) {
        owed += batches.size();
        askedNanos = nowNanos;
        askedLast = batches.getLast();
    }

    void delivered(Hash batch) {
        owed = batch.equals(askedLast) ? 0 : Math.max(0, owed - 1);
    }
}
