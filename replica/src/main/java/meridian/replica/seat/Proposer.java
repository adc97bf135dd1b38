package meridian.replica.seat;

import java.util.List;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Limits;
import meridian.protocol.message.ConsensusMessage.Beat;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.wire.Bytes;
import meridian.replica.availability.AvailabilityGate;
import meridian.replica.availability.Holdings;
import meridian.replica.consensus.BlockTree;
import meridian.replica.consensus.Consensus;
import meridian.replica.consensus.Link;
import meridian.replica.consensus.Path;
import meridian.replica.flow.FairSelector;
import meridian.replica.flow.InFlight;
import meridian.replica.flow.Pace;
import meridian.replica.liveness.Waste;
import meridian.replica.pool.ActPool;
import meridian.replica.pool.Heads;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.jspecify.annotations.Nullable;

/// Takes this node's turns: streams blocks on top of its own last one, without waiting for their votes, and then hands
/// over. [Pace] says when and how much, and [FairSelector] and [AvailabilityGate] say what.
final class Proposer {
    private static final int MAX_UNFINALIZED_BLOCKS = 128;

    private final Seat seat;
    private final NodeState node;
    private final Timing timing;
    private final Consensus consensus;
    private final BlockTree tree;
    private final Pace pace;
    private final LeaderWatch watch;
    private final Holdings holdings;
    private final AvailabilityGate gate;
    private final FairSelector selector;

    /// The view in which this node is in the middle of a turn, or zero.
    private long turnView;

    /// The quorum with the latest clocks may include members that do not vote, so after a failed view every clock
    /// is heeded. But only for a turn, since a liar could then hold ledger time still.
    private boolean heedsEveryClock;
    private boolean scheduled;
    private boolean isIdle;
    private long proposedNanos;
    private long busyNanos;
    private boolean beating;

    Proposer(Seat seat, NodeState node, Consensus consensus, BlockTree tree, Pace pace, LeaderWatch watch) {
        this.seat = seat;
        this.node = node;
        this.timing = node.timing();
        this.consensus = consensus;
        this.tree = tree;
        this.pace = pace;
        this.watch = watch;
        holdings = new Holdings(seat.committee(), seat.index());
        gate = new AvailabilityGate(timing, seat.committee().faults(), holdings);
        selector = new FairSelector(node.batches(), node.shares());
    }

    Holdings holdings() {
        return holdings;
    }

    void fetched(List<Batch> batches, int bySeat) {
        gate.fetched(batches, bySeat, tree.root().heads().byBank().size(), seat.now());
    }

    /// Whether this node leads and its chain is waiting for exactly this batch.
    boolean awaits(Batch batch) {
        Link newest = consensus.leader() == seat.index() ? consensus.newest() : null;
        if (newest == null) return false;
        Path path = tree.pathTo(newest.hash(), newest.height());
        return path.complete() && path.heads().of(batch.bank()).after(batch) != null;
    }

    /// Proposes as soon as the block interval allows, if it is this node's turn and there is anything to propose.
    void wake() {
        if (scheduled) return;
        long waitNanos = turnView == consensus.view() ? dueNanos() - seat.now() : 0;
        if (waitNanos > 0) proposeAfter(waitNanos);
        else propose();
    }

    private long dueNanos() {
        if (pace.lastWasFull()) return proposedNanos + pace.intervalNanos();
        return node.arrivals().cadence().nextBlockNanos(proposedNanos, pace.intervalNanos(), seat.now());
    }

    private void proposeAfter(long delayNanos) {
        scheduled = true;
        seat.after(delayNanos, () -> {
            scheduled = false;
            propose();
        });
    }

    private void propose() {
        long nowNanos = seat.now();
        Path path = consensus.assembleProposalBase();
        boolean first = turnView != consensus.view();
        if (path == null || (!first && path.height() - consensus.finalHeight() >= MAX_UNFINALIZED_BLOCKS)) return;
        if (first) begin(path, nowNanos);
        node.arrivals().collect();
        Heads heads = path.heads();
        var inFlight = new InFlight(heads.byBank().size(), tree.uncertified(path.block()));
        long budgetBytes = pace.budgetBytes(inFlight);
        gate.sendAhead(node.batches(), heads, node.load().isCongested(nowNanos), nowNanos)
                .forEach(batch -> seat.broadcast(new RelayedBatch(batch)));
        // A liar can leave a lock with no room above it, and voters then back only empty blocks.
        boolean hasRoom = tree.hasRoomAbove(path.block()) && path.height() < path.lastHeightWithRoom();
        List<Batch> batches = hasRoom ? select(heads, inFlight, nowNanos) : List.of();
        List<Bytes> acts = hasRoom ? affordableActs(path) : List.of();
        boolean due = nowNanos - proposedNanos >= timing.nanos(Span.IDLE_INTERVAL) || watch.isUrged();
        if (batches.isEmpty() && acts.isEmpty() && !due) {
            isIdle = budgetBytes > 0;
            if (isIdle) node.arrivals().awaitNext();
            return;
        }
        long waitNanos = isIdle && !node.arrivals().cadence().isSteady(nowNanos) ? pace.resume(nowNanos) : 0;
        isIdle = false;
        if (waitNanos > 0) {
            proposeAfter(waitNanos);
            return;
        }
        int next = watch.nextProposer();
        long timeMillis = node.windowPace().timeAfter(path, timeToStampMillis(), nowNanos);
        Block block = consensus.propose(timeMillis, batches, acts, next, nowNanos);
        pace.proposed(block.height(), batches.size(), block.sizeBytes(), budgetBytes, nowNanos);
        proposedNanos = nowNanos;

        if (!batches.isEmpty()) keepBeating(nowNanos);
        if (next != seat.index()) turnView = 0;
    }

    /// The next epoch's first block, with all that has waited since the block that ends this one, if anything has.
    @Nullable
    Block firstBlockAfter(Standing end) {
        long nowNanos = seat.now();
        node.arrivals().collect();
        var inFlight = new InFlight(end.banks().size(), List.of());
        List<Batch> batches = select(end.heads(), inFlight, nowNanos);
        if (batches.isEmpty()) return null;
        var start = ChainEnd.ofEpoch(end.roster().committee(), end.commit().block());
        long timeMillis = node.windowPace()
                .timeAfter(new Path(end.asRoot(), List.of(), true, List.of(), null), timeToStampMillis(), nowNanos);
        return start.childBlock(timeMillis, batches, List.of(), start.proposer(), null);
    }

    private List<Bytes> affordableActs(Path base) {
        return Waste.affordable(
                node.acts().waiting().stream()
                        .filter(waiting -> waiting.firstHeight() <= base.height() + 1)
                        .map(ActPool.Waiting::act)
                        .toList(),
                base.acts(),
                node.turns().spareBytes(seat.peer(seat.index())));
    }

    private List<Batch> select(Heads heads, InFlight inFlight, long nowNanos) {
        return selector.select(
                heads,
                pace.budgetBytes(inFlight),
                inFlight::assuredBytes,
                (batch, taken) -> gate.lets(batch, taken, nowNanos));
    }

    private void begin(Path base, long nowNanos) {
        Link parent = tree.get(base.block());
        // A view's first block is due at once, and a turn's when the last leader's next would have been.
        boolean follows = parent != null && parent.header().view() == consensus.view() && parent.signature() != null;
        proposedNanos =
                parent != null && follows ? parent.proposedNanos() : nowNanos - timing.nanos(Span.IDLE_INTERVAL);
        turnView = consensus.view();
        isIdle = false;
        heedsEveryClock = node.timeouts().failedViews() > 0;
    }

    private long timeToStampMillis() {
        int members =
                heedsEveryClock ? seat.committee().size() : seat.committee().quorum();
        long ownMillis = seat.wallMillis();
        long reachedMillis = node.health().timeReachedBy(members, ownMillis, seat.now());
        return Math.min(ownMillis, reachedMillis + Limits.CLOCK_LEAD_MILLIS / 2);
    }

    /// Voters expect to hear from this node at every tick, for an idle interval after its last batches: see
    /// [Silence].
    private void keepBeating(long nowNanos) {
        busyNanos = nowNanos;
        if (!beating) seat.after(timing.nanos(Span.TICK), this::beat);
        beating = true;
    }

    private void beat() {
        beating = seat.now() - busyNanos < timing.nanos(Span.IDLE_INTERVAL);
        if (!beating) return;
        long dueInNanos = proposedNanos + timing.nanos(Span.TICK) - seat.now();
        if (dueInNanos <= 0) seat.broadcast(new Beat());
        seat.after(dueInNanos <= 0 ? timing.nanos(Span.TICK) : dueInNanos, this::beat);
    }
}
