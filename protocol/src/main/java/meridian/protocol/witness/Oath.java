package meridian.protocol.witness;

import java.util.Comparator;
import java.util.List;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// What a NULLIFY swears to: that its signer has signed nothing above a certain rank, of the statements that bind it.
enum Oath {
    /// Bound by a FINALIZE or a locked OUTCOME.
    LOCK,
    /// Bound by a voted OUTCOME.
    TIP;

    static final List<Oath> ALL = List.of(values());

    private static final Rank NO_TIP = new Rank(0, 0);

    static @Nullable Oath boundBy(Statement statement) {
        return switch (statement) {
            case Vote vote -> vote.kind() == Vote.Kind.FINALIZE ? LOCK : null;
            case Outcome outcome -> outcome.grade() == Outcome.Grade.LOCKED ? LOCK : TIP;
            case Commit _, Nullify _ -> null;
        };
    }

    /// The rank of a statement that binds an oath.
    static Rank rankOf(Statement binding) {
        return binding instanceof Outcome outcome ? outcome.rank() : ((Vote) binding).rank();
    }

    Rank in(Nullify nullify) {
        if (this == LOCK) return nullify.lock();
        Tip tip = nullify.tip();
        return tip == null ? NO_TIP : tip.rank();
    }

    /// Orders NULLIFYs, the one that denies most first.
    Comparator<Signed<?>> lowestFirst() {
        return Comparator.comparing(signed -> in((Nullify) signed.statement()));
    }
}
