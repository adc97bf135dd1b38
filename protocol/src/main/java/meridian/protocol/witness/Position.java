package meridian.protocol.witness;

import java.util.List;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// Where an honest member signs at most one statement: a COMMIT at a height, and each kind of vote and each grade of
/// OUTCOME at a view and height.
///
/// @param kind a vote's kind or an OUTCOME's grade, and null for a COMMIT
record Position(@Nullable Enum<?> kind, long view, long height) {
    /// The kinds of statement that must all be for one chain in a view.
    static final List<Enum<?>> BACKING =
            List.of(Vote.Kind.NOTARIZE, Vote.Kind.FINALIZE, Outcome.Grade.LOCKED, Outcome.Grade.VOTED);

    /// Two NULLIFYs never conflict, so each is its own key.
    static Object keyOf(Statement statement) {
        return switch (statement) {
            case Vote vote -> new Position(vote.kind(), vote.view(), vote.height());
            case Outcome outcome -> new Position(outcome.grade(), outcome.view(), outcome.height());
            case Commit commit -> new Position(null, 0, commit.height());
            case Nullify nullify -> nullify;
        };
    }
}
