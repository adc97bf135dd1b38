package meridian.replica.restart;

import static meridian.protocol.wire.MalformedException.require;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// One bank's part in choosing a plan. A plan is chosen once the consortium has confirmed it in one ballot, and only
/// a chosen plan is approved, which is the signature that restarts the ledger. Each step returns what must be on disk
/// before the bank's word leaves, or refuses. `journal/choosing-a-restart.md` has the proof.
///
/// @param refused it votes in no ballot up to this one
/// @param last its latest vote. While it has one, it stays out of the old committee's ledger
/// @param lock the latest ballot that it has confirmed, whose plan may thus be chosen
public record Voter(
        long ceremony,
        long refused,
        @Nullable Ballot last,
        @Nullable Ballot lock) implements Writable {
    public static Voter fresh(long ceremony) {
        return new Voter(ceremony, 0, null, null);
    }

    /// A later ceremony shows that this one is over.
    public Voter in(long other) {
        require(other >= ceremony, "this plan is of a ceremony that is over");
        return other == ceremony ? this : fresh(other);
    }

    /// The number that a ballot must exceed to supersede all that this bank has said.
    public long highest() {
        return Math.max(refused, last == null ? 0 : last.number());
    }

    /// A lock gives way only to what the consortium has accepted since.
    ///
    /// @param carried an earlier ballot in which the consortium accepted the same plan, or 0
    public Voter accept(Ballot ballot, long carried) {
        if (ballot.equals(last) && ballot.number() > refused) return this;
        require(ballot.number() > highest(), superseded(ballot));
        if (lock != null && !lock.plan().equals(ballot.plan())) {
            require(
                    lock.number() < carried && carried < ballot.number(),
                    "it has confirmed another plan in ballot " + lock.number()
                            + ", which may be chosen: 'meridian restart plan' here carries that one forward");
        }
        return new Voter(ceremony, refused, ballot, lock);
    }

    /// The consortium must have accepted this ballot.
    public Voter confirm(Ballot ballot) {
        require(ballot.number() > refused && ballot.number() >= highest(), superseded(ballot));
        return new Voter(ceremony, refused, ballot, ballot);
    }

    /// The consortium must have confirmed this ballot. Nothing that the bank has said since can undo that.
    public Voter approve(Ballot ballot) {
        return new Voter(ceremony, refused, later(last, ballot), later(lock, ballot));
    }

    /// Gives up this ballot and all that the bank has voted in. A [CallOff] may then name [#refused].
    public Voter refuse(long number) {
        require(lock == null, "it has confirmed a plan, which may be chosen, and cannot take that back");
        return new Voter(ceremony, Math.max(number, highest()), last, null);
    }

    /// Enough banks must have refused its last ballot, or a later one.
    public Voter calledOff() {
        return new Voter(ceremony, highest(), null, null);
    }

    private String superseded(Ballot ballot) {
        return "ballot " + ballot.number() + " comes too late, since it has signed or refused ballot " + highest()
                + ": plan again with --ballot " + (highest() + 1);
    }

    private static Ballot later(@Nullable Ballot one, Ballot other) {
        return one != null && one.number() > other.number() ? one : other;
    }

    public static Voter read(Reader in) {
        return new Voter(in.u64(), in.u64(), in.optional(Ballot::read), in.optional(Ballot::read));
    }

    @Override
    public void write(Writer out) {
        out.u64(ceremony).u64(refused).optional(last).optional(lock);
    }
}
