package meridian.protocol.vote;

import static meridian.protocol.wire.MalformedException.require;

import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// The result of a block that the member does not know to be final yet. One alone may come to nothing, but enough
/// identical ones show that the block can no longer be lost, and so are an early certificate.
///
/// @param view that of the block's header, in which the member took the step that the grade names
/// @param lineage that of the block's header
/// @param commit never ends the epoch, since only COMMITs hand the ledger over
public record Outcome(Grade grade, long view, Hash lineage, Commit commit) implements Result {
    public enum Grade {
        /// The member's lock is on this block or a descendant in this view. It counts as a FINALIZE.
        LOCKED,
        /// The member's tip is this block or a descendant in this view. It counts as a NOTARIZE.
        VOTED
    }

    private static final Grade[] GRADES = Grade.values();

    public Outcome {
        require(!commit.endsEpoch(), "an OUTCOME does not end an epoch");
    }

    /// The vote that this counts as.
    public Vote asVote() {
        var kind = grade == Grade.LOCKED ? Vote.Kind.FINALIZE : Vote.Kind.NOTARIZE;
        return new Vote(kind, epoch(), view, height(), commit.block(), lineage);
    }

    public Rank rank() {
        return new Rank(view, height());
    }

    /// Votes need all members but one, so that every opening of a later view holds f honest tips of theirs.
    @Override
    public int signersNeeded(Committee committee) {
        return grade == Grade.VOTED ? Math.max(committee.quorum(), committee.size() - 1) : committee.quorum();
    }

    @Override
    public int version() {
        return 1;
    }

    @Override
    public String purpose() {
        return "outcome/1";
    }

    public static Outcome read(Reader in) {
        return new Outcome(in.oneOf(GRADES), in.u64(), Hash.read(in), Commit.read(in));
    }

    @Override
    public void write(Writer out) {
        out.u8(grade.ordinal()).u64(view).put(lineage).put(commit);
    }
}
