package meridian.gateway.record;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The [NewsNumber]s that a reader has had, as runs. They can reach a gateway in any order, so one position would
/// skip some.
///
/// A cursor has no room for the runs of very many processes, so it *folds* the older ones into a hash. A gateway
/// unfolds them only if it has just those runs, and otherwise tells them again. So no number is ever taken for told
/// that was not.
final class ToldNumbers implements Writable {
    /// So that a cursor fits in a URL.
    private static final int MOST_RUNS = 64;

    private static final int FOLDED_BEYOND = 48;

    /// These processes may still run, and a new number of a folded one has all folded ones told again.
    private static final int LEFT_OPEN = 16;

    /// Stands for the processes up to both bounds that have no run.
    ///
    /// @param hash of the last number of each, through which all of its numbers were told
    private record Folded(long lastOrigin, long lastStartMs, long hash) implements Writable {
        static Folded read(Reader in) {
            return new Folded(in.u64(), in.u64(), in.i64());
        }

        static long hashOf(List<NewsNumber> lasts) {
            return Sha256.of("record-runs/1", out -> out.list(lasts)).a();
        }

        @Override
        public void write(Writer out) {
            out.u64(lastOrigin).u64(lastStartMs).i64(hash);
        }
    }

    /// From the first of each to its last.
    private final NavigableMap<NewsNumber, NewsNumber> runs = new TreeMap<>();

    private @Nullable Folded folded;

    /// This number, or if that has been told the next that has not.
    NewsNumber untoldFrom(NewsNumber number) {
        NewsNumber next = number;
        for (var run = runs.floorEntry(next); run != null && run.getValue().compareTo(next) >= 0; ) {
            next = run.getValue().next();
            run = runs.floorEntry(next);
        }
        return next;
    }

    /// Of one that has not been told.
    void add(NewsNumber number) {
        var before = runs.floorEntry(number);
        NewsNumber first = before != null && before.getValue().next().equals(number) ? before.getKey() : number;
        runs.put(first, Objects.requireNonNullElse(runs.remove(number.next()), number));
    }

    /// Takes all of its process through this number as told.
    void addThrough(NewsNumber last) {
        runs.put(new NewsNumber(last.origin(), 0), last);
    }

    /// Call it before any other use.
    ///
    /// @param lasts the last number that this gateway has of each process, in their order
    void unfold(Supplier<List<NewsNumber>> lasts) {
        Folded hidden = folded;
        if (hidden == null) return;
        folded = null;
        List<NewsNumber> meant = lasts.get().stream()
                .filter(last -> last.origin() <= hidden.lastOrigin && last.startMs() <= hidden.lastStartMs)
                .filter(last -> runsOf(last).isEmpty())
                .toList();
        if (Folded.hashOf(meant) == hidden.hash) meant.forEach(this::addThrough);
    }

    /// Makes it fit in a cursor. What it has to forget is told again if it is still kept.
    ///
    /// @param firstMs of any outcome that is kept
    void fold(Supplier<List<NewsNumber>> lasts, long firstMs) {
        if (runs.size() <= FOLDED_BEYOND) return;
        List<NewsNumber> here = lasts.get();
        Set<Long> origins = here.stream().map(NewsNumber::origin).collect(Collectors.toSet());
        runs.keySet().removeIf(first -> first.startMs() < firstMs && !origins.contains(first.origin()));
        if (runs.size() > FOLDED_BEYOND) foldOlderAmong(here);
        // Numbers are told in their order, so forgetting the lowest would never let a reader get on.
        while (runs.size() > MOST_RUNS) runs.pollLastEntry();
    }

    private void foldOlderAmong(List<NewsNumber> lasts) {
        Set<NewsNumber> open = likelyToRunAmong(lasts);
        Predicate<NewsNumber> mayFold = last -> !open.contains(last) && isToldJustThrough(last);
        long lastStartMs = lasts.stream()
                .filter(mayFold)
                .mapToLong(NewsNumber::startMs)
                .max()
                .orElse(0);
        List<NewsNumber> older = lasts.stream()
                .takeWhile(last -> last.startMs() > lastStartMs || !runsOf(last).isEmpty())
                .filter(mayFold)
                .toList();
        if (older.isEmpty()) return;
        older.forEach(last -> runsOf(last).clear());
        folded = new Folded(older.getLast().origin(), lastStartMs, Folded.hashOf(older));
    }

    /// The latest at each place come first.
    private static Set<NewsNumber> likelyToRunAmong(List<NewsNumber> lasts) {
        var latest = new HashMap<Long, NewsNumber>();
        lasts.forEach(last -> latest.put(last.place(), last));
        return lasts.stream()
                .sorted(Comparator.comparing((NewsNumber last) -> last.equals(latest.get(last.place())))
                        .thenComparingLong(NewsNumber::startMs)
                        .reversed())
                .limit(LEFT_OPEN)
                .collect(Collectors.toSet());
    }

    private boolean isToldJustThrough(NewsNumber last) {
        SortedMap<NewsNumber, NewsNumber> its = runsOf(last);
        return its.size() == 1 && its.firstKey().count() <= 1 && its.containsValue(last);
    }

    /// Those of its process.
    private SortedMap<NewsNumber, NewsNumber> runsOf(NewsNumber number) {
        return runs.subMap(new NewsNumber(number.origin(), 0), new NewsNumber(number.origin(), Long.MAX_VALUE));
    }

    static ToldNumbers read(Reader in) {
        var told = new ToldNumbers();
        for (int left = in.u16(); left > 0; left--) told.runs.put(NewsNumber.read(in), NewsNumber.read(in));
        told.folded = in.optional(Folded::read);
        return told;
    }

    @Override
    public void write(Writer out) {
        out.u16(runs.size());
        runs.forEach((first, last) -> out.put(first).put(last));
        out.optional(folded);
    }
}
