package meridian.gateway.payee;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
/// Puts each payer's offers back in the order in which they came, which the shards have mixed. A payer judges a
/// payee's pace by which of its offers are answered, and would take a later one's verdict for the earlier ones'
/// too. It belongs to the hub.

final class ArrivalOrder {
    /// By the letters' numbers. One that is undecided has no task.
    private final Map<Integer, SequencedMap<Long, Optional<Runnable>>> byPayer = new HashMap<>();

    /// A letter has gone to its shard.
    void expect(int payer, long number) {
        of(payer).put(number, Optional.empty());
    }

    /// Runs `then` once every earlier letter of that payer is decided too. It runs at once if this letter has had
    /// its turn.
    void decided(int payer, long number, Runnable then) {
        SequencedMap<Long, Optional<Runnable>> letters = of(payer);
        if (letters.replace(number, Optional.of(then)) == null) then.run();
        while (!letters.isEmpty() && letters.firstEntry().getValue().isPresent())
            letters.pollFirstEntry().getValue().orElseThrow().run();
    }

    private SequencedMap<Long, Optional<Runnable>> of(int payer) {
        return byPayer.computeIfAbsent(payer, _ -> new LinkedHashMap<>());
    }
}
