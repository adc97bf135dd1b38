package meridian.replica.signing;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.ClockReading;
import meridian.protocol.chain.Clocks;
import meridian.protocol.chain.Opening;
import meridian.protocol.chain.Trail;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// Sole holder of the voting key, and the one place where the voting rules are enforced. Confined to the ordering
/// loop. The caller has checked every certificate that it passes in. A signature is made only after the marks that
/// account for it are durable, and a vote is then handed to the caller's consumer on the journal's loop.
///
/// The rules are numbered as in `docs/protocol.md`.
public final class SigningGuard {
    private final SigningDomain domain;
    private final Journal journal;
    private final Signer signer;
    private final Vouching vouching;
    private Marks marks;
    private int seat = Committee.NO_SEAT;
    private @Nullable Committee committee;

    private Hash baseBlock = Hash.ZERO;
    /// Zero unless this very process leads the view. It is lost in a restart, so the view cannot be led again.
    private long ledView;

    private @Nullable ChainEnd proposed;

    /// Whether the chain that it backs has passed through its last proposal.
    private boolean backsOwnBlocks;

    /// The next epoch's first block, from when this process has proposed it until it leads there.
    private @Nullable ChainEnd proposedAhead;

    /// What an earlier life of this key had decided.
    private final @Nullable Decision inherited;

    public SigningGuard(SigningDomain domain, Journal journal, Journal.Opened record) {
        this.domain = domain;
        this.journal = journal;
        this.signer = record.signer;
        this.vouching = new Vouching(journal.contents());
        this.marks = record.marks;
        this.inherited = marks.decided();
    }

    /// Takes this key's seat in a committee, unless it has none or has already moved on to a later epoch.
    ///
    /// @param holder gets each [Warrant], on the journal's loop
    public boolean enter(Committee committee, int ownSeat, Hash blockBefore, Consumer<Warrant> holder) {
        if (!committee.member(ownSeat).votingKey().equals(key()) || committee.epoch() < marks.epoch()) return false;
        if (committee.epoch() > marks.epoch() || marks.view() == 0) {
            boolean hasLed = ownSeat == committee.leaderSeat(1) && mayHaveProposedIn(committee);
            marks = marks.inEpoch(committee.epoch());
            if (hasLed) marks = marks.leading();
        }
        seat = ownSeat;
        this.committee = committee;
        baseBlock = blockBefore;
        ledView = 0;
        vouching.seated(new Warrants(journal.contents(), outcome -> sign(outcome, ownSeat), holder));
        return true;
    }

    /// Rule 8: keeps the certificate that opened this epoch in the record, from the key's first sync in it. The key
    /// signs no COMMIT until [#logged] has reached it.
    public void holdHandover(Certificate<Commit> handover) {
        marks = marks.holding(handover);
    }

    /// The block log holds everything up to this height.
    public void logged(long height) {
        Certificate<Commit> handover = marks.handover();
        if (handover != null && handover.statement().height() <= height) {
            marks = marks.holding(null);
            journal.afterPendingSync(vouching.released(marks));
        }
        vouching.logged(height);
        holdLock();
    }

    /// The certificate that opened the key's epoch, if the block log may lack it.
    public @Nullable Certificate<Commit> handover() {
        return marks.handover();
    }

    /// Rule 9: PROPOSE, for the next epoch's first block, before this epoch's end is certified. The durable decision on
    /// that end stands for the claim to lead there, so a key that restarts with it does not lead that view.
    public @Nullable Signed<Vote> proposeAhead(Commit end, BlockHeader block) {
        Committee next = end.nextCommittee();
        if (next == null || end.epoch() != marks.epoch() || !hasDurablyDecided(end) || contradicts(end)) return null;
        int leader = next.leaderSeat(1);
        if (!next.member(leader).votingKey().equals(key())
                || mayHaveProposedIn(next)
                || !ChainEnd.ofEpoch(next, end.block()).isContinuedBy(block)) return null;
        proposedAhead = ChainEnd.at(block);
        return sign(block.vote(Vote.Kind.PROPOSE), leader);
    }

    private boolean mayHaveProposedIn(Committee next) {
        return (proposedAhead != null && proposedAhead.epoch() == next.epoch())
                || (inherited != null && inherited.height() >= next.firstHeight() - 1);
    }

    /// Rule 5: moves to the view after a nullified one, and never back.
    public void open(Nullification nullification) {
        if (nullification.epoch() == marks.epoch() && nullification.view() >= marks.view()) {
            marks = marks.inView(nullification.view() + 1, nullification);
        }
    }

    /// Claims the right to propose in this view, once ever. Proposals then need no sync of their own, and a process
    /// that has restarted takes no more turns in the view.
    public boolean lead(Runnable whenDurable) {
        boolean hasBegun = proposedAhead != null && proposedAhead.epoch() == marks.epoch() && marks.view() == 1;
        if ((marks.inView().led() && !hasBegun) || hasNullified()) return false;
        marks = marks.leading();
        ledView = marks.view();
        proposed = hasBegun ? proposedAhead : null;
        backsOwnBlocks = false;
        if (hasBegun) proposedAhead = null;
        journal.afterSync(marks, whenDurable);
        return true;
    }

    /// Whether this process may take a turn in the view.
    public boolean mayLead() {
        return ledView == marks.view() && !hasNullified();
    }

    /// The block on which this key may propose now: its own last one within a turn, and otherwise the block that it
    /// backs, if that hands it the turn. Null while it is another's turn, or its claim is not yet durable.
    ///
    /// @param opening with which it would begin the view. The caller has checked it
    public @Nullable ChainEnd proposalBase(@Nullable Opening opening) {
        Marks durable = journal.durable();
        if (!mayLead()
                || durable.epoch() != marks.epoch()
                || durable.view() != marks.view()
                || !durable.inView().led()) return null;
        if (proposed != null && proposed.proposer() == seat) return proposed;
        if (proposed != null && !backsOwnBlocks) return null;
        ChainEnd end = chain() != null ? chain() : startOfView(opening);
        return end != null && end.proposer() == seat ? end : null;
    }

    /// Rule 1: PROPOSE, for a child of [#proposalBase]. So all of this key's proposals in a view lie on one chain.
    public Signed<Vote> propose(BlockHeader block) {
        ChainEnd end = proposalBase(block.descent().opening());
        if (end == null || !end.isContinuedBy(block))
            throw new IllegalStateException("not allowed to propose " + block);
        proposed = ChainEnd.at(block);
        backsOwnBlocks = false;
        return sign(block.vote(Vote.Kind.PROPOSE), seat);
    }

    /// Rule 2: NOTARIZE, for the next block of the one chain that this key backs in the view. The caller has
    /// checked the block's PROPOSE, and its opening if it has one. Rule 11 may make it the tip.
    ///
    /// @param clocks allow the block, if this member has such. The caller has checked them
    public boolean notarize(Block block, Signature propose, @Nullable Clocks clocks, Consumer<Signed<Vote>> send) {
        BlockHeader header = block.header();
        if (header.isOfEarlierRelease()) return false;
        Vote vote = header.vote(Vote.Kind.NOTARIZE);
        ChainEnd end = chain() != null ? chain() : startOfView(header.descent().opening());
        if (!isCurrent(vote) || end == null || !end.isContinuedBy(header)) return false;
        marks = marks.notarizing(header);
        backsOwnBlocks |= proposed != null && proposed.block().equals(header.hash());
        journal.append(block);
        cast(vote, vouching.notarized(marks, header, propose, clocks), send);
        return true;
    }

    /// Where the current view must start, or null if `opening` does not say.
    public @Nullable ChainEnd startOfView(@Nullable Opening opening) {
        if (marks.view() == 1) return ChainEnd.ofEpoch(committee(), baseBlock);
        boolean opensIt = opening != null && opening.epoch() == marks.epoch() && opening.view() == marks.view() - 1;
        return opening != null && opensIt ? ChainEnd.opened(opening, committee(), baseBlock) : null;
    }

    /// Rule 5: moves to the view of a notarization, and never back.
    public void reach(Certificate<Vote> notarization) {
        Vote vote = notarization.statement();
        if (vote.epoch() == marks.epoch() && vote.view() > marks.view()) marks = marks.inView(vote.view(), null);
    }

    /// Rule 3: FINALIZE, which makes the notarization this key's lock.
    ///
    /// @param headers by hash. They must join the notarized block to the chain that this key backs
    public boolean finalizeVote(
            Certificate<Vote> notarization,
            Function<Hash, @Nullable BlockHeader> headers,
            Consumer<Signed<Vote>> send) {
        Vote notarized = notarization.statement();
        if (notarized.kind() != Vote.Kind.NOTARIZE || notarized.version() == 1) return false;
        if (!isCurrent(notarized) || !notarized.rank().isAbove(lockRank())) return false;
        ChainEnd joined = OneChain.join(chain(), notarized, headers);
        if (joined == null) return false;
        marks = marks.backing(joined).with(marks.locks().locking(notarization));
        backsOwnBlocks |= joined.equals(proposed);
        BlockHeader locked = Objects.requireNonNull(headers.apply(notarized.block()));
        cast(notarized.as(Vote.Kind.FINALIZE), vouching.locked(marks, locked), send);
        return true;
    }

    /// Whether the lock is on disk with all its batches and ancestors, or will be after the next sync.
    public boolean isLockHeld() {
        return marks.locks().isLockHeld();
    }

    /// Makes the lock the held lock, if the blocks that it lacked are stored by now.
    public void holdLock() {
        Vouching.Step held = vouching.hold(marks);
        if (held == null) return;
        marks = held.marks();
        journal.afterSync(marks, held.warrant());
    }

    /// No OUTCOME that this key has signed in the epoch above this height can be part of a certificate. Any thread.
    public long backedHeight(long epoch) {
        Marks durable = journal.durable();
        return durable.epoch() == epoch ? durable.locks().backedHeight() : 0;
    }

    /// Carries the chain that this key backs over a final block, so that it can vote again once it has caught up.
    public void follow(BlockHeader finalBlock) {
        journal.executed(finalBlock.hash());
        ChainEnd end = chain();
        boolean inView =
                finalBlock.version() > 1 && finalBlock.epoch() == marks.epoch() && finalBlock.view() == marks.view();
        if (inView && (end == null || end.isContinuedBy(finalBlock))) marks = marks.backing(ChainEnd.at(finalBlock));
    }

    /// Rule 4: NULLIFY. The lock cannot move afterwards in this view, so asking again gives the same statement.
    public void nullify(Consumer<Nullified> send) {
        marks = marks.nullifying();
        signNullify(marks.view(), send);
    }

    /// NULLIFY for the view before this one, which the key has left for good, unless its lock is of a later view.
    public void nullifyLeft(Consumer<Nullified> send) {
        if (marks.view() > 1 && lockRank().view() < marks.view()) signNullify(marks.view() - 1, send);
    }

    private void signNullify(long view, Consumer<Nullified> send) {
        Locks locks = marks.locks();
        Trail trail = locks.trailFromLock();
        Clocks clocks = trail == null ? null : locks.clocks();
        signWhenDurable(
                new Nullify(marks.epoch(), view, lockRank(), locks.tip()),
                vote -> send.accept(new Nullified(vote, locks.lock(), trail, clocks)));
    }

    /// Has a notarized or inherited block made durable before any later signature.
    public void keep(Block block) {
        journal.append(block);
    }

    /// Accepts a block as final, with its ancestors, all of which were notarized or kept here. Their COMMITs follow
    /// from them, so recording this choice stands for recording those, and its sync overlaps their execution.
    ///
    /// @param ground the certificate that made it final, unless an earlier life decided it
    /// @param above the headers from its child up to that certificate's block
    /// @param whenDurable is called on the journal's loop
    public void decide(Block block, @Nullable Certificate<?> ground, List<BlockHeader> above, Runnable whenDurable) {
        Decision last = marks.decided();
        if (block.header().epoch() != marks.epoch()) throw new IllegalStateException(block + " is of another epoch");
        if (last == null || block.height() > last.height()) {
            if (ground != null) journal.append(ground, above);
            marks = marks.deciding(new Decision(block.height(), block.hash()));
        }
        journal.afterSync(marks, whenDurable);
    }

    /// Rule 7: COMMIT, for a block whose decision is durable, and never past the end of the epoch.
    public @Nullable Signed<Commit> commit(Commit commit) {
        if (commit.epoch() != marks.epoch() || !hasDurablyDecided(commit) || contradicts(commit)) return null;
        Commit last = marks.committed();
        boolean later = last == null || commit.height() > last.height();
        if (later && last != null && last.endsEpoch() && last.epoch() == commit.epoch()) return null;
        if (later) marks = marks.committing(commit);
        return sign(commit, seat);
    }

    /// Whether a COMMIT for this result could be signed now, as far as the disk is concerned.
    public boolean hasDurablyDecided(Commit commit) {
        return marks.handover() == null && !journal.durable().lack(commit);
    }

    /// Whether this result differs from what the key has decided or signed for the same height.
    public boolean contradicts(Commit commit) {
        Commit last = marks.committed();
        Decision decided = commit.epoch() == marks.epoch() ? marks.decided() : null;
        return (last != null
                        && last.epoch() == commit.epoch()
                        && last.height() == commit.height()
                        && !last.equals(commit))
                || (decided != null
                        && decided.height() == commit.height()
                        && !decided.block().equals(commit.block()));
    }

    public @Nullable Commit lastCommit() {
        return marks.committed();
    }

    public @Nullable Decision decided() {
        return marks.decided();
    }

    /// The certificate on which the key last decided in its epoch, if the record has one.
    public @Nullable Certificate<?> ground() {
        List<Certificate<?>> grounds = journal.grounds().from(marks.epoch()).all();
        return grounds.isEmpty() ? null : grounds.getLast();
    }

    /// Whether this is the key's own signature on something that its record lacks, which proves that the disk is
    /// old.
    public boolean hasForgotten(Signed<?> signed) {
        return lacks(signed) && domain.verify(key(), signed.statement(), signed.signature());
    }

    /// Whether the record does not account for the statement, whoever has signed it.
    boolean lacks(Signed<?> signed) {
        return marks.lack(signed.statement());
    }

    /// Signs a claim that is not a statement, to show that this node holds the key. Safe on any thread.
    public Signature provePossession(Signable claim) {
        return SigningRecord.provePossession(signer, domain, claim);
    }

    /// A reading binds the key to nothing, so it needs no sync.
    public ClockReading readClock(ClockReading.Said said) {
        return new ClockReading(said, seat, domain.sign(signer, said));
    }

    public SyncTimes syncs() {
        return journal.syncs();
    }

    public PublicKey key() {
        return signer.key();
    }

    public long view() {
        return marks.view();
    }

    /// Whether this key has held a seat, and last did so before that epoch.
    boolean hasVotedBefore(long epoch) {
        return marks.view() > 0 && marks.epoch() < epoch;
    }

    public boolean hasNullified() {
        return marks.inView().nullified();
    }

    /// What ended the view before. It need not be fit to open this one.
    public @Nullable Nullification nullification() {
        return marks.inView().nullification();
    }

    public @Nullable Certificate<Vote> lock() {
        return marks.lock();
    }

    public Rank lockRank() {
        Certificate<Vote> lock = marks.lock();
        return lock == null ? Rank.base(committee()) : lock.statement().rank();
    }

    /// The highest block that this key backs in the view.
    public @Nullable ChainEnd chain() {
        return marks.inView().chain();
    }

    private Committee committee() {
        return Objects.requireNonNull(committee, "the key has no seat");
    }

    private boolean isCurrent(Vote vote) {
        return vote.epoch() == marks.epoch() && vote.view() == marks.view() && !hasNullified();
    }

    private void cast(Vote vote, Vouching.Step step, Consumer<Signed<Vote>> send) {
        marks = step.marks();
        signWhenDurable(vote, send.andThen(_ -> step.warrant().run()));
    }

    private <S extends Statement> void signWhenDurable(S statement, Consumer<Signed<S>> send) {
        int signingSeat = seat;
        journal.afterSync(marks, () -> send.accept(sign(statement, signingSeat)));
    }

    private <S extends Statement> Signed<S> sign(S statement, int signingSeat) {
        return new Signed<>(statement, signingSeat, domain.sign(signer, statement));
    }
}
