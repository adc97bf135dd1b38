package meridian.replica.consensus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.ClockReading;
import meridian.protocol.chain.Clocks;
import meridian.protocol.chain.CompactHeader;
import meridian.protocol.chain.Opening;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.EarlyCertified;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.ViewEnded;
import meridian.protocol.message.ConsensusMessage.VoteCertified;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Bytes;
import meridian.replica.signing.SigningGuard;
import org.jspecify.annotations.Nullable;

/// One member's voting in one epoch: checks what arrives, passes it to the part that it concerns, and moves them all
/// from view to view. Confined to the ordering loop.
public final class Consensus {
    private final SigningDomain domain;
    private final Committee committee;
    private final SigningGuard guard;
    private final BlockTree tree;
    private final WindowPace pace;
    private final Surroundings around;
    private final Finalizer finalizer;
    private final Readings readings;
    private final Voter voter;
    private final Pacemaker pacemaker;
    private final Map<Integer, Proposals> proposals = new HashMap<>();
    private final Inheritance inheritance;
    private long view;

    /// The opening for which [#assembleProposalBase] last found the way.
    private @Nullable Opening chosen;

    /// The highest block of the view that a quorum is known to back.
    private @Nullable BlockHeader agreed;

    /// The guard has entered this epoch.
    public Consensus(
            SigningDomain domain,
            Committee committee,
            SigningGuard guard,
            BlockTree tree,
            WindowPace pace,
            Surroundings around) {
        this.domain = domain;
        this.committee = committee;
        this.guard = guard;
        this.tree = tree;
        this.pace = pace;
        this.around = around;
        finalizer = new Finalizer(tree, guard, around);
        readings = new Readings(domain, committee, guard);
        voter = new Voter(domain, committee, guard, tree, finalizer, readings, pace, around);
        pacemaker = new Pacemaker(domain, committee, guard, tree, around, this::moveOn);
        inheritance = new Inheritance(committee, tree);
    }

    /// Starts voting, given the blocks that this key had backed before a restart.
    public void start(List<Block> journaled) {
        for (Block block : journaled) {
            if (block.header().epoch() == committee.epoch()) tree.add(block).kept = true;
        }
        enterView();
    }

    /// A message from the member in seat `from`. A vote or a proposal counts only from its own signer.
    public void receive(int from, ConsensusMessage message, long arrivedNanos) {
        switch (message) {
            case Proposal proposal when proposal.seat() == from -> admit(proposal, arrivedNanos);
            case Voted(var vote) when vote.seat() == from -> voter.count(vote, false);
            case Nullified vote when vote.vote().seat() == from -> pacemaker.receive(vote);
            case Heartbeat beat -> readings.heard(from, beat.reading());
            case ViewEnded(var nullification) -> moveOnIfValid(nullification);
            case VoteCertified(var certificate)
            when voter.isNews(certificate.statement()) && certificate.isValid(domain, committee) -> {
                guard.reach(certificate);
                if (guard.view() != view) enterView();
                voter.certified(certificate);
            }
            case EarlyCertified(var certificate)
            when isNews(certificate) && certificate.isValid(domain, committee) -> voter.certifiedEarly(certificate);
            default -> {}
        }
    }

    /// Takes a valid early certificate from a bank for a finalization. This member then votes no more at its height,
    /// so it shows the certificate to the others, who may have been counting on that vote.
    public void presented(Certificate<Outcome> certificate) {
        if (!isNews(certificate)) return;
        voter.certifiedEarly(certificate);
        voter.shareFinalization();
    }

    private boolean isNews(Certificate<Outcome> certificate) {
        return certificate.statement().height() > finalizer.height();
    }

    /// A header that was asked for. Without its proposer's signature it is kept only if a quorum vouches for it.
    public void found(FoundBlock found, boolean vouched, long arrivedNanos) {
        if (found.header().epoch() != committee.epoch()) return;
        Proposal proposal = found.proposal();
        if (proposal != null) admit(proposal, arrivedNanos);
        if (vouched) tree.add(found.header());
        around.changed();
    }

    /// Keeps a signed block of the current view, unless its proposer has signed a rival. Whose turn it is shows
    /// only once the block's parent is here, so each member's blocks are bounded by themselves, and only the
    /// leader's are followed.
    private void admit(Proposal proposal, long arrivedNanos) {
        BlockHeader header = proposal.header();
        Link known = tree.get(header.hash());
        if (header.view() < view || header.descent().successor() >= committee.size()) return;
        if ((known != null && known.signature != null) || !standsWhereItMust(header)) return;
        boolean inReach =
                header.view() == view && header.height() > tree.root().height() && header.height() <= voter.horizon();
        if (!inReach
                || !proposalsOf(proposal.seat()).hasRoomFor(proposal)
                || !proposal.signed().isValid(domain, committee)) return;
        Misbehaviour conflict = proposalsOf(proposal.seat()).conflictWith(proposal);
        Opening opening = header.descent().opening();
        if (conflict != null) around.caught(conflict);
        else if (opening == null || opening.isValid(domain, committee, tree::hasPropose))
            keep(proposal, tree.add(header), arrivedNanos);
    }

    /// A view's first block must stand where its opening says, and that opening's votes move this node into the view.
    private boolean standsWhereItMust(BlockHeader header) {
        Opening opening = header.descent().opening();
        if (!header.descent().beginsView()) return opening == null;
        if (opening != null && opening.view() == header.view() - 1) moveOnIfValid(opening.nullification());
        ChainEnd start = guard.startOfView(opening);
        return start != null && start.isContinuedBy(header);
    }

    private void keep(Proposal proposal, Link link, long arrivedNanos) {
        proposalsOf(proposal.seat()).add(proposal);
        link.signature = proposal.signature();
        link.proposedNanos = arrivedNanos;
        around.proposed(link);
        around.changed();
    }

    /// The way to the block on which this node may propose now. Null unless it is this node's turn and that way is
    /// whole.
    public @Nullable Path assembleProposalBase() {
        chosen = null;
        var lacking = new ArrayList<Path>();
        Path path = assembleProposalBase(null, lacking);
        for (Opening opening : pacemaker.openings()) {
            if (path != null) break;
            chosen = timed(opening);
            path = assembleProposalBase(chosen, lacking);
        }
        if (path == null) lacking.forEach(around::lacks);
        return path;
    }

    /// A tip from an older signing record comes with no clocks, but the present readings may allow it.
    private Opening timed(Opening opening) {
        CompactHeader base = opening.support().base();
        Clocks present = base == null ? null : readings.allowing(base.height(), base.timeMillis());
        return present == null ? opening : opening.timedBy(List.of(present));
    }

    private @Nullable Path assembleProposalBase(@Nullable Opening opening, List<Path> lacking) {
        ChainEnd base = guard.proposalBase(opening);
        if (base == null) return null;
        Path path = tree.assemble(base.block(), base.height(), true);
        if (!path.complete()) lacking.add(path);
        return path.complete() && (opening == null || inheritance.isAcceptable(path, opening)) ? path : null;
    }

    /// Signs and sends the next block of this node's turn.
    public Block propose(long timeMillis, List<Batch> batches, List<Bytes> acts, int successor, long nowNanos) {
        ChainEnd base = Objects.requireNonNull(guard.proposalBase(chosen), "it is not this node's turn");
        Block block = base.childBlock(timeMillis, batches, acts, successor, chosen);
        var proposal =
                new Proposal(block.header(), guard.propose(block.header()).signature());
        around.broadcast(proposal);
        keep(proposal, tree.add(block), nowNanos);
        return block;
    }

    /// Takes up the epoch's first block, which this key proposed before it entered.
    public void proposedAhead(Block block, Proposal proposal, long nowNanos) {
        if (block.header().epoch() == committee.epoch() && view == 1) keep(proposal, tree.add(block), nowNanos);
    }

    /// Does whatever the headers and batches that have arrived make possible.
    public void advance() {
        finalizer.advance();
        // A block that ends a turn brings the next leader's blocks into reach.
        for (int followed = Committee.NO_SEAT; followed != leader(); ) {
            followed = leader();
            Link newest = newest();
            if (newest != null) voter.voteTowards(newest);
        }
        voter.lock();
        voter.holdLock();
        Certificate<Vote> notarization = voter.notarization();
        if (notarization != null) agree(tree.header(notarization.statement().block()));
    }

    /// What this node's heartbeats tell the others of its clock.
    public ClockReading readClock() {
        return readings.own(finalHeight(), pace.clockToShow(around.wallMillis(), around.nanoTime()));
    }

    /// Signs NULLIFY, and nothing else in this view afterwards.
    public void nullify() {
        if (!guard.hasNullified()) pacemaker.nullify();
    }

    /// Repeats this node's NULLIFY, if it has signed one.
    public void resend() {
        pacemaker.resend();
    }

    /// Shows every member the newest finalization.
    public void shareFinalization() {
        voter.shareFinalization();
    }

    /// The state was replaced, and execution has forgotten whatever it was handed before.
    public void restored(Executed root) {
        tree.executed(root);
        finalizer.deliverFromRoot();
    }

    /// The block has been executed, and is the new root.
    public void executed(Executed root, BlockHeader block) {
        proposals.values().forEach(own -> own.dropUpTo(root.height()));
        tree.executed(root);
        agree(block);
    }

    /// A certified result implies that its block is final.
    public void certified(Certificate<Commit> certificate) {
        Commit commit = certificate.statement();
        tree.certified(commit);
        proposals.values().forEach(own -> own.dropUpTo(commit.height() - BlockTree.MAX_DEPTH));
        finalizer.reach(commit.block(), commit.height(), certificate);
        voter.prune();
    }

    public long view() {
        return view;
    }

    /// The seat whose turn it is, by the highest block that this node or a quorum backs.
    public int leader() {
        ChainEnd backed = guard.chain();
        if (agreed != null && (backed == null || agreed.height() >= backed.height()))
            return agreed.descent().successor();
        return backed == null ? committee.leaderSeat(view) : backed.proposer();
    }

    /// The block that [#leader] goes by, if it is here.
    public @Nullable BlockHeader backed() {
        ChainEnd backed = guard.chain();
        if (agreed != null && (backed == null || agreed.height() >= backed.height())) return agreed;
        return backed == null ? null : tree.header(backed.block());
    }

    /// The leader's highest block in the view, or the block that handed it the turn if it has none above that.
    public @Nullable Link newest() {
        Proposals own = proposals.get(leader());
        Hash highest = own == null ? null : own.newest();
        Link proposed = highest == null ? null : tree.get(highest);
        BlockHeader end = backed();
        Link backed = end == null ? null : tree.get(end.hash());
        boolean isHigher =
                backed != null && backed.signature != null && (proposed == null || backed.height() > proposed.height());
        return isHigher ? backed : proposed;
    }

    /// The highest height that is known to be final, whether or not this node has the block.
    public long finalHeight() {
        return finalizer.height();
    }

    /// The seats whose NULLIFY for this view is here.
    public Set<Integer> nullifiers() {
        return pacemaker.nullifiers();
    }

    /// What brings a member of an earlier view into this one.
    public @Nullable ConsensusMessage proofOfView() {
        Nullification ended = guard.nullification();
        if (ended != null) return new ViewEnded(ended);
        Certificate<Vote> notarization = voter.notarization() != null ? voter.notarization() : guard.lock();
        return notarization == null ? null : new VoteCertified(notarization);
    }

    /// Whether this node's own ordering made the block final. Any other block came with its certificate.
    public boolean hasDecided(Hash block) {
        Link link = tree.get(block);
        return link != null && link.decided;
    }

    private void agree(@Nullable BlockHeader header) {
        if (header == null || header.version() == 1 || header.view() != view) return;
        if (agreed == null || header.height() > agreed.height()) agreed = header;
    }

    private Proposals proposalsOf(int seat) {
        return proposals.computeIfAbsent(seat, _ -> new Proposals());
    }

    private void moveOnIfValid(Nullification nullification) {
        if (nullification.view() >= view && nullification.isValid(domain, committee)) moveOn(nullification);
    }

    private void moveOn(Nullification nullification) {
        guard.open(nullification);
        if (guard.view() == view) return;
        around.broadcast(new ViewEnded(nullification));
        enterView();
    }

    private void enterView() {
        view = guard.view();
        agreed = null;
        proposals.clear();
        tree.enteredView(view);
        voter.enteredView();
        pacemaker.enteredView();
        guard.lead(() -> around.post(around::changed));
        around.enteredView();
    }
}
