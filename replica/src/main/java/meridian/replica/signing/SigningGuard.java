package meridian.replica.signing;

import java.util.function.Consumer;
import meridian.protocol.chain.Block;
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
public final class SigningGuard {
    private final SigningDomain domain;
    private final Journal journal;
    private final Signer signer;
    private Marks marks;
    private int seat = Committee.NO_SEAT;
    private Rank base = new Rank(0, 0);
    private Hash baseBlock = Hash.ZERO;
    /// Zero unless this very process leads the view. It is lost in a restart, so the view cannot be led again.
    private long ledView;

    private long proposedHeight;

    public SigningGuard(SigningDomain domain, Journal journal, Journal.Opened record) {
        this.domain = domain;
        this.journal = journal;
        this.signer = record.signer;
        this.marks = record.marks;
    }

    /// Takes this key's seat in a committee, unless it has none or has already moved on to a later epoch.
    public boolean enter(Committee committee, int ownSeat, Hash blockBefore) {
        if (!committee.member(ownSeat).votingKey().equals(key()) || committee.epoch() < marks.epoch()) return false;
        if (committee.epoch() > marks.epoch() || marks.view() == 0) marks = marks.inEpoch(committee.epoch());
        seat = ownSeat;
        base = Rank.base(committee);
        baseBlock = blockBefore;
        ledView = 0;
        return true;
    }

    /// Moves to the view after a nullified one, and never back.
    public void open(Nullification nullification) {
        if (nullification.epoch() == marks.epoch() && nullification.view() >= marks.view()) {
            marks = marks.inView(nullification.view() + 1, nullification);
        }
    }

    /// Claims the right to propose in this view, once ever. Proposals then need no sync of their own.
    public boolean lead(Runnable whenDurable) {
        if (marks.led() || marks.nullified()) return false;
        marks = marks.leading();
        ledView = marks.view();
        proposedHeight = 0;
        journal.afterSync(marks, whenDurable);
        return true;
    }

    /// PROPOSE, once for each height. Call it only after [#lead] has reported back.
    public Signed<Vote> propose(Block block) {
        var vote = Vote.on(Vote.Kind.PROPOSE, block);
        if (!isCurrent(vote) || ledView != vote.view() || vote.height() <= proposedHeight) {
            throw new IllegalStateException("not allowed to propose " + block);
        }
        proposedHeight = vote.height();
        return sign(vote, seat);
    }

    /// NOTARIZE, for one chain in each view.
    ///
    /// @param opening a nullification of the view before, which says where that chain may start
    public boolean notarize(Block block, @Nullable Nullification opening, Consumer<Signed<Vote>> send) {
        var vote = Vote.on(Vote.Kind.NOTARIZE, block);
        if (!isCurrent(vote) || !continuesChain(block, opening)) return false;
        marks = marks.notarizing(vote);
        journal.append(block);
        signWhenDurable(vote, send);
        return true;
    }

    private boolean continuesChain(Block block, @Nullable Nullification opening) {
        Hash parent = block.header().parent();
        Vote last = marks.notarized();
        Certificate<Vote> lock = marks.lock();
        if (last != null && block.height() <= last.height()) return false;
        if (last != null && parent.equals(last.block())) return true;
        if (lock != null
                && lock.statement().view() == marks.view()
                && parent.equals(lock.statement().block())) {
            return true;
        }
        return last == null && parent.equals(startOfView(opening));
    }

    /// The block that the current view must start from, or null if `opening` does not say.
    public @Nullable Hash startOfView(@Nullable Nullification opening) {
        if (marks.view() == 1) return baseBlock;
        if (opening == null || opening.epoch() != marks.epoch() || opening.view() != marks.view() - 1) return null;
        Certificate<Vote> highest = opening.notarization();
        return highest == null ? baseBlock : highest.statement().block();
    }

    /// FINALIZE, which makes the notarization this key's lock. One from a later view moves the key there first.
    public void finalizeVote(Certificate<Vote> notarization, Consumer<Signed<Vote>> send) {
        Vote notarized = notarization.statement();
        if (notarized.kind() != Vote.Kind.NOTARIZE || notarized.epoch() != marks.epoch()) return;
        if (notarized.view() > marks.view()) marks = marks.inView(notarized.view(), null);
        if (!isCurrent(notarized) || !notarized.rank().isAbove(lockRank())) return;
        marks = marks.locking(notarization);
        signWhenDurable(notarized.as(Vote.Kind.FINALIZE), send);
    }

    /// NULLIFY. The lock cannot move afterwards in this view, so asking again gives the same statement.
    public void nullify(Consumer<Nullified> send) {
        marks = marks.nullifying();
        Certificate<Vote> lock = marks.lock();
        signWhenDurable(
                new Nullify(marks.epoch(), marks.view(), lockRank()), vote -> send.accept(new Nullified(vote, lock)));
    }

    /// Has a finalized block made durable before any later signature.
    public void keep(Block block) {
        journal.append(block);
    }

    /// Accepts a block as final, with its ancestors, all of which were notarized or kept here. Their COMMITs follow
    /// from them, so recording this choice stands for recording those, and its sync overlaps their execution.
    ///
    /// @param whenDurable is called on the journal's loop
    public void decide(Block block, Runnable whenDurable) {
        Decision last = marks.decided();
        if (block.header().epoch() != marks.epoch()) throw new IllegalStateException(block + " is of another epoch");
        if (last == null || block.height() > last.height())
            marks = marks.deciding(new Decision(block.height(), block.hash()));
        journal.afterSync(marks, whenDurable);
    }

    /// COMMIT, for a block whose decision is durable, and never past the end of the epoch.
    public @Nullable Signed<Commit> commit(Commit commit) {
        if (commit.epoch() != marks.epoch() || journal.durable().lack(commit) || contradicts(commit)) return null;
        Commit last = marks.committed();
        boolean later = last == null || commit.height() > last.height();
        if (later && last != null && last.endsEpoch() && last.epoch() == commit.epoch()) return null;
        if (later) marks = marks.committing(commit);
        return sign(commit, seat);
    }

    /// Whether a COMMIT for this result could be signed now, as far as the disk is concerned.
    public boolean hasDurablyDecided(Commit commit) {
        return !journal.durable().lack(commit);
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

    /// Whether this is the key's own signature on something that its record lacks, which proves that the disk is old.
    public boolean hasForgotten(Signed<?> signed) {
        return marks.lack(signed.statement()) && domain.verify(key(), signed.statement(), signed.signature());
    }

    /// Signs a claim that is not a statement, to show that this node holds the key. Safe on any thread.
    public Signature provePossession(Signable claim) {
        return SigningRecord.provePossession(signer, domain, claim);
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
        return marks.nullified();
    }

    public @Nullable Nullification opening() {
        return marks.opening();
    }

    public @Nullable Certificate<Vote> lock() {
        return marks.lock();
    }

    public Rank lockRank() {
        Certificate<Vote> lock = marks.lock();
        return lock == null ? base : lock.statement().rank();
    }

    private boolean isCurrent(Vote vote) {
        return vote.epoch() == marks.epoch() && vote.view() == marks.view() && !marks.nullified();
    }

    private <S extends Statement> void signWhenDurable(S statement, Consumer<Signed<S>> send) {
        int signingSeat = seat;
        journal.afterSync(marks, () -> send.accept(sign(statement, signingSeat)));
    }

    private <S extends Statement> Signed<S> sign(S statement, int signingSeat) {
        return new Signed<>(statement, signingSeat, domain.sign(signer, statement));
    }
}
