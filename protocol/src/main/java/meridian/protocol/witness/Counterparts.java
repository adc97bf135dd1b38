package meridian.protocol.witness;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;
import meridian.protocol.evidence.Offence;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;

/// Chooses the strays that a gateway is told of. It passes on all but the OUTCOMEs and COMMITs that came true, so it
/// needs only what may conflict with those. The rest would cost it checks just when a leader has failed.
final class Counterparts {
    private static final int MAX_VIEWS = 256;

    private record View(long epoch, long number) {}

    private final Window window;
    private final Dossiers dossiers;

    /// The host's last result in each of the newest views that had one. Whatever denies a lower one denies that too.
    private final NavigableMap<View, Commit> lastResults =
            new TreeMap<>(Comparator.comparingLong(View::epoch).thenComparingLong(View::number));

    private final Set<View> advanced = new LinkedHashSet<>();

    Counterparts(Window window, Dossiers dossiers) {
        this.window = window;
        this.dossiers = dossiers;
    }

    void settled(Commit result, long view) {
        if (view == Slot.UNKNOWN_VIEW || result.endsEpoch()) return;
        var key = new View(result.epoch(), view);
        lastResults.put(key, result);
        advanced.add(key);
        if (lastResults.size() > MAX_VIEWS)
            advanced.remove(lastResults.pollFirstEntry().getKey());
    }

    boolean concernsGateways(Signed<?> stray) {
        Statement statement = stray.statement();
        if (statement instanceof Nullify nullify) {
            View last = lastResults.floorKey(new View(nullify.epoch(), nullify.view()));
            return last != null && outcomesAt(last).anyMatch(outcome -> Offence.of(outcome, nullify) != null);
        }
        Vote vote = Offence.voteIn(statement);
        Slot slot = window.find(Place.of(statement));
        // The true end of an epoch reaches a gateway as a handover.
        if (vote == null)
            return !(statement instanceof Commit commit
                    && commit.endsEpoch()
                    && slot != null
                    && slot.ownResult
                    && slot.agrees(commit));
        return slot != null
                && vote.kind() != Vote.Kind.PROPOSE
                && (slot.rewrites(statement) || (Frontier.isDecisive(stray, slot) && !slot.agrees(statement)));
    }

    /// The NULLIFYs that deny a block which has become final since the last call, and so concern gateways now.
    List<Signed<?>> takeNewDenials() {
        var denials = new LinkedHashSet<Signed<?>>();
        for (View view : advanced) {
            for (Dossier dossier : dossiers.in(view.epoch))
                outcomesAt(view).flatMap(dossier::denialsOf).forEach(denials::add);
        }
        advanced.clear();
        return List.copyOf(denials);
    }

    private Stream<Outcome> outcomesAt(View view) {
        Commit result = requireNonNull(lastResults.get(view));
        return Stream.of(Outcome.Grade.values()).map(grade -> new Outcome(grade, view.number, Hash.ZERO, result));
    }
}
