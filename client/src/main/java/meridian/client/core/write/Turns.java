package meridian.client.core.write;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.UUID;
import meridian.client.Turn;
import org.jspecify.annotations.Nullable;

/// The labelled writes that one life of a gateway has accepted, and those that wait for them: see [Turn]. A new life
/// knows no label, since its opening may have voided the writes.
final class Turns {
    static final int REMEMBERED_LABELS = 4096;

    private final SequencedSet<UUID> accepted = new LinkedHashSet<>();

    /// Bounded like all callers who wait.
    private final Map<UUID, List<Submission>> waitingFor = new LinkedHashMap<>();

    boolean hasCome(@Nullable Turn turn) {
        return turn == null || turn.after() == null || accepted.contains(turn.after());
    }

    void await(Submission submission) {
        Turn turn = submission.turn();
        if (turn == null || turn.after() == null) throw new IllegalArgumentException("it follows nothing");
        waitingFor.computeIfAbsent(turn.after(), _ -> new ArrayList<>()).add(submission);
    }

    /// Notes that a write was looked at in its turn, and returns those whose turn it is now.
    List<Submission> passed(Submission submission) {
        Turn turn = submission.turn();
        if (turn == null || submission.hasOpenAnswer()) return List.of();
        accepted.addLast(turn.label());
        if (accepted.size() > REMEMBERED_LABELS) accepted.removeFirst();
        List<Submission> next = waitingFor.remove(turn.label());
        return next == null ? List.of() : next;
    }

    /// Those whose turn has not come, who now wait for it no longer.
    List<Submission> takeWaiting() {
        if (waitingFor.isEmpty()) return List.of();
        var all = waitingFor.values().stream().flatMap(List::stream).toList();
        waitingFor.clear();
        return all;
    }

    void forgetDepartedCallers() {
        waitingFor.values().forEach(waiting -> waiting.removeIf(Submission::isAnswered));
        waitingFor.values().removeIf(List::isEmpty);
    }
}
