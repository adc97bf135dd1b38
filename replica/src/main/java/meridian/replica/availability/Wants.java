package meridian.replica.availability;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.crypto.Hash;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.jspecify.annotations.Nullable;

/// When to ask whom for what blocks lack: after a short wait, since most of it is on its way; first the leader, then
/// each member in turn, and less often with each round. A want that is no longer repeated is forgotten.
public final class Wants {
    /// A header comes with this many of its ancestors at most.
    public static final int ANCESTORS = 64;

    private static final int MAX_DOUBLINGS = 3;

    /// Batches are asked for again only for this many blocks, the first that were wanted. A node that lacks more is
    /// slow to read, and each repeat would put another copy of a block into its own queue.
    private static final int MOST_REPEATED = 4;

    /// A block's header, or else its batches.
    public record Lack(Hash block, boolean isHeader) {}

    public record Request(int seat, Lack lack) {}

    /// What a header must be to be taken.
    ///
    /// @param vouched whether a quorum has voted for it or for a descendant
    /// @param ancestors how many more may follow it in the same answer
    public record Expected(long height, boolean vouched, int ancestors) {}

    private static final class Want {
        long dueNanos;
        long repeatedNanos;
        int attempts;

        @Nullable
        Expected expected;
    }

    private final Timing timing;
    private final int seats;
    private final int self;
    private final Map<Lack, Want> wants = new LinkedHashMap<>();

    public Wants(Timing timing, int seats, int self) {
        this.timing = timing;
        this.seats = seats;
        this.self = self;
    }

    /// A liar's word on the same hash never displaces a quorum's.
    public void header(Hash block, Expected expected, long nowNanos) {
        Want want = repeat(new Lack(block, true), nowNanos);
        if (want.expected == null || expected.vouched() || !want.expected.vouched()) want.expected = expected;
    }

    public void batches(Hash block, long nowNanos) {
        repeat(new Lack(block, false), nowNanos);
    }

    /// Null unless this very header is wanted.
    public @Nullable Expected expected(BlockHeader header) {
        Want want = wants.get(new Lack(header.hash(), true));
        Expected expected = want == null ? null : want.expected;
        return expected != null && expected.height() == header.height() ? expected : null;
    }

    /// The requests to send now.
    ///
    /// @param checkLagNanos a batch that seems to be missing may be this far back in the queue for its signature
    ///     check
    public List<Request> takeDue(
            Predicate<Lack> stillLacks, int leader, long roundTripNanos, long checkLagNanos, long nowNanos) {
        wants.entrySet()
                .removeIf(entry -> nowNanos - entry.getValue().repeatedNanos > timing.nanos(Span.IDLE_INTERVAL)
                        || !stillLacks.test(entry.getKey()));
        var requests = new ArrayList<Request>();
        int blocks = 0;
        for (var entry : wants.entrySet()) {
            Lack lack = entry.getKey();
            Want want = entry.getValue();
            if (!lack.isHeader() && ++blocks > MOST_REPEATED && want.attempts > 0) continue;
            if (nowNanos - want.dueNanos < (lack.isHeader() ? 0 : 2 * checkLagNanos)) continue;
            if ((leader + want.attempts) % seats == self) want.attempts++;
            requests.add(new Request((leader + want.attempts) % seats, lack));
            int doublings = Math.min(want.attempts++ / seats, MAX_DOUBLINGS);
            want.dueNanos = nowNanos + ((roundTripNanos + timing.nanos(Span.SILENCE)) << doublings);
        }
        return requests;
    }

    private Want repeat(Lack lack, long nowNanos) {
        Want want = wants.get(lack);
        if (want == null) {
            want = new Want();
            want.dueNanos = nowNanos + timing.nanos(Span.JITTER);
            wants.put(lack, want);
        }
        want.repeatedNanos = nowNanos;
        return want;
    }
}
