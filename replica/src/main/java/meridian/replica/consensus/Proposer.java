package meridian.replica.consensus;

import java.time.Duration;
import java.util.List;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Limits;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Bytes;
import meridian.replica.pool.ActPool;
import meridian.replica.pool.FairSelector;
import meridian.replica.pool.Heads;
import org.jspecify.annotations.Nullable;

/// Leads one view: streams blocks on top of its own last one, without waiting for their votes.
final class Proposer {
    private static final int MAX_UNFINALIZED_BLOCKS = 128;
    /// The rest of a block is room for the banks' assured shares.
    private static final int BUDGET_BYTES = Limits.BLOCK_BYTES / 2;

    private static final long CAUTION_NANOS = Duration.ofSeconds(3).toNanos();

    private static final int BURST_BATCHES = 16;
    private static final long BURST_SPACING_NANOS = Duration.ofMillis(50).toNanos();

    private final Shared shared;
    private final Seat seat;
    private final FairSelector selector;
    private final Pace pace;
    private final Shortcuts shortcuts;
    private final Voter voter;
    private final long view;
    private final long cautiousUntilNanos;
    private final @Nullable Nullification opening;
    private ChainEnd end;
    private boolean first = true;
    private boolean scheduled;
    private long proposedNanos;
    private long intervalNanos;
    private boolean isIdle;
    private long batchesSinceIdle;
    private long busySinceNanos;

    /// The guard has made the claim to lead durable.
    Proposer(Shared shared, Shortcuts shortcuts, Voter voter, ChainEnd start) {
        this.shared = shared;
        this.seat = shared.seat();
        this.selector = new FairSelector(shared.batches());
        this.pace = new Pace(shared.settings(), shared.patience());
        this.shortcuts = shortcuts;
        this.voter = voter;
        this.view = shared.guard().view();
        this.opening = shared.guard().opening();
        this.cautiousUntilNanos = seat.now() + (shared.patience().lastViewFailed() ? CAUTION_NANOS : 0);
        this.end = start;
    }

    /// Proposes as soon as the block interval allows, if there is then anything to propose.
    void wake() {
        if (scheduled) return;
        if (first || untilIntervalEndsNanos() <= 0) propose();
        else schedule();
    }

    void certified(long height) {
        pace.certified(height, seat.now());
        wake();
    }

    private void schedule() {
        if (!scheduled) proposeAfter(Math.max(0, untilIntervalEndsNanos()));
    }

    private void proposeAfter(long delayNanos) {
        scheduled = true;
        seat.after(delayNanos, () -> {
            scheduled = false;
            propose();
        });
    }

    private long untilIntervalEndsNanos() {
        return proposedNanos + intervalNanos - seat.now();
    }

    boolean awaits(Batch batch) {
        Path path = shared.tree().pathTo(end.block(), end.height());
        return path.complete() && path.heads().of(batch.bank()).after(batch) != null;
    }

    private void propose() {
        long startedNanos = seat.now();
        if (shared.guard().view() != view || shared.guard().hasNullified()) return;
        if (!first && end.height() - voter.finalizedHeight() >= MAX_UNFINALIZED_BLOCKS) return;
        shared.arrivals().collect();
        Path path = shared.tree().pathTo(end.block(), end.height());
        if (!path.complete()) return;
        Heads heads = path.heads();
        InFlight inFlight = shared.tree().inFlight(end.block());
        long room = pace.windowBytes() - inFlight.bytes();
        shortcuts.busy(isBusy(inFlight.bytes()));
        List<Batch> batches = selector.select(heads, Math.min(room, BUDGET_BYTES), inFlight::assuredBytes, shortcuts);
        List<Bytes> acts = shared.acts().waiting().stream()
                .map(ActPool.Waiting::act)
                .filter(act -> !path.carries(act))
                .limit(Limits.BLOCK_ACTS)
                .toList();
        boolean due = first
                || seat.now() - proposedNanos
                        >= shared.settings().idleInterval().toNanos();
        if (batches.isEmpty() && acts.isEmpty() && !due) {
            if (room > 0) shared.arrivals().awaitNext();
            isIdle = room > 0;
            return;
        }
        if (isIdle && awaitsRestOfBurst()) return;
        batchesSinceIdle += batches.size();
        long timeMillis = Math.max(path.timeMillis(), timeToStampMillis());
        Block block = end.childBlock(timeMillis, batches, acts, seat.index(), opening);
        boolean full = block.sizeBytes() >= BUDGET_BYTES || batches.size() == Limits.BLOCK_BATCHES;
        intervalNanos = full ? shared.settings().blockInterval().toNanos() : pace.intervalNanos();
        pace.proposed(block.height(), startedNanos, block.sizeBytes(), full || block.sizeBytes() >= room);
        shortcuts.busy(isBusy(inFlight.bytes() + block.sizeBytes()));
        publish(block, startedNanos);
    }

    /// Gateways that sign on a tick send in bursts. The first batch would get a block of its own, and
    /// the rest would wait an interval anyway. So after a spell like that, the first waits with them.
    private boolean awaitsRestOfBurst() {
        boolean wasBurst = batchesSinceIdle >= BURST_BATCHES && seat.now() - busySinceNanos < BURST_SPACING_NANOS;
        isIdle = false;
        batchesSinceIdle = 0;
        busySinceNanos = seat.now();
        if (wasBurst) proposeAfter(shared.settings().blockInterval().toNanos());
        return wasBurst;
    }

    private boolean isBusy(long inFlightBytes) {
        return inFlightBytes >= InFlight.ASSURED_BYTES || shared.patience().isStrained();
    }

    /// The quorum with the latest clocks may include members that do not vote. So after a failed view every clock is
    /// heeded for a while, but not for good, since a liar could then hold ledger time still.
    private long timeToStampMillis() {
        boolean cautious = seat.now() - cautiousUntilNanos < 0;
        return cautious ? shared.timeAcceptedBy(seat.committee().size()) : shared.acceptableTimeMillis();
    }

    private void publish(Block block, long startedNanos) {
        Signed<Vote> signed = shared.guard().propose(block.header());
        seat.broadcast(new Proposal(block.header(), signed.signature()));
        end = ChainEnd.at(block.header());
        first = false;
        proposedNanos = startedNanos;
        Link link = shared.tree().add(block);
        link.signature = signed.signature();
        voter.follow(link, proposedNanos);
        schedule();
    }
}
