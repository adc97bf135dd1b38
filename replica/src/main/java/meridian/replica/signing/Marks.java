package meridian.replica.signing;

import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// All that a voting key must remember. Statements only ever move forwards, so high-water marks are enough.
///
/// @param epoch and `view` say where the key votes
/// @param inView what it has signed there
/// @param locks its lock, held lock and tip in the epoch
/// @param decided accounts for its COMMITs in the epoch, which follow from the blocks
/// @param committed its last COMMIT as of the last sync, kept to notice an execution that no longer agrees
/// @param handover the certificate that opened the epoch, until the block log has it
record Marks(
        long epoch,
        long view,
        InView inView,
        Locks locks,
        @Nullable Decision decided,
        @Nullable Commit committed,
        @Nullable Certificate<Commit> handover)
        implements Writable {
    /// A key that has signed nothing. No view is numbered zero.
    static final Marks NONE = new Marks(0, 0, InView.openedBy(null), Locks.NONE, null, null, null);

    /// The marks that end with the view.
    ///
    /// @param nullification that which brought the key into the view, kept to bring others there
    /// @param led whether it has claimed the right to propose
    /// @param notarizedHeight that of its last NOTARIZE, or zero
    /// @param chain the highest block of the one chain that it backs
    record InView(
            @Nullable Nullification nullification,
            boolean led,
            long notarizedHeight,
            @Nullable ChainEnd chain,
            boolean nullified) {
        static InView openedBy(@Nullable Nullification nullification) {
            return new InView(nullification, false, 0, null, false);
        }
    }

    Marks inEpoch(long next) {
        return new Marks(next, 1, InView.openedBy(null), Locks.NONE, null, committed, null);
    }

    Marks inView(long next, @Nullable Nullification cause) {
        return new Marks(epoch, next, InView.openedBy(cause), locks, decided, committed, handover);
    }

    Marks leading() {
        return with(new InView(inView.nullification, true, inView.notarizedHeight, inView.chain, inView.nullified));
    }

    Marks backing(ChainEnd chain) {
        return with(new InView(inView.nullification, inView.led, inView.notarizedHeight, chain, inView.nullified));
    }

    Marks notarizing(BlockHeader block) {
        var next = new InView(inView.nullification, inView.led, block.height(), ChainEnd.at(block), inView.nullified);
        return with(next);
    }

    Marks with(Locks next) {
        return new Marks(epoch, view, inView, next, decided, committed, handover);
    }

    @Nullable
    Certificate<Vote> lock() {
        return locks.lock();
    }

    Marks nullifying() {
        return with(new InView(inView.nullification, inView.led, inView.notarizedHeight, inView.chain, true));
    }

    Marks deciding(Decision decision) {
        return new Marks(epoch, view, inView, locks, decision, committed, handover);
    }

    Marks committing(Commit commit) {
        return new Marks(epoch, view, inView, locks, decided, commit, handover);
    }

    Marks holding(@Nullable Certificate<Commit> certificate) {
        return new Marks(epoch, view, inView, locks, decided, committed, certificate);
    }

    private Marks with(InView next) {
        return new Marks(epoch, view, next, locks, decided, committed, handover);
    }

    /// Whether a key with these marks cannot have signed the statement yet. If it has, the marks are from an old disk.
    boolean lack(Statement statement) {
        return switch (statement) {
            case Commit commit ->
                commit.epoch() != epoch
                        ? commit.epoch() > epoch
                        : decided == null || commit.height() > decided.height();
            case Outcome outcome -> lack(outcome.asVote());
            case Nullify nullify -> isLater(nullify.epoch(), nullify.view(), !inView.nullified);
            case Vote vote when mayBeProposedAhead(vote) -> false;
            // The lock outlives the view.
            case Vote vote when vote.kind() == Vote.Kind.FINALIZE && vote.epoch() == epoch -> isLaterInView(vote);
            case Vote vote -> isLater(vote.epoch(), vote.view(), isLaterInView(vote));
        };
    }

    /// The decision on an epoch's last block accounts for the next epoch's first PROPOSE.
    private boolean mayBeProposedAhead(Vote vote) {
        return vote.kind() == Vote.Kind.PROPOSE
                && vote.epoch() == epoch + 1
                && vote.view() == 1
                && decided != null
                && vote.height() - 1 <= decided.height();
    }

    private boolean isLater(long otherEpoch, long otherView, boolean laterInView) {
        if (otherEpoch != epoch) return otherEpoch > epoch;
        return otherView != view ? otherView > view : laterInView;
    }

    private boolean isLaterInView(Vote vote) {
        Certificate<Vote> lock = lock();
        return switch (vote.kind()) {
            case PROPOSE -> !inView.led;
            case NOTARIZE -> vote.height() > inView.notarizedHeight;
            case FINALIZE ->
                lock == null || vote.rank().isAbove(lock.statement().rank());
        };
    }

    static Marks read(Reader in) {
        return new Marks(
                in.u64(),
                in.u64(),
                new InView(
                        in.optional(Nullification::read), in.bool(), in.u64(), in.optional(ChainEnd::read), in.bool()),
                Locks.read(in),
                in.optional(Decision::read),
                in.optional(Commit::read),
                in.optional(Certificate::readCommit));
    }

    /// Version 1 names no chain, so the key can only leave the view that it was in. Its lock and its decision carry
    /// over.
    static Marks readVersionOne(Reader in) {
        long epoch = in.u64();
        long view = in.u64();
        boolean led = in.bool();
        Vote notarized = in.optional(Vote::read);
        boolean nullified = in.bool() || view > 0;
        Certificate<Vote> lock = in.optional(Certificate::readVote);
        var inView = new InView(
                in.optional(Nullification::read), led, notarized == null ? 0 : notarized.height(), null, nullified);
        return new Marks(
                epoch,
                view,
                inView,
                new Locks(lock, null, null, null),
                in.optional(Decision::read),
                in.optional(Commit::read),
                null);
    }

    @Override
    public void write(Writer out) {
        out.u64(epoch).u64(view).optional(inView.nullification).bool(inView.led).u64(inView.notarizedHeight);
        out.optional(inView.chain).bool(inView.nullified);
        out.put(locks).optional(decided).optional(committed).optional(handover);
    }
}
