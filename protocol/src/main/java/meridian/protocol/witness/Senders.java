package meridian.protocol.witness;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.port.Loop;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import org.jspecify.annotations.Nullable;

/// What each peer may cost a witness: memory, and checks of signatures that turn out to be forged.
///
/// A member's statements are never passed over for its forgeries, since it could hide a vote that way. At most f of
/// them lie, and any number of the others may.
final class Senders {
    /// A vote, with the objects that hold it.
    static final int STATEMENT_BYTES = 512;

    private static final long FULL_BYTES = 2 << 20;

    /// One page of a report.
    private static final long ASSURED_BYTES = 128 << 10;

    private static final long CROWDED_BYTES = 8 << 20;
    private static final int FORGERIES_PER_SECOND = 16;
    private static final Duration FORGERY_BURST = Duration.ofSeconds(2);

    private final Loop loop;
    private final Map<Peer, TokenBucket> forgeries = new ConcurrentHashMap<>();
    private volatile List<Peer.Node> members;
    private long failedChecks;

    Senders(Loop loop, List<Peer.Node> members) {
        this.loop = loop;
        this.members = members;
    }

    /// Only a COMMIT that names a committee is larger than a vote.
    static long bytesOf(Signed<?> signed) {
        return signed.statement() instanceof Commit commit && commit.endsEpoch()
                ? STATEMENT_BYTES + 2L * commit.encoded().length
                : STATEMENT_BYTES;
    }

    static long bytesOf(List<Signed<?>> statements) {
        long bytes = 0;
        for (Signed<?> signed : statements) bytes += bytesOf(signed);
        return bytes;
    }

    void follow(List<Peer.Node> committee) {
        members = committee;
    }

    /// Safe on any thread.
    boolean isMember(Peer peer) {
        return peer instanceof Peer.Node node && members.contains(node);
    }

    /// The room for a peer's statements that wait to be filed, and again for those that wait to be judged. Only a
    /// member keeps a full share when much is waiting, so the total hardly grows with the number of peers.
    /// Safe on any thread.
    long shareOf(Peer peer, long allWaitingBytes) {
        return allWaitingBytes < CROWDED_BYTES || isMember(peer) ? FULL_BYTES : ASSURED_BYTES;
    }

    /// Does work on what a peer sent, unless it has lately sent too many forgeries, and charges it those that the work
    /// finds.
    ///
    /// @param from null for what the witness found in its own stores
    void charging(@Nullable Peer from, Runnable work) {
        if (from == null || isMember(from)) {
            work.run();
            return;
        }
        TokenBucket bucket = forgeries.computeIfAbsent(
                from.principal(), _ -> new TokenBucket(FORGERIES_PER_SECOND, FORGERY_BURST, loop.nanoTime()));
        if (!bucket.hasTokens(loop.nanoTime())) return;
        long failedBefore = failedChecks;
        work.run();
        if (failedChecks > failedBefore) bucket.take(failedChecks - failedBefore, loop.nanoTime());
    }

    /// Notes the outcome of a check, and returns it.
    boolean checked(boolean isGenuine) {
        if (!isGenuine) failedChecks++;
        return isGenuine;
    }
}
