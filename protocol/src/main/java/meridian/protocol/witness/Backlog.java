package meridian.protocol.witness;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/// The newest items of a numbered stream, for readers that each go at their own pace.
final class Backlog<T> {
    /// @param end the number of the item after the last one here
    record Page<T>(List<T> items, long end) {}

    private record Entry<T>(T item, long addedNanos) {}

    private final int capacity;
    private final NavigableMap<Long, Entry<T>> entries = new TreeMap<>();
    private long end;

    Backlog(int capacity) {
        this.capacity = capacity;
    }

    void add(T item, long nowNanos) {
        entries.put(end++, new Entry<>(item, nowNanos));
        if (entries.size() > capacity) entries.pollFirstEntry();
    }

    /// The number of the oldest item held.
    long start() {
        return end - entries.size();
    }

    /// The number that the next item gets.
    long end() {
        return end;
    }

    /// The lowest number, from `number` on, of an item that was added no earlier than this.
    long firstSince(long nanos, long number) {
        for (var entry : entries.tailMap(number).entrySet()) {
            if (entry.getValue().addedNanos() - nanos >= 0) return entry.getKey();
        }
        return end;
    }

    void dropBelow(long number) {
        while (!entries.isEmpty() && entries.firstKey() < number) entries.pollFirstEntry();
    }

    /// Starts at the oldest item held if `from` has been dropped.
    Page<T> page(long from, int maxItems) {
        if (from >= end) return new Page<>(List.of(), end);
        long start = Math.max(from, start());
        List<T> items = entries.subMap(start, start + maxItems).values().stream()
                .map(Entry::item)
                .toList();
        return new Page<>(items, start + items.size());
    }
}
