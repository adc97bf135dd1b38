package meridian.replica.consensus;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.WantBatches;
import meridian.protocol.message.ConsensusMessage.WantBlock;
import meridian.replica.pool.Arrivals;
import org.jspecify.annotations.Nullable;

/// Asks for missing headers and batches: after a short wait, since most are on their way; first the leader, then each
/// member in turn. A want that the tree stops repeating is forgotten.
final class Fetcher {
    private static final long GRACE_NANOS = Duration.ofMillis(5).toNanos();
    private static final long RETRY_NANOS = Duration.ofMillis(30).toNanos();
    private static final long FORGET_NANOS = Duration.ofMillis(200).toNanos();

    private static final class Want {
        final Hash block;
        long dueNanos;
        long repeatedNanos;
        int attempts;
        /// For a header: its height, and whether a quorum has voted for it or for a descendant.
        long height;
        boolean vouched;
        /// How many more ancestors may follow this header before the tree has to ask again.
        int ancestors;

        Want(Hash block, long dueNanos) {
            this.block = block;
            this.dueNanos = dueNanos;
        }
    }

    private record Request(int seat, Hash block) {}

    private final Seat seat;
    private final Arrivals arrivals;
    /// By the hash of the batch, or of the block if the header is what is missing.
    private final Map<Hash, Want> wants = new LinkedHashMap<>();

    Fetcher(Seat seat, Arrivals arrivals) {
        this.arrivals = arrivals;
        this.seat = seat;
    }

    /// @param ancestors how many more may come in the same answer
    void wantBlock(Hash block, long height, boolean vouched, int ancestors) {
        Want want = want(block, block);
        if (vouched || !want.vouched) want.height = height;
        want.vouched |= vouched;
        want.ancestors = ancestors;
    }

    void wantBatch(Hash block, Hash batch) {
        want(block, batch);
    }

    /// Asks to be woken by the next batch, and says whether it is time to list all that the block lacks again.
    boolean awaitBatches(Link link) {
        arrivals.awaitNext();
        if (link.sought && seat.now() - link.soughtNanos < RETRY_NANOS) return false;
        link.sought = true;
        link.soughtNanos = seat.now();
        return true;
    }

    private Want want(Hash block, Hash missing) {
        long now = seat.now();
        Want want = wants.computeIfAbsent(missing, _ -> new Want(block, now + GRACE_NANOS));
        if (want.block.equals(block)) want.repeatedNanos = now;
        return want;
    }

    boolean wants(BlockHeader header) {
        Want want = wants.get(header.hash());
        return want != null && want.height == header.height();
    }

    int ancestorsAfter(BlockHeader header) {
        Want want = wants.get(header.hash());
        return want == null ? 0 : want.ancestors;
    }

    /// Whether a wanted header needs no signature of its own.
    boolean isVouchedFor(BlockHeader header) {
        Want want = wants.get(header.hash());
        return want != null && want.vouched;
    }

    @Nullable
    Hash blockWanting(Hash batch) {
        Want want = wants.get(batch);
        return want == null ? null : want.block;
    }

    void found(Hash hash) {
        wants.remove(hash);
    }

    void tick(int leaderSeat, long roundTripNanos) {
        long now = seat.now();
        wants.values().removeIf(want -> now - want.repeatedNanos > FORGET_NANOS);
        long queuedNanos = 2 * arrivals.lagNanos(now);
        var batches = new LinkedHashMap<Request, List<Hash>>();
        wants.forEach((hash, want) -> {
            if (now - want.dueNanos < (hash.equals(want.block) ? 0 : queuedNanos)) return;
            int holder = (leaderSeat + want.attempts++) % seat.committee().size();
            if (holder == seat.index())
                holder = (leaderSeat + want.attempts++) % seat.committee().size();
            want.dueNanos = now + RETRY_NANOS + roundTripNanos;
            if (hash.equals(want.block)) seat.send(holder, new WantBlock(hash));
            else
                batches.computeIfAbsent(new Request(holder, want.block), _ -> new ArrayList<>())
                        .add(hash);
        });
        batches.forEach((request, hashes) -> seat.send(request.seat(), new WantBatches(request.block(), hashes)));
    }
}
