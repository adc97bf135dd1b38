package meridian.client;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// The names of the payments that one gateway has on offer, so that a copy's rejection does not take them from an
/// original that may yet be accepted. Nothing rests on it but the chance of that payment. Any thread may call it.
///
/// Most offers end before any rejection asks, so an offer's names are worked out only then.
public final class OfferedNames {
    /// One payment, until it is [closed][#close].
    public static final class Entry {
        private final UUID id;
        private final long number;
        private final Supplier<List<UUID>> naming;
        private List<UUID> names = List.of();

        private Entry(UUID id, long number, Supplier<List<UUID>> naming) {
            this.id = id;
            this.number = number;
            this.naming = naming;
        }
    }

    private final SequencedSet<Entry> unnamed = new LinkedHashSet<>();

    /// Each in the order in which they were opened.
    private final Map<UUID, Set<Entry>> byName = new HashMap<>();

    private long opened;

    /// Call it before its first offer.
    ///
    /// @param naming gives the ids of its names
    public synchronized Entry open(UUID id, Supplier<List<UUID>> naming) {
        var entry = new Entry(id, opened++, naming);
        unnamed.add(entry);
        return entry;
    }

    public synchronized void close(Entry entry) {
        unnamed.remove(entry);
        for (UUID name : entry.names) byName.computeIfPresent(name, (_, all) -> without(all, entry));
    }

    /// Nearly every name has one entry, which takes a set of one small object.
    private static Set<Entry> joined(Set<Entry> all, Set<Entry> more) {
        Set<Entry> joined = all instanceof LinkedHashSet ? all : new LinkedHashSet<>(all);
        joined.addAll(more);
        return joined;
    }

    private static @Nullable Set<Entry> without(Set<Entry> all, Entry gone) {
        if (all.size() == 1) return all.contains(gone) ? null : all;
        all.remove(gone);
        return all;
    }

    /// Whether a payment with another id and one of these names was offered first.
    ///
    /// @param own null for one that has not been offered here, and so comes after all
    public synchronized boolean hasBefore(@Nullable Entry own, UUID id, List<UUID> names) {
        while (!unnamed.isEmpty()) {
            Entry each = unnamed.removeFirst();
            each.names = each.naming.get();
            Set<Entry> alone = Set.of(each);
            for (UUID name : each.names) byName.merge(name, alone, OfferedNames::joined);
        }
        for (UUID name : names) {
            for (Entry other : byName.getOrDefault(name, Set.of())) {
                if (own != null && other.number >= own.number) break;
                if (!other.id.equals(id)) return true;
            }
        }
        return false;
    }
}
