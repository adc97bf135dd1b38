package meridian.protocol.evidence;

import java.util.Locale;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// The pairs of statements that no honest key signs within one epoch, whatever crashes and delays it meets. An OUTCOME
/// counts as the vote that its grade names.
public enum Offence {
    /// Votes for different blocks at one view and height: two of one kind, or any two of version 2 but PROPOSEs.
    TWO_BLOCKS,
    /// Two PROPOSEs, or any two other votes, at different heights of one view, for blocks that are not on one chain.
    /// Both are of version 2, since version 1 let a member change to a notarized branch.
    TWO_BRANCHES,
    /// A FINALIZE, and a NULLIFY of the same or a later view that swears to a lower lock.
    FINALIZE_AND_SKIP,
    /// A voted OUTCOME, and a NULLIFY of the same or a later view whose tip is neither of a later view, nor that block,
    /// nor a descendant. A bare NOTARIZE does not bind the tip.
    VOTE_AND_SKIP,
    /// Different COMMITs for one height, or an OUTCOME and any different result for its block. An honest OUTCOME may be
    /// undone, so it binds its block and not its height.
    TWO_RESULTS,
    /// A COMMIT, and a later one whose history holds another result at the first one's height. Or an OUTCOME, and a
    /// COMMIT whose history holds another result for its block.
    TWO_HISTORIES,
    /// A COMMIT that ends the epoch, and a later one in that epoch. An honest OUTCOME on a branch that was then dropped
    /// may well lie above the end.
    PAST_THE_END;

    /// The offence that these statements show by themselves, in this order. [#TWO_BRANCHES] and [#TWO_HISTORIES] also
    /// take an exhibit, and so does [#VOTE_AND_SKIP] if the tip is higher.
    public static @Nullable Offence of(Statement first, Statement second) {
        if (first.epoch() != second.epoch()) return null;
        if (second instanceof Nullify nullify) return skip(first, nullify);
        if (first instanceof Commit one && second instanceof Commit other) {
            if (one.height() == other.height()) return one.equals(other) ? null : TWO_RESULTS;
            return one.endsEpoch() && other.height() > one.height() ? PAST_THE_END : null;
        }
        if (first instanceof Result one && second instanceof Result other && differOnOneBlock(one, other)) {
            return TWO_RESULTS;
        }
        Vote one = voteIn(first);
        Vote other = voteIn(second);
        if (one == null || other == null) return null;
        if (!one.rank().equals(other.rank()) || one.block().equals(other.block())) return null;
        boolean oneKind = first instanceof Vote && second instanceof Vote && one.kind() == other.kind();
        return oneKind || mustShareAChain(one, other) ? TWO_BLOCKS : null;
    }

    /// The vote that a statement is or counts as, if any.
    public static @Nullable Vote voteIn(Statement statement) {
        return switch (statement) {
            case Vote vote -> vote;
            case Outcome outcome -> outcome.asVote();
            case Commit _, Nullify _ -> null;
        };
    }

    private static @Nullable Offence skip(Statement statement, Nullify nullify) {
        Vote vote = voteIn(statement);
        if (vote == null || nullify.view() < vote.view()) return null;
        if (vote.kind() == Vote.Kind.FINALIZE) return vote.rank().isAbove(nullify.lock()) ? FINALIZE_AND_SKIP : null;
        if (!(statement instanceof Outcome)) return null;
        Tip tip = nullify.tip();
        boolean denied = tip == null
                || vote.rank().isAbove(tip.rank())
                || (vote.rank().equals(tip.rank()) && !vote.block().equals(tip.block()));
        return denied ? VOTE_AND_SKIP : null;
    }

    static boolean differOnOneBlock(Result one, Result other) {
        return one.commit().block().equals(other.commit().block())
                && !one.commit().equals(other.commit());
    }

    static boolean mustShareAChain(Vote one, Vote other) {
        return one.version() > 1
                && other.version() > 1
                && one.epoch() == other.epoch()
                && one.view() == other.view()
                && (one.kind() == Vote.Kind.PROPOSE) == (other.kind() == Vote.Kind.PROPOSE);
    }

    /// The stable name in files and reports, such as `two_blocks`.
    public String code() {
        return name().toLowerCase(Locale.ROOT);
    }
}
