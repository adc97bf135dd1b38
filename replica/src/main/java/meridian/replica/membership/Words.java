package meridian.replica.membership;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import meridian.protocol.act.Word;

/// Each node's latest word on one matter.
final class Words<W extends Word> {
    private final Map<String, Word.Signed<W>> latest = new ConcurrentHashMap<>();

    /// Any thread may call it.
    void add(String sender, Word.Signed<W> signed) {
        if (signed.statement().node().equals(sender)) latest.put(sender, signed);
    }

    /// The first f+1 in this order that count, if there are so many.
    Optional<List<Word.Signed<W>>> enough(Predicate<W> counts, Comparator<W> order, MembershipState state) {
        int needed = state.roster().committee().faults() + 1;
        List<Word.Signed<W>> first = latest.values().stream()
                .filter(signed -> counts.test(signed.statement()))
                .sorted(Comparator.comparing(Word.Signed<W>::statement, order.thenComparing(Word::node)))
                .filter(signed -> signed.holds(state.roster(), state.domain()))
                .limit(needed)
                .toList();
        return first.size() == needed ? Optional.of(first) : Optional.empty();
    }
}
