package meridian.replica.consensus;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Descent;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Holding;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.ViewOpened;
import meridian.protocol.message.ConsensusMessage.VoteCertified;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.ConsensusMessage.WantBatches;
import meridian.protocol.message.ConsensusMessage.WantBlock;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullification;
import meridian.replica.pool.ActPool;
import meridian.replica.pool.Arrivals;
import meridian.replica.pool.BatchPool;
import meridian.replica.signing.SigningGuard;
import org.jspecify.annotations.Nullable;

/// One member's ordering for one epoch: checks what arrives, passes it to the part that it concerns, and moves them all
/// from view to view. Confined to the ordering loop.
public final class Consensus {
    private static final System.Logger LOG = System.getLogger(Consensus.class.getName());

    /// Bounds whatever a leader can do that no other rule notices.
    private static final long MAX_VIEW_NANOS = Duration.ofSeconds(55).toNanos();

    /// What outlives an epoch.
    public record Surroundings(
            OrderingSettings settings,
            Arrivals arrivals,
            BatchPool batches,
            ActPool acts,
            PeerHealth health,
            Patience patience,
            LongSupplier syncNanos,
            Predicate<PublicKey> provenCheat,
            Consumer<Block> execute,
            Consumer<Misbehaviour> accuse) {}

    private final Surroundings around;
    private final Seat seat;
    private final SigningGuard guard;
    private final Shared shared;
    private final Fetcher fetcher;
    private final BlockTree tree;
    private final Holdings holdings;
    private final Shortcuts shortcuts;
    private final Lender lender;
    private final Finalizer finalizer;
    private final LeaderWatch watch;
    private final Voter voter;
    private final Pacemaker pacemaker;
    private final Coalesced advancing;
    private @Nullable Proposer proposer;
    private long view;
    private Proposals proposals = new Proposals();
    private long resignedView;
    private long tickedNanos;

    /// The guard has entered this epoch.
    public Consensus(
            Surroundings around,
            Seat seat,
            SigningGuard guard,
            Executed root,
            long certifiedHeight,
            Runnable decisionDurable) {
        this.around = around;
        this.seat = seat;
        this.guard = guard;
        fetcher = new Fetcher(seat, around.arrivals());
        tree = new BlockTree(around.batches(), fetcher, root, certifiedHeight);

        shared = new Shared(
                seat,
                around.settings(),
                guard,
                around.arrivals(),
                around.batches(),
                around.acts(),
                tree,
                around.health(),
                around.patience());
        holdings = new Holdings(seat, around.batches());
        shortcuts = new Shortcuts(seat, holdings);
        lender = new Lender(seat, tree, around.batches(), shortcuts);
        finalizer = new Finalizer(shared, around.execute(), decisionDurable);
        watch = new LeaderWatch(shared, finalizer);
        voter = new Voter(shared, watch, finalizer);
        pacemaker = new Pacemaker(shared, this::open);
        advancing = new Coalesced(seat, this::advanceNow);
    }

    /// Starts voting, given the blocks that this key had backed before a restart.
    public void start(List<Block> journaled) {
        for (Block block : journaled) {
            if (block.header().epoch() == seat.epoch()) tree.add(block).kept = true;
        }
        measure(0);
        enterView();
        pacemaker.resend();
        seat.every(around.settings().tick(), this::tick);
        seat.every(around.settings().heartbeatInterval(), pacemaker::resend);
    }

    /// A message from the member in seat `from`. A vote counts only from its own signer.
    public void receive(int from, ConsensusMessage message, long arrivedNanos) {
        switch (message) {
            case Proposal proposal when proposal.seat() == from -> admit(proposal, arrivedNanos);
            case Voted(var vote) when vote.seat() == from -> voter.count(vote, false);
            case Nullified vote when vote.vote().seat() == from -> pacemaker.receive(vote);
            case ViewOpened(var nullification)
            when nullification.view() >= view && isValid(nullification) -> open(nullification);
            case VoteCertified(var certificate)
            when voter.isNews(certificate.statement()) && certificate.isValid(seat.domain(), seat.committee()) -> {
                guard.reach(certificate);
                if (guard.view() != view) enterView();
                voter.certified(certificate);
            }
            case Heartbeat _ -> pacemaker.weighSuspicions();
            case Holding holding -> holdings.heard(from, holding);
            case WantBlock(var block) -> lender.lendBlock(from, block);
            case WantBatches request -> lender.lendBatches(from, request);
            case FoundBlock found -> found(found, arrivedNanos);
            default -> {}
        }
    }

    /// Keeps a block of the current view that its leader has signed, unless it rivals another. That proves an offence.
    private void admit(Proposal proposal, long arrivedNanos) {
        BlockHeader header = proposal.header();
        Descent descent = header.descent();
        if (header.view() < view || proposal.seat() != seat.committee().leaderSeat(header.view()) || descent.endsTurn())
            return;
        Link known = tree.get(header.hash());
        if ((known != null && known.signature != null) || !opensItsView(header)) return;
        boolean inReach =
                header.view() == view && header.height() > tree.root().height() && header.height() <= voter.horizon();
        if (!inReach || !proposals.hasRoomFor(proposal) || !proposal.signed().isValid(seat.domain(), seat.committee()))
            return;
        Misbehaviour conflict = proposals.conflictWith(proposal);
        if (conflict != null) {
            around.accuse().accept(conflict);
            pacemaker.suspect(Grievance.CHEATING);
            return;
        }
        proposals.add(proposal);
        around.arrivals().collect();
        Link link = tree.add(header.hash(), header);
        link.signature = proposal.signature();
        voter.follow(link, arrivedNanos);
    }

    /// A view's first block must stand where its opening says, and that opening moves this node into the view.
    private boolean opensItsView(BlockHeader header) {
        Nullification opening = header.descent().opening();
        if (!header.descent().beginsView()) return opening == null;
        if (opening != null) {
            if (opening.view() != header.view() - 1 || !(opening.equals(guard.opening()) || isValid(opening)))
                return false;
            open(opening);
        }
        ChainEnd start = guard.startOfView(opening);
        return start != null && start.isContinuedBy(header);
    }

    private void found(FoundBlock found, long arrivedNanos) {
        BlockHeader header = found.header();
        if (!fetcher.wants(header) || header.epoch() != seat.epoch()) return;
        boolean vouched = fetcher.isVouchedFor(header);
        int ancestors = fetcher.ancestorsAfter(header);
        Proposal proposal = found.proposal();
        if (proposal != null) admit(proposal, arrivedNanos);
        if (vouched) tree.add(header.hash(), header);
        if (tree.get(header.hash()) == null) return;
        if (ancestors > 0
                && tree.get(header.parent()) == null
                && header.height() > tree.root().height() + 1)
            fetcher.wantBlock(
                    header.parent(), header.height() - 1, vouched || BlockTree.beginsView(header), ancestors - 1);
        advance();
    }

    /// A batch with a valid signature has arrived, from its bank or from a member.
    public void arrived(Batch batch) {
        tree.supply(batch);
    }

    /// Whether this node leads and its chain is waiting for exactly this batch.
    public boolean awaits(Batch batch) {
        return proposer != null && proposer.awaits(batch);
    }

    /// The state was replaced, and execution has forgotten whatever it was handed before.
    public void restored(Executed root) {
        tree.executed(root);
        finalizer.deliverFromRoot();
    }

    /// The block has been executed, and is the new root.
    public void executed(Executed root, BlockHeader block, Waste waste) {
        proposals.dropUpTo(root.height());
        if (block.view() == view) watch.executed(waste);
        finalizer.executed(root.block());
        tree.executed(root);
    }

    /// Whether this node's own ordering made the block final. Any other block came with its certificate.
    public boolean hasDecided(Hash block) {
        Link link = tree.get(block);
        return link != null && link.decided;
    }

    /// A certified result implies that its block is final.
    public void certified(Commit commit) {
        tree.certified(commit);
        proposals.dropUpTo(commit.height() - BlockTree.MAX_DEPTH);
        finalizer.reach(commit.block(), commit.height());
        voter.prune();
        releaseBatches(commit);
        if (proposer != null) proposer.certified(commit.height());
    }

    /// A gateway sends on as soon as it has a certificate. If this node's pool waited for its own execution, then it
    /// would overflow while that lags, and as leader it would starve the largest banks.
    private void releaseBatches(Commit certified) {
        if (certified.height() <= tree.root().height()) return;
        around.batches()
                .ordered(tree.pathTo(certified.block(), certified.height()).heads());
    }

    public void disconnected(Peer.Node peer) {
        if (peer.equals(seat.peer(shared.leaderSeat()))) judgeLeader();
    }

    /// Shows every member the newest finalization.
    public void shareFinalization() {
        voter.shareFinalization();
    }

    public boolean isFarBehind() {
        return tree.isFarBehind();
    }

    private boolean isValid(Nullification nullification) {
        return nullification.isValid(seat.domain(), seat.committee());
    }

    private void open(Nullification nullification) {
        guard.open(nullification);
        if (guard.view() == view) return;
        seat.broadcast(new ViewOpened(nullification));
        enterView();
    }

    private void enterView() {
        if (view != 0) shared.patience().viewChanged(seat.now());
        view = guard.view();
        Grievance reason = pacemaker.grievance();
        LOG.log(
                Level.INFO,
                () -> "epoch " + seat.epoch() + " view " + view + " is led by "
                        + seat.peer(shared.leaderSeat()).name()
                        + (reason == null ? "" : "; the last leader was " + reason));
        proposer = null;
        proposals = new Proposals();
        tree.dropUnbackedBefore(view);
        watch.enteredView();
        voter.enteredView();
        pacemaker.enteredView();
        if (shared.isLeader()) lead();
        else if (watch.isFurtherThanTheQuorum()) pacemaker.suspect(Grievance.SLOW);
        judgeLeader();
        pacemaker.weighSuspicions();
    }

    private void lead() {
        long ledView = view;
        ChainEnd start = guard.startOfView(guard.opening());
        boolean leads = start != null && guard.lead(() -> seat.post(() -> begin(ledView, start)));
        if (!leads) resignedView = view;
    }

    private void begin(long ledView, ChainEnd start) {
        if (view != ledView) return;
        proposer = new Proposer(shared, shortcuts, voter, start);
        proposer.wake();
    }

    private void tick() {
        measure(Math.max(0, seat.now() - tickedNanos - around.settings().tick().toNanos()));
        advanceNow();
        holdings.tell(shared.leaderSeat(), tree.root().heads().byBank().size());
        fetcher.tick(shared.leaderSeat(), shared.patience().roundTripNanos());
        judgeLeader();
    }

    private void measure(long lagNanos) {
        tickedNanos = seat.now();
        Committee committee = seat.committee();
        shared.patience()
                .measured(
                        tickedNanos,
                        committee.faults(),
                        around.health().quorumRoundTripNanos(committee),
                        around.syncNanos().getAsLong(),
                        lagNanos + around.arrivals().lagNanos(tickedNanos));
    }

    /// Does whatever the batches that have arrived make possible.
    public void advance() {
        advancing.request();
    }

    private void advanceNow() {
        around.arrivals().collect();
        finalizer.advance();
        voter.advance();
        if (proposer != null) proposer.wake();
    }

    private void judgeLeader() {
        Grievance grievance = grievance();
        if (grievance != null) pacemaker.suspect(grievance);
    }

    private @Nullable Grievance grievance() {
        if (watch.inViewNanos() > MAX_VIEW_NANOS) return Grievance.EXPIRED;
        if (shared.isLeader())
            return resignedView == view || tree.isFarBehind() ? Grievance.RESIGNED : watch.grievance();
        // If every leader looks gone, the pause keeps the views from spinning.
        if (shared.patience().isFailing()
                && watch.inViewNanos() < around.settings().baseTimeout().toNanos()) return null;
        if (around.provenCheat()
                .test(seat.committee().member(shared.leaderSeat()).votingKey())) return Grievance.CHEATING;
        return watch.isGone() ? Grievance.SILENT : watch.grievance();
    }
}
