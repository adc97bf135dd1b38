package meridian.transport.network;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/// A resource that any number of strangers share. When it runs out, whoever holds most loses its oldest holding, so a
/// modest user is never the one to pay. Thread-safe.
///
/// @param <U> a user
/// @param <H> one of a user's holdings
final class Commons<U, H> {
    private static final class Holdings<H> {
        final SequencedMap<H, Long> amounts = new LinkedHashMap<>();
        long total;
    }

    private final LongSupplier capacity;
    private final Consumer<H> evict;
    private final Map<U, Holdings<H>> users = new HashMap<>();
    private long total;

    /// `evict` is called under the lock, with a holding that no longer counts.
    Commons(long capacity, Consumer<H> evict) {
        this(() -> capacity, evict);
    }

    /// For a capacity that changes.
    Commons(LongSupplier capacity, Consumer<H> evict) {
        this.capacity = capacity;
        this.evict = evict;
    }

    /// Sets how much a holding takes now. Zero releases it.
    synchronized void hold(U user, H holding, long amount) {
        set(user, holding, amount);
        while (total > capacity.getAsLong()) {
            var largest = users.entrySet().stream()
                    .max(Comparator.comparingLong(entry -> entry.getValue().total))
                    .orElseThrow();
            H oldest = largest.getValue().amounts.firstEntry().getKey();
            set(largest.getKey(), oldest, 0);
            evict.accept(oldest);
        }
    }

    private void set(U user, H holding, long amount) {
        Holdings<H> held = users.computeIfAbsent(user, _ -> new Holdings<>());
        Long before = amount == 0 ? held.amounts.remove(holding) : held.amounts.put(holding, amount);
        long growth = amount - (before == null ? 0 : before);
        held.total += growth;
        total += growth;
        if (held.amounts.isEmpty()) users.remove(user);
    }
}
