package meridian.replica.seat;

import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Descent;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Beat;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.message.ConsensusMessage.Urge;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Doubt;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Vote;
import meridian.replica.consensus.BlockTree;
import meridian.replica.consensus.Consensus;
import meridian.replica.consensus.Link;
import meridian.replica.consensus.Path;
import meridian.replica.flow.InFlight;
import meridian.replica.flow.LockStride;
import meridian.replica.liveness.Doubts;
import meridian.replica.liveness.Obligations;
import meridian.replica.liveness.SlowLeader;
import meridian.replica.liveness.Understudies;
import meridian.replica.liveness.Urges;
import meridian.replica.pool.Heads;
import meridian.replica.pool.Pooled;
import meridian.replica.timing.Span;
import org.jspecify.annotations.Nullable;

/// Shows the liveness policies what happens to the leader, and carries out what they decide: it relays batches, raises
/// doubts, and has the view ended.
final class LeaderWatch {
    private static final System.Logger LOG = System.getLogger(LeaderWatch.class.getName());

    /// A look at a thousand banks' claims on every tick would take 15% of the ordering loop's work.
    private static final int TICKS_PER_LOOK_AT_MANY = 3;

    /// What is judged anew with each leader.
    ///
    /// @param baseHeight that of the block that handed the turn over
    /// @param neighbours a bit for each other seat in the leader's site
    private record Turn(int leader, long neighbours, long baseHeight, long sinceNanos, SlowLeader slow) {
        boolean isBeside(int member) {
            return (neighbours >> member & 1) != 0;
        }
    }

    /// What a member's block did wrong. That shows only once the turn may have passed on.
    private record Fault(Doubt doubt, int proposer, long foundNanos) {}

    private final Seat seat;
    private final NodeState node;
    private final Consensus consensus;
    private final BlockTree tree;
    private final Heartbeats heartbeats;
    private final boolean mayUrge;
    private final long seatedNanos;
    private final Map<Integer, Long> votedHeights = new HashMap<>();

    /// Those in whose turns views have ended since one last had a block executed.
    private final Set<Integer> deposed = new HashSet<>();

    /// The turns whose clocks have yet to start, since the block that began each is not final.
    private final Deque<Turn> untimed = new ArrayDeque<>();

    private Turn turn;
    private Obligations obligations;
    private Doubts doubts;
    private Urges urges;
    private long view;
    private long viewNanos;
    private long ticks;
    private boolean awaitsSilence;
    private long checkedHeight;
    private long notarizedHeight;
    private long countedNanos;
    private @Nullable Fault fault;

    /// Whose clock runs. A turn is over only once its last block is final.
    private int timed;

    /// Whether that member began this epoch. It goes on with its turn even if it had handed over in a void block.
    private boolean timedSinceEpochBegan;

    /// Why this node left the view. Doubts that come later are mostly the effect of that.
    private Doubt cause = Doubt.NONE;

    /// Whether that member is known to have had the block that it must build on, which liars could keep from it.
    private boolean wasReady;

    /// Whom this node's own doubt is against, if anyone can be blamed for it.
    private int blamed = Committee.NO_SEAT;

    /// @param mayUrge whether every member is of a release that knows an [Urge]
    LeaderWatch(
            Seat seat, NodeState node, Consensus consensus, BlockTree tree, Heartbeats heartbeats, boolean mayUrge) {
        this.seat = seat;
        this.node = node;
        this.consensus = consensus;
        this.tree = tree;
        this.heartbeats = heartbeats;
        this.mayUrge = mayUrge;
        urges = new Urges(node.timing(), seat.committee());
        seatedNanos = countedNanos = seat.now();
        turn = newTurn();
        obligations = newObligations(0);
        doubts = newDoubts();
    }

    void enteredView() {
        long nowNanos = seat.now();
        countTime();
        if (view != 0) ended(cause == Doubt.NONE ? doubts.cause(nowNanos) : cause, nowNanos);
        cause = Doubt.NONE;
        view = consensus.view();
        viewNanos = nowNanos;
        checkedHeight = 0;
        notarizedHeight = 0;
        fault = null;
        votedHeights.clear();
        doubts = newDoubts();
        // Members enter an epoch at different times, so its first leader gets as long as an idle one.
        obligations = newObligations(view == 1 ? node.timing().nanos(Span.IDLE_INTERVAL) : 0);
        turn = newTurn();
        if (node.timeouts().failedViews() > seat.committee().faults()) {
            node.turns().forgive();
            deposed.clear();
        }
        // With a failed view between, a liar could otherwise hold up the same transfers twice.
        if (deposed.contains(turn.leader())) fault = new Fault(Doubt.OUT_OF_TURN, Committee.NO_SEAT, nowNanos);
        untimed.clear();
        startClock(turn);
        timedSinceEpochBegan = view == 1;
        LOG.log(
                Level.INFO,
                "epoch " + seat.epoch() + " view " + view + " is led by "
                        + seat.peer(timed).name());
        heartbeats.latest().forEach((member, heartbeat) -> note(member, heartbeat, nowNanos));
        judge();
    }

    private void ended(Doubt why, long nowNanos) {
        node.timeouts().viewChanged(nowNanos);
        node.leaving().viewEnded();
        if (why != Doubt.EXPIRED && timed != consensus.leader()) deposed.add(timed);
        node.viewChanges().merge(why, 1L, Long::sum);
        Doubt own = doubts.of(seat.index(), nowNanos);
        int doubted = own == Doubt.RESIGNED || own == Doubt.SILENT ? turn.leader() : timed;
        if (own != Doubt.NONE && why != Doubt.EXPIRED) node.health().failed(seat.peer(doubted), nowNanos);
        if (blamed != Committee.NO_SEAT && own != Doubt.NONE) node.health().demote(seat.peer(blamed), nowNanos);
        LOG.log(
                Level.INFO,
                "view " + view + " ended in the turn of " + seat.peer(timed).name() + ": " + why);
    }

    private Doubts newDoubts() {
        return new Doubts(node.timing(), seat.committee().faults(), seat.index(), node.timeouts()::roundTripNanos);
    }

    private Obligations newObligations(long quietNanos) {
        return new Obligations(
                node.timing(), node.timeouts(), node.load(), consensus.finalHeight(), quietNanos, seat.now());
    }

    private Turn newTurn() {
        long nowNanos = seat.now();
        node.silence().reset();
        BlockHeader base = consensus.backed();
        return new Turn(
                consensus.leader(),
                Understudies.neighboursOf(
                        consensus.leader(), seat.committee(), tree.root().roster()),
                base == null ? 0 : base.height(),
                nowNanos,
                new SlowLeader(node.timing(), node.timeouts(), seat.committee().faults(), nowNanos));
    }

    /// Follows the turn to the next leader, if it has passed.
    void advance() {
        countTime();
        checkHandovers();
        if (consensus.leader() != turn.leader()) {
            if (consensus.leader() == seat.index()) heartbeats.inheritWindow(turn.leader());
            if (urges.include(seat.index())) judgeLastBlock();
            obligations.turnPassed();
            turn = newTurn();
            untimed.add(turn);
        }
        while (!untimed.isEmpty()
                && consensus.finalHeight() >= untimed.getFirst().baseHeight()) startClock(untimed.removeFirst());
    }

    /// A censor that hands over when it is urged would otherwise never be found out.
    private void judgeLastBlock() {
        Link newest = consensus.newest();
        if (newest != null && !isLeader() && claimBatches(newest))
            fault = new Fault(Doubt.WITHHOLDING, turn.leader(), seat.now());
    }

    private void startClock(Turn next) {
        timed = next.leader();
        timedSinceEpochBegan = false;
        urges = new Urges(node.timing(), seat.committee());
        wasReady = votedHeights.getOrDefault(timed, -1L) >= next.baseHeight();
        node.turns().began(seat.peer(timed));
    }

    private void countTime() {
        long nowNanos = seat.now();
        node.turns().held(nowNanos - countedNanos);
        countedNanos = nowNanos;
    }

    /// Hand-overs are judged as the chain passes them, since their senders decide when they arrive.
    private void checkHandovers() {
        BlockHeader backed = consensus.backed();
        for (BlockHeader block = backed; block != null && block.view() == view && block.height() > checkedHeight; ) {
            Descent descent = block.descent();
            if (descent.endsTurn()
                    && descent.proposer() != seat.index()
                    && mayJudge(block)
                    && !heartbeats.acceptsSuccessor(descent.proposer(), descent.successor()))
                fault = new Fault(Doubt.OUT_OF_TURN, descent.proposer(), seat.now());
            Link parent = descent.beginsView() ? null : tree.get(block.parent());
            block = parent == null ? null : parent.header();
        }
        if (backed != null) checkedHeight = Math.max(checkedHeight, backed.height());
    }

    /// A node that has just taken its seat has not heard whom the members skip. And once the successor's blocks are
    /// executed, it counts among the last leaders. The quorum that voted for those has judged in time.
    private boolean mayJudge(BlockHeader handover) {
        return seat.now() - seatedNanos >= node.timing().nanos(Span.DOUBT)
                && handover.height() >= tree.root().height()
                && !tree.isFarBehind();
    }

    void proposed(Link link) {
        advance();
        Descent descent = link.header().descent();
        if (descent.proposer() != turn.leader() || isLeader()) return;
        // The leader may enter the epoch last, and until then sends only void blocks, which never get here.
        boolean mayBeAhead = view == 1 && link.height() == seat.committee().firstHeight();
        if (link.header().batches().isEmpty() || mayBeAhead) return;
        node.silence().busy(turn.leader(), link.proposedNanos());
        awaitSilence();
    }

    /// The blocks that a lock passes over are taken to have needed as long from their proposal.
    void notarized(Vote vote) {
        long floor = Math.max(notarizedHeight, vote.height() - LockStride.BLOCKS);
        notarizedHeight = vote.height();
        Link top = tree.get(vote.block());
        if (top == null || node.load().isCongested(seat.now())) return;
        for (Link link = tree.get(top.header().parent());
                link != null && link.height() > floor && link.signature() != null && top.signature() != null;
                link = tree.get(link.header().parent())) {
            timeBatches(link, seat.now() - Math.max(0, top.proposedNanos() - link.proposedNanos()));
        }
        timeBatches(top, seat.now());
    }

    private void timeBatches(Link link, long notarizedNanos) {
        if (link.header().descent().proposer() != turn.leader()) return;
        var batches = new ArrayList<Pooled>(link.header().batches().size());
        for (Hash hash : link.header().batches()) {
            Pooled pooled = node.batches().get(hash);
            if (pooled != null) batches.add(pooled);
        }
        if (turn.slow().notarized(batches, notarizedNanos)) node.health().demote(seat.peer(turn.leader()), seat.now());
    }

    void executed(BlockHeader block, long wasteBytes) {
        if (block.version() == 1) return;
        int proposer = block.descent().proposer();
        boolean pads = node.turns()
                .led(seat.peer(proposer), wasteBytes, seat.committee().faults());
        // A liar can end the view before its padding is final, and no doubt is then raised against it.
        if (pads) node.health().demote(seat.peer(proposer), seat.now());
        if (block.view() != view) return;
        deposed.clear();
        wasReady |= proposer == timed;
        if (!pads) return;
        fault = new Fault(Doubt.PADDING, proposer, seat.now());
        judge();
    }

    void heard(int member, ConsensusMessage message, long arrivedNanos) {
        node.silence().heard(member, arrivedNanos);
        if (turn.isBeside(member)) node.silence().heardItsSite(arrivedNanos);
        if (message instanceof Heartbeat heartbeat) note(member, heartbeat, arrivedNanos);
        if (message instanceof Urge urge && urge.equals(urge())) urges.heard(member, seat.now());
        if (message instanceof Voted(var vote) && vote.statement().view() == view)
            votedHeights.merge(member, vote.statement().height(), Math::max);
        boolean ownSilenceEnds = (member == turn.leader() || turn.isBeside(member))
                && doubts.of(seat.index(), seat.now()) == Doubt.SILENT;
        if (ownSilenceEnds || message instanceof Nullified || (message instanceof Heartbeat beat && beat.suspects()))
            judge();
    }

    private void note(int member, Heartbeat heartbeat, long nowNanos) {
        if (heartbeat.view() == view) doubts.heard(member, heartbeat.doubt(), nowNanos);
    }

    void tick() {
        if (turn.isBeside(seat.index())) beatForLeader();
        Link newest = consensus.newest();
        // Every bank's batches wait for a leader that has stopped, and relaying them would only delay its replacement.
        boolean isHeard = doubts.of(seat.index(), seat.now()) != Doubt.SILENT
                && !node.silence().isExcused(seat.now());
        boolean isDue = isHeard
                && (ticks++ % TICKS_PER_LOOK_AT_MANY == 0
                        || tree.root().heads().byBank().size() <= Roster.FEW_BANKS);
        if (newest != null && isDue && !isLeader() && !tree.isFarBehind() && claimBatches(newest))
            raise(Doubt.WITHHOLDING);
        if (mayUrge && !tree.isFarBehind()) urgeIfLate(seat.now());
        judge();
    }

    /// Votes dry up soon after the proposals, and the others would then take this site for dark.
    private void beatForLeader() {
        node.silence().heardItsSite(seat.now());
        if (node.silence().isExcused(seat.now())) seat.broadcast(new Beat());
    }

    private void urgeIfLate(long nowNanos) {
        boolean isLate = timed == turn.leader()
                && node.patience()
                        .runsOut(
                                seat.peer(timed),
                                turn.sinceNanos(),
                                tree.root().heads(),
                                seat.committee().faults(),
                                nowNanos);
        if (!(isLate || urges.include(seat.index())) || !urges.isDueFrom(seat.index(), nowNanos)) return;
        urges.heard(seat.index(), nowNanos);
        seat.broadcast(urge());
    }

    private Urge urge() {
        return new Urge(seat.epoch(), view, timed);
    }

    /// Whether this node must hand over at once.
    boolean isUrged() {
        return timed == seat.index() && urges.mustBeObeyed(seat.now());
    }

    int nextProposer() {
        return heartbeats.nextProposer(isUrged());
    }

    /// Under congestion, and while a block is not whole here, the leader answers only for the blocks that are.
    private boolean claimBatches(Link newest) {
        long nowNanos = seat.now();
        Path path = tree.pathTo(newest.hash(), newest.height());
        if (path.height() < consensus.finalHeight()) heartbeats.trails();
        Link whole = tree.get(path.block());
        long asOfNanos = path.complete() && !node.load().isCongested(nowNanos)
                ? nowNanos
                : whole == null || whole.signature() == null ? turn.sinceNanos() : whole.proposedNanos();
        Heads heads = path.heads();
        var inFlight = new InFlight(heads.byBank().size(), tree.uncertified(newest.hash()));
        obligations.measured(node.health().credibleRoundTripNanos(seat.peer(turn.leader())));
        var verdict = obligations.claim(
                node.batches(), node.shares(), new Obligations.Chain(heads, inFlight, asOfNanos), nowNanos);
        verdict.relay().forEach(batch -> seat.send(turn.leader(), new RelayedBatch(batch)));
        return verdict.withheld();
    }

    /// The look comes behind all that has arrived meanwhile, and allows for its own lateness.
    private void awaitSilence() {
        OptionalLong ripening = doubts.ripeningNanos(seat.now());
        OptionalLong deadline = ripening.isPresent() ? ripening : silenceDeadline();
        if (awaitsSilence || deadline.isEmpty() || deadline.getAsLong() - seat.now() <= 0) return;
        awaitsSilence = true;
        seat.after(
                deadline.getAsLong() - seat.now(),
                () -> seat.post(() -> {
                    awaitsSilence = false;
                    long lateNanos = seat.now() - deadline.getAsLong();
                    if (lateNanos > node.timing().nanos(Span.JITTER))
                        node.load().late(lateNanos, seat.now());
                    judge();
                }));
    }

    /// When to give notice that the leader is silent.
    private OptionalLong silenceDeadline() {
        long nowNanos = seat.now();
        return node.load().isCongested(nowNanos)
                ? OptionalLong.empty()
                : node.silence().deadlineNanos(node.load().lagNanos(nowNanos) - doubts.noticeNanos());
    }

    void judge() {
        advance();
        Link newest = consensus.newest();
        obligations.progressed(
                consensus.finalHeight(),
                newest == null ? 0 : newest.height(),
                newest == null ? 0 : newest.proposedNanos(),
                seat.now());
        Doubt found = findDoubt(seat.now());
        if (found != Doubt.SILENT && !tree.isFarBehind())
            node.timeouts().awaited(seat.peer(timed), obligations.awaitedNanos(seat.now()), seat.now());
        raise(found);
        awaitSilence();
    }

    void raise(Doubt found) {
        long nowNanos = seat.now();
        if (blamed == Committee.NO_SEAT || doubts.of(seat.index(), nowNanos) == Doubt.NONE) blamed = blame(found);
        doubts.found(found, nowNanos);
        heartbeats.say(doubts.of(seat.index(), nowNanos));
        if (!doubts.endTheView(consensus.nullifiers(), nowNanos)) return;
        if (cause == Doubt.NONE) cause = doubts.cause(nowNanos);
        consensus.nullify();
    }

    /// Liars can end a view in anyone's turn, so only what this node saw for itself counts against a member.
    private int blame(Doubt found) {
        Fault shown = standingFault(seat.now());
        if (found == Doubt.NONE || found == Doubt.EXPIRED || found == Doubt.RESIGNED) return Committee.NO_SEAT;
        if (shown != null) return shown.proposer();
        return wasReady && (timed == turn.leader() || found == Doubt.OUT_OF_TURN) ? timed : Committee.NO_SEAT;
    }

    private Doubt findDoubt(long nowNanos) {
        int leader = turn.leader();
        if (heartbeats.wantsAnotherView(viewNanos)) return Doubt.EXPIRED;
        Fault shown = standingFault(nowNanos);
        if (shown != null) return shown.doubt();
        if (isLeader()) return heartbeats.canLead() ? obligations.overdue(nowNanos) : Doubt.RESIGNED;
        if (tree.isAside()) return Doubt.NONE;
        if (node.cheats().contains(seat.committee().member(leader).votingKey())) return Doubt.CHEATING;
        if (heartbeats.isGone(leader) || silenceDeadline().stream().anyMatch(deadline -> nowNanos - deadline >= 0))
            return Doubt.SILENT;
        if (doubts.of(leader, nowNanos) == Doubt.RESIGNED
                || consensus.nullifiers().contains(leader)) return Doubt.RESIGNED;
        Doubt stalled = obligations.overdue(nowNanos);
        // A node that is far behind may not know whose turn it is.
        if (stalled != Doubt.NONE || tree.isFarBehind()) return stalled;
        long enteringNanos = timedSinceEpochBegan ? node.timing().nanos(Span.IDLE_INTERVAL) : 0;
        return node.turns().isOverdrawn(seat.peer(timed), node.timeouts().blockNanos(nowNanos) + enteringNanos)
                        || urges.areIgnoredFor(node.timeouts().handoverNanos(nowNanos), nowNanos)
                ? Doubt.OUT_OF_TURN
                : Doubt.NONE;
    }

    private @Nullable Fault standingFault(long nowNanos) {
        return fault != null && nowNanos - fault.foundNanos() < node.timing().nanos(Span.TURN) ? fault : null;
    }

    /// The member whose clock runs.
    Peer.Node answerable() {
        return seat.peer(timed);
    }

    /// Whether this node leads, or the block that ended its turn is not final yet.
    boolean hasTurn() {
        return consensus.leader() == seat.index() || timed == seat.index();
    }

    private boolean isLeader() {
        return turn.leader() == seat.index();
    }
}
