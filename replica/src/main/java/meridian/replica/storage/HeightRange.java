package meridian.replica.storage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/// The heights from `first` to `last`, both included.
public record HeightRange(long first, long last) {
    public boolean contains(long height) {
        return first <= height && height <= last;
    }

    public boolean contains(HeightRange other) {
        return first <= other.first && other.last <= last;
    }

    public boolean overlaps(HeightRange other) {
        return first <= other.last && other.first <= last;
    }

    /// What is left of these heights without the others, which are in order.
    public List<HeightRange> without(List<HeightRange> others) {
        var left = new ArrayList<HeightRange>();
        long next = first;
        for (HeightRange other : others) {
            if (!overlaps(other)) continue;
            if (other.first > next) left.add(new HeightRange(next, other.first - 1));
            next = other.last + 1;
        }
        if (next <= last) left.add(new HeightRange(next, last));
        return left;
    }

    /// The unbroken runs that these ranges make together, in order.
    public static List<HeightRange> union(Stream<HeightRange> ranges) {
        var runs = new ArrayList<HeightRange>();
        ranges.sorted(Comparator.comparingLong(HeightRange::first)).forEachOrdered(range -> {
            boolean joins = !runs.isEmpty() && range.first <= runs.getLast().last + 1;
            HeightRange before = joins ? runs.removeLast() : range;
            runs.add(new HeightRange(before.first, Math.max(before.last, range.last)));
        });
        return List.copyOf(runs);
    }
}
