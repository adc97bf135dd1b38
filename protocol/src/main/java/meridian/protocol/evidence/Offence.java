package meridian.protocol.evidence;

import java.util.Locale;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// The pairs of statements that no honest key signs within one epoch, whatever crashes and delays it meets.
public enum Offence {
    /// Votes for different blocks at one view and height: two of one kind, or a NOTARIZE and a FINALIZE of version 2.
    TWO_BLOCKS,
    /// Two PROPOSEs, or any two of NOTARIZE and FINALIZE, at different heights of one view, for blocks that are not on
    /// one chain. Both are of version 2, since version 1 let a member change to a notarized branch.
    TWO_BRANCHES,
    /// A FINALIZE, and a NULLIFY of the same or a later view that swears to a lower lock.
    FINALIZE_AND_SKIP,
    /// Different COMMITs for one height.
    TWO_RESULTS,
    /// A COMMIT, and a later one whose history holds another result at the first one's height.
    TWO_HISTORIES,
    /// A COMMIT that ends the epoch, and a later one in that epoch.
    PAST_THE_END;

    /// The offence that these statements show by themselves, in this order. [#TWO_BRANCHES] and
    /// [#TWO_HISTORIES] also take an exhibit.
    public static @Nullable Offence of(Statement first, Statement second) {
        if (first.epoch() != second.epoch()) return null;
        if (first instanceof Vote one && second instanceof Vote other) {
            if (one.view() != other.view()
                    || one.height() != other.height()
                    || one.block().equals(other.block())) return null;
            return one.kind() == other.kind() || mustShareAChain(one, other) ? TWO_BLOCKS : null;
        }
        if (first instanceof Vote vote && second instanceof Nullify nullify) {
            boolean binding = vote.kind() == Vote.Kind.FINALIZE && nullify.view() >= vote.view();
            return binding && vote.rank().isAbove(nullify.lock()) ? FINALIZE_AND_SKIP : null;
        }
        if (first instanceof Commit one && second instanceof Commit other) {
            if (one.height() == other.height()) return one.equals(other) ? null : TWO_RESULTS;
            return one.endsEpoch() && other.height() > one.height() ? PAST_THE_END : null;
        }
        return null;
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
