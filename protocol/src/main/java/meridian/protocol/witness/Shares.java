package meridian.protocol.witness;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import meridian.protocol.committee.Peer;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;

/// Divides memory among peers, so that none can take another's room and the total hardly grows with their number.
/// Each member has a full share. Any other peer is sure of one page of a report, and takes the rest from a common
/// pool. Safe to use from any thread.
final class Shares {
    /// A vote, with the objects that hold it.
    static final int STATEMENT_BYTES = 512;

    private static final long FULL_BYTES = 2 << 20;
    private static final long ASSURED_BYTES = 128 << 10;
    private static final long POOL_BYTES = 8 << 20;

    private final Predicate<Peer> isMember;
    private final Map<Peer, AtomicLong> takenBy = new ConcurrentHashMap<>();
    private final AtomicLong pooled = new AtomicLong();

    Shares(Predicate<Peer> isMember) {
        this.isMember = isMember;
    }

    /// Only a COMMIT that names a committee is larger than a vote.
    static long bytesOf(Signed<?> signed) {
        return signed.statement() instanceof Commit commit && commit.endsEpoch()
                ? STATEMENT_BYTES + 2L * commit.encoded().length
                : STATEMENT_BYTES;
    }

    /// Returns whether there was room. The peer is charged either way.
    boolean take(Peer peer, long bytes) {
        // A bank can open any number of sessions, one after another, so they are charged together.
        Peer payer = peer instanceof Peer.Gateway gateway ? new Peer.Gateway(gateway.bank(), 0) : peer;
        long taken = takenBy.computeIfAbsent(payer, _ -> new AtomicLong()).addAndGet(bytes);
        if (taken <= ASSURED_BYTES) return true;
        return taken <= FULL_BYTES && (isMember.test(peer) || pooled.addAndGet(bytes) <= POOL_BYTES);
    }

    void clear() {
        takenBy.clear();
        pooled.set(0);
    }
}
