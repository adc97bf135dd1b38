package meridian.replica.consensus;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

    void wantBlock(Hash block) {
        want(block, block).ancestors = Lender.ANCESTORS;
    }

    /// Makes room for the parent of a wanted header, which the same answer brings. A header vouches only for its
    /// parent's hash, so without a limit a liar could feed an endless chain of them.
    void expectParent(Hash child, Hash parent) {
        Want wanted = wants.get(child);
        if (wanted != null && wanted.ancestors > 0) want(parent, parent).ancestors = wanted.ancestors - 1;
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

    boolean wantsBlock(Hash block) {
        return block.equals(blockWanting(block));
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
