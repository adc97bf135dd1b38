package meridian.replica.availability;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.crypto.Hash;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.jspecify.annotations.Nullable;

/// When to ask whom for what blocks lack: after a short wait, since most of it is on its way; first the leader,
/// then each member that is heard in turn, and less often with each round. Repeats for batches are held back by
/// each member's [Debt]. A want that is no longer repeated is forgotten.
public final class Wants {
    /// A header comes with this many of its ancestors at most.
    public static final int ANCESTORS = 64;

    private static final int MAX_DOUBLINGS = 3;

    /// A block's header, or else its batches.
    public record Lack(Hash block, boolean isHeader) {}

    public record Request(int seat, Lack lack, List<Hash> hashes) {}

    /// What a header must be to be taken.
    ///
    /// @param vouched whether a quorum has voted for it or for a descendant
    /// @param ancestors how many more may follow it in the same answer
    public record Expected(long height, boolean vouched, int ancestors) {}

    private static final class Want {
        /// When it was last asked for, or else first wanted.
        long sinceNanos;

        long repeatedNanos;
        int attempts;

        @Nullable
        Expected expected;
    }

    private final Timing timing;
    private final int seats;
    private final int self;
    private final IntPredicate isGone;
    private final List<Debt> debts;
    private final Map<Lack, Want> wants = new LinkedHashMap<>();

    public Wants(Timing timing, int seats, int self, IntPredicate isGone) {
        this.isGone = isGone;
        this.timing = timing;
        this.seats = seats;
        this.self = self;
        this.debts = Stream.generate(() -> new Debt(2 * timing.nanos(Span.IDLE_INTERVAL)))
                .limit(seats)
                .toList();
    }

    /// A liar's word on the same hash never displaces a quorum's.
    public void header(Hash block, Expected expected, long nowNanos) {
        Want want = repeat(new Lack(block, true), nowNanos);
        if (want.expected == null || expected.vouched() || !want.expected.vouched()) want.expected = expected;
    }

    public void batches(Hash block, long nowNanos) {
        repeat(new Lack(block, false), nowNanos);
    }

    /// This node has read a batch that the member relayed.
    public void delivered(int seat, Hash batch) {
        debts.get(seat).delivered(batch);
    }

    /// Null unless this very header is wanted.
    public @Nullable Expected expected(BlockHeader header) {
        Want want = wants.get(new Lack(header.hash(), true));
        Expected expected = want == null ? null : want.expected;
        return expected != null && expected.height() == header.height() ? expected : null;
    }

    /// The requests to send now.
    ///
    /// @param missing the hashes of the header or the batches that are still lacking
    /// @param checkLagNanos a batch that seems to be missing may be this far back in the queue for its signature
    ///     check
    public List<Request> takeDue(
            Function<Lack, List<Hash>> missing, int leader, long roundTripNanos, long checkLagNanos, long nowNanos) {
        wants.entrySet()
                .removeIf(entry -> nowNanos - entry.getValue().repeatedNanos > timing.nanos(Span.IDLE_INTERVAL)
                        || missing.apply(entry.getKey()).isEmpty());
        var requests = new ArrayList<Request>();
        wants.forEach((lack, want) -> {
            long overdueNanos = nowNanos - want.sinceNanos - waitNanos(want.attempts, roundTripNanos);
            if (overdueNanos < (lack.isHeader() ? 0 : 2 * checkLagNanos)) return;
            List<Hash> lacking = missing.apply(lack);
            for (int attempt = want.attempts; attempt < want.attempts + seats; attempt++) {
                int seat = (leader + attempt) % seats;
                if (seat == self || isGone.test(seat)) continue;
                Debt debt = debts.get(seat);
                List<Hash> asked = lack.isHeader() || want.attempts == 0 ? lacking : debt.allows(lacking, nowNanos);
                if (asked.isEmpty()) continue;
                if (!lack.isHeader()) debt.asked(asked, nowNanos);
                requests.add(new Request(seat, lack, asked));
                want.sinceNanos = nowNanos;
                want.attempts = attempt + 1;
                return;
            }
        });
        return requests;
    }

    /// The ledger may be waiting for this node. So the wait has a cap, and follows the round trip as it is now: one
    /// that was measured during a fault must not outlast the fault.
    private long waitNanos(int attempts, long roundTripNanos) {
        if (attempts == 0) return timing.nanos(Span.JITTER);
        int doublings = Math.min((attempts - 1) / seats, MAX_DOUBLINGS);
        return Math.min((roundTripNanos + timing.nanos(Span.SILENCE)) << doublings, timing.nanos(Span.MAX_TIMEOUT));
    }

    private Want repeat(Lack lack, long nowNanos) {
        Want want = wants.get(lack);
        if (want == null) {
            want = new Want();
            want.sinceNanos = nowNanos;
            wants.put(lack, want);
        }
        want.repeatedNanos = nowNanos;
        return want;
    }
}
