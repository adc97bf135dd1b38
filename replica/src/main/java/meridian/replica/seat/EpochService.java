package meridian.replica.seat;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.CommitCertified;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Holding;
import meridian.protocol.message.ConsensusMessage.HoldingChanges;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Room;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.ConsensusMessage.WantBatches;
import meridian.protocol.message.ConsensusMessage.WantBlock;
import meridian.protocol.message.MonitorMessage.Lateness;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.roster.Roster;
import meridian.protocol.stage.Stage;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Vote;
import meridian.replica.availability.HoldingNews;
import meridian.replica.consensus.BlockTree;
import meridian.replica.consensus.Consensus;
import meridian.replica.consensus.Link;
import meridian.replica.consensus.Path;
import meridian.replica.consensus.Surroundings;
import meridian.replica.flow.LockStride;
import meridian.replica.flow.Pace;
import meridian.replica.liveness.Waste;
import meridian.replica.signing.Decision;
import meridian.replica.signing.SigningGuard;
import meridian.replica.stopwatch.Stopwatch;
import meridian.replica.timing.Span;
import org.jspecify.annotations.Nullable;

/// This node's service in one epoch's committee. It joins the voting mechanism to the parts that drive it, and holds
/// the one table of which message goes where.
final class EpochService {
    /// Whom to tell as the epoch ends: when this member has signed its last result, and when it has gathered the
    /// certificate of that.
    record Ending(Consumer<Standing> signed, Consumer<Certificate<Commit>> certified) {}

    /// With more unexecuted blocks than this, a vote costs too much to be cast for each proposal by itself.
    private static final int PROMPT_BLOCKS = 32;

    private final Seat seat;
    private final SigningGuard guard;
    private final NodeState node;
    private final Execution execution;
    private final ResultFeed feed;
    private final Ending ending;
    private final BlockTree tree;
    private final Consensus consensus;
    private final Pace pace;
    private final LockStride<Voted> stride;
    private final Rejoining rejoining;
    private final Heartbeats heartbeats;
    private final Rooms rooms;
    private final boolean sharesRoom;
    private final LeaderWatch watch;
    private final Proposer proposer;
    private final Fetcher fetcher;
    private final Certifier certifier;
    private final Coalesced advancing;
    private final Stopwatch stopwatch;

    /// An earlier life may have signed any result up to here.
    private final long signableBefore;

    /// When each block that is with execution was handed to it, by height.
    private final NavigableMap<Long, Long> decidedNanos = new TreeMap<>();
    private @Nullable Long termsChangedNanos;
    private long tickedNanos;
    private boolean hasUnreadProposal;

    /// Everything up to `standing` is certified.
    EpochService(
            Seat seat,
            SigningGuard guard,
            NodeState node,
            Execution execution,
            ResultFeed feed,
            Standing standing,
            Ending ending) {
        this.ending = ending;
        this.seat = seat;
        this.guard = guard;
        this.node = node;
        this.execution = execution;
        this.feed = feed;
        node.health().watch(seat.others(), seat.now());
        stopwatch = node.stopwatch();
        stopwatch.enteredEpoch(seat.committee().size());
        Decision decided = guard.decided();
        signableBefore = decided == null ? 0 : decided.height();
        feed.reach().seated(seat.epoch(), () -> guard.backedHeight(seat.epoch()));
        tellReach(standing);
        tree = new BlockTree(node.batches(), standing.asRoot(), node.timing().millis(Span.FAR_BEHIND));
        consensus = new Consensus(seat.domain(), seat.committee(), guard, tree, node.windowPace(), new Around());
        followWindow(standing);
        pace = node.pace();
        pace.inherit(pace.windowBytes()); // The blocks that it was timing are void.
        stride = new LockStride<>(node.timing(), seat.committee().size(), seat.now());
        rejoining = new Rejoining(seat, guard, tree, execution, node.timing().nanos(Span.HEARTBEAT_INTERVAL));
        heartbeats = new Heartbeats(seat, node, consensus, tree, guard, rejoining);
        rooms = new Rooms(seat, node, heartbeats::isGone);
        sharesRoom = standing.membership().hasFourthRules();
        watch = new LeaderWatch(
                seat, node, consensus, tree, heartbeats, standing.membership().hasNewForms());
        proposer = new Proposer(seat, node, consensus, tree, pace, watch);
        var news = new HoldingNews(node.timing(), standing.membership().hasNewForms());
        fetcher = new Fetcher(seat, node, consensus, tree, heartbeats, news);
        certifier = new Certifier(
                seat, guard, standing.height(), node.timing().nanos(Span.RESEND_INTERVAL), this::gathered);
        advancing = new Coalesced(seat, this::advanceNow);
    }

    /// Starts voting, given the blocks that this key had backed before a restart.
    void start(List<Block> journaled, @Nullable FirstBlock first) {
        measure(0);
        consensus.start(journaled);
        if (first != null) consensus.proposedAhead(first.block(), first.proposal(), seat.now());
        heartbeats.resend();
        tickAfter(node.timing().nanos(Span.TICK));
        seat.every(node.timing().nanos(Span.HEARTBEAT_INTERVAL), heartbeats::resend);
        if (sharesRoom)
            seat.every(node.timing().nanos(Span.HEARTBEAT_INTERVAL), () -> rooms.say(execution.roomBytes()));
        seat.every(node.timing().nanos(Span.RESEND_INTERVAL), () -> {
            if (certifier.resendIfStalled()) consensus.shareFinalization();
        });
    }

    Seat seat() {
        return seat;
    }

    boolean uses(@Nullable SigningGuard other) {
        return guard.equals(other);
    }

    /// Whether the block is in the journal because this member's own ordering made it final.
    boolean hasDecided(Commit commit) {
        return consensus.hasDecided(commit.block());
    }

    void signWhatIsDecided() {
        certifier.signWhatIsDecided();
    }

    @Nullable
    Block firstBlockAfter(Standing end) {
        return proposer.firstBlockAfter(end);
    }

    void standAside(boolean aside) {
        tree.standAside(aside);
    }

    boolean mayLeave() {
        return heartbeats.mayLeave(watch.hasTurn());
    }

    boolean isFarBehind() {
        return tree.isFarBehind();
    }

    /// A message of this epoch, or of none.
    void receive(Peer.Node from, ConsensusMessage message, long arrivedNanos) {
        int member = seat.committee().seatOf(from.name());
        if (member == Committee.NO_SEAT || member == seat.index()) return;
        stopwatch.heard(member, message, arrivedNanos);
        if (message instanceof Proposal) node.arrivals().collect();
        switch (message) {
            case Committed(var commit) when commit.seat() == member -> certifier.count(commit, false);
            case CommitCertified(var certificate) -> certifier.receive(certificate);
            case Heartbeat heartbeat -> {
                heartbeats.heard(member, heartbeat, arrivedNanos);
                consensus.receive(member, heartbeat, arrivedNanos);
                certifier.remind(member, heartbeat);
            }
            case Room(long bytes) -> rooms.heard(member, bytes);
            case Holding holding -> proposer.holdings().heard(member, holding.sequences());
            case HoldingChanges changes -> proposer.holdings().heard(member, changes);
            case WantBlock(var block) -> fetcher.lendBlock(member, block);
            case WantBatches request -> proposer.fetched(fetcher.lendBatches(member, request), member);
            case FoundBlock found -> fetcher.found(found, arrivedNanos);
            case Voted voted -> {
                if (!putsOff(member, voted)) consensus.receive(member, voted, arrivedNanos);
            }
            default -> consensus.receive(member, message, arrivedNanos);
        }
        watch.heard(member, message, arrivedNanos);
        if (hasUnreadProposal && message instanceof Proposal proposal && isNextToBack(proposal.header()))
            consensus.advance();
    }

    private boolean isNextToBack(BlockHeader block) {
        BlockHeader backed = consensus.backed();
        return backed != null
                && block.parent().equals(backed.hash())
                && block.descent().proposer() == consensus.leader()
                && block.height() - tree.root().height() <= PROMPT_BLOCKS;
    }

    /// A voted certificate needs a lock of its view, and under congestion members may not execute ahead.
    private boolean putsOff(int member, Voted voted) {
        Vote vote = voted.vote().statement();
        return vote.kind() == Vote.Kind.NOTARIZE
                && voted.vote().seat() == member
                && vote.view() == guard.lockRank().view()
                && !node.load().isCongested(seat.now())
                && stride.putsOff(member, voted, vote.height(), tree.root().height(), seat.now());
    }

    /// A bank holds this valid early certificate.
    void presented(Certificate<Outcome> certificate) {
        consensus.presented(certificate);
    }

    /// A batch with a valid signature has arrived, from its bank or from a member.
    void arrived(Batch batch) {
        tree.supply(batch);
    }

    /// A member has sent a batch, which the pool may have no use for. So the blocks that came before it are looked
    /// at first. Returns whether this node leads and is waiting for exactly that batch.
    boolean relayed(Peer.Node from, Batch batch) {
        fetcher.delivered(seat.committee().seatOf(from.name()), batch);
        if (hasUnreadProposal) advanceNow();
        return proposer.awaits(batch);
    }

    /// Something is known of a member that may be the leader.
    void judgeLeader() {
        watch.judge();
    }

    /// Does, soon, whatever the batches that have arrived make possible.
    void advance() {
        advancing.request();
    }

    private void advanceNow() {
        hasUnreadProposal = false;
        node.arrivals().collect();
        consensus.advance();
        Link newest = consensus.newest();
        if (newest != null) node.load().inFlight(tree.uncertifiedBytes(newest.hash()), watch.answerable(), seat.now());
        watch.advance();
        proposer.wake();
    }

    private void tickAfter(long pauseNanos) {
        seat.after(pauseNanos, () -> {
            tick(pauseNanos);
            tickAfter(node.timing().nanos(tree.isAside() ? Span.HEARTBEAT_INTERVAL : Span.TICK));
        });
    }

    private void tick(long pauseNanos) {
        measure(seat.now() - tickedNanos - pauseNanos);
        for (Voted voted : stride.due(seat.now()))
            consensus.receive(voted.vote().seat(), voted, seat.now());
        rejoining.advance();
        advanceNow();
        fetcher.tick();
        watch.tick();
    }

    private void measure(long lateNanos) {
        tickedNanos = seat.now();
        Committee committee = seat.committee();
        node.load().late(Math.max(lateNanos, node.arrivals().lagNanos(tickedNanos)), tickedNanos);
        node.load()
                .carries(
                        node.timeouts().roundTripNanos(),
                        tree.root().heads().byBank().size());
        node.silence().measured(node.health().farRoundTripNanos());
        node.load().synced(guard.syncs().usualNanos());
        node.timeouts()
                .othersSync(
                        node.health().quorumSyncNanos(committee.quorum(), tickedNanos),
                        node.health().quorumSyncNanos(committee.size(), tickedNanos));
        node.timeouts().farthestMember(node.health().quorumRoundTripNanos(committee.size(), tickedNanos));
        node.timeouts()
                .measured(
                        committee.faults(),
                        node.health().quorumRoundTripNanos(committee.quorum(), tickedNanos),
                        tickedNanos);
    }

    void restored(Standing standing) {
        consensus.restored(standing.asRoot());
        followWindow(standing);
    }

    private void followWindow(Standing root) {
        node.windowPace()
                .follow(
                        root.height(),
                        root.commit().timeMillis(),
                        root.membership().hasFifthRules(),
                        seat.now());
    }

    void executed(Standing standing, BlockHeader block, Waste waste, Supplier<List<BatchProof>> results) {
        Commit commit = standing.commit();
        if (commit.epoch() != seat.epoch()) return;
        long nowNanos = seat.now();
        stopwatch.ended(Stage.EXECUTE, commit.height(), nowNanos);
        Long sinceNanos = decidedNanos.get(commit.height());
        if (sinceNanos != null) node.load().executed(nowNanos - sinceNanos);
        // The lag that made it stand aside would otherwise still count at its return, and end that at once.
        else if (tree.isAside()) node.load().executed(0);
        decidedNanos.headMap(commit.height(), true).clear();
        Roster before = tree.root().roster();
        if (!standing.roster().banks().equals(before.banks())
                || !standing.roster().parameters().equals(before.parameters())) termsChangedNanos = nowNanos;
        consensus.executed(standing.asRoot(), block);
        followWindow(standing);
        rejoining.executed(block);
        heartbeats.executed(block);
        boolean termsJustChanged = termsChangedNanos != null
                && nowNanos - termsChangedNanos < node.timing().nanos(Span.MAX_TIMEOUT);
        long excessBytes = node.shares().room().excessBytes(standing.banks(), standing.roster(), commit.timeMillis());
        watch.executed(block, waste.bytes(termsJustChanged) + excessBytes);
        tellReach(standing);
        if (hasDecided(commit)) {
            certifier.sign(commit, signed -> {
                feed.committed(signed, results);
                stopwatch.committed(seat.index(), commit.height(), seat.now());
                if (commit.endsEpoch()) signedTheEnd(standing);
            });
        }
    }

    /// A lambda that has never run would cost its caller's compiled code, so rare ones have a method of their own.
    private void signedTheEnd(Standing end) {
        seat.post(() -> ending.signed().accept(end));
    }

    private void tellReach(Standing standing) {
        Commit executed = standing.commit();
        if (executed.epoch() == seat.epoch() && executed.endsEpoch())
            feed.reach().executed(seat.epoch() + 1, executed.height(), standing.banks());
        else if (executed.height() >= signableBefore)
            feed.reach().executed(seat.epoch(), executed.height(), standing.banks());
    }

    private void gathered(Certificate<Commit> certificate) {
        certified(certificate);
        execution.certified(certificate);
        if (certificate.statement().endsEpoch()) ending.certified().accept(certificate);
    }

    void certified(Certificate<Commit> certificate) {
        Commit commit = certificate.statement();
        if (commit.epoch() != seat.epoch() || !certifier.advance(certificate)) return;
        consensus.certified(certificate);
        stopwatch.certified(commit.height(), seat.now());
        // A gateway sends on as soon as it has a certificate. If the pool waited for this node's own execution, it
        // would overflow while that lags, and as leader this node would starve the largest banks.
        if (commit.height() > tree.root().height())
            node.batches().ordered(tree.pathTo(commit.block(), commit.height()).heads());
        pace.certified(commit.height(), node.timeouts().roundTripNanos(), seat.now());
        proposer.wake();
        feed.certified(certificate);
        if (commit.endsEpoch()) seat.broadcast(new CommitCertified(certificate));
    }

    OrderingReport.TermReport report() {
        return new OrderingReport.TermReport(
                seat.epoch(),
                consensus.view(),
                seat.peer(consensus.leader()).name(),
                certifier.height(),
                certifier.sinceCertificateNanos(),
                node.timeouts().roundTripNanos(),
                node.load().syncNanos(),
                seat.others().stream()
                        .map(peer -> node.health().report(peer, seat.now()))
                        .toList(),
                stopwatch.stages(),
                IntStream.range(0, seat.committee().size())
                        .mapToObj(this::latenessOf)
                        .toList());
    }

    private Lateness latenessOf(int member) {
        Peer.Node peer = seat.peer(member);
        long roundTripNanos = member == seat.index() ? 0 : node.health().roundTripNanos(peer);
        return stopwatch.latenessOf(member, peer.name(), roundTripNanos, seat.now());
    }

    private final class Around implements Surroundings {
        @Override
        public void broadcast(ConsensusMessage message) {
            seat.broadcast(message);
            stopwatch.sent(seat.index(), message, seat.now());
        }

        @Override
        public void post(Runnable task) {
            seat.post(task);
        }

        @Override
        public long wallMillis() {
            return seat.wallMillis();
        }

        @Override
        public long nanoTime() {
            return seat.now();
        }

        @Override
        public void changed() {
            advance();
        }

        @Override
        public void lacks(Path path) {
            fetcher.lacks(path);
        }

        @Override
        public void enteredView() {
            stride.enteredView();
            watch.enteredView();
        }

        @Override
        public void proposed(Link link) {
            hasUnreadProposal = true;
            stopwatch.proposed(link.header(), node.batches()::get, link.proposedNanos());
            if (link.header().descent().proposer() == consensus.leader()) {
                stopwatch.votesDue(link.header().rank(), link.proposedNanos());
                stride.proposed(link.height(), !link.header().acts().isEmpty());
            }
            watch.proposed(link);
        }

        @Override
        public void notarized(Vote vote) {
            stopwatch.ended(Stage.NOTARIZE, vote.height(), seat.now());
            watch.notarized(vote);
        }

        @Override
        public void finalized() {
            node.timeouts().finalized();
            stride.finalized(consensus.finalHeight());
        }

        @Override
        public void speculate(List<Block> chain) {
            execution.proposed(chain);
        }

        @Override
        public void execute(Block block) {
            decidedNanos.put(block.height(), seat.now());
            execution.finalized(block);
            stopwatch.finalized(block, seat.now());
        }

        @Override
        public void decisionDurable() {
            seat.post(certifier::signWhatIsDecided);
        }

        @Override
        public void caught(Misbehaviour proof) {
            node.cheats().add(proof.culprit(seat.committee()).votingKey());
            execution.accuse(proof);
            watch.judge();
        }
    }
}
