package meridian.client.core.write;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.client.Turn;
import org.jspecify.annotations.Nullable;

/// The labelled writes that have had all their final answers at this gateway, with nothing open before them. No
/// opening voids those, so their followers need not wait for a writer that has never heard of them.
public final class FinishedTurns {
    private final SequencedSet<UUID> labels = new LinkedHashSet<>();

    /// A write's turn, less a predecessor that is finished.
    public @Nullable Turn turnOf(Submission submission) {
        Turn turn = submission.turn();
        return turn != null && labels.contains(turn.after()) ? new Turn(turn.label(), null) : turn;
    }

    /// A replay can be given out of turn. A new outcome shows that all before it was accepted, and so is certified.
    void answered(Submission submission) {
        Turn turn = turnOf(submission);
        if (turn == null || submission.hasOpenAnswer()) return;
        if (turn.after() != null && !hasNewOutcome(submission)) return;
        labels.addLast(turn.label());
        if (labels.size() > Turns.REMEMBERED_LABELS) labels.removeFirst();
    }

    /// A restart ceremony may have voided them.
    public void forget() {
        labels.clear();
    }

    private static boolean hasNewOutcome(Submission submission) {
        return IntStream.range(0, submission.size())
                .anyMatch(at -> submission.status(at).isCertified() && !submission.replayed(at));
    }
}
