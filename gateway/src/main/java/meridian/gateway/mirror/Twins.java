package meridian.gateway.mirror;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import meridian.gateway.mirror.TwinWord.Fetch;
import meridian.gateway.mirror.TwinWord.Head;
import meridian.gateway.mirror.TwinWord.Heads;
import meridian.gateway.mirror.TwinWord.Page;
import meridian.gateway.mirror.TwinWord.RollCall;
import meridian.gateway.store.Spool;
import meridian.protocol.port.Loop;

/// What one life of a [Mirror] knows of the lives of its twins, and what it has asked of them. Nothing here is stored,
/// so after either has started they compare all their logs.
final class Twins {
    private static final long SILENCE_NANOS = 3_000_000_000L;
    private static final long PATIENCE_NANOS = 1_500_000_000L;
    private static final int MOST_FETCHES = 4;

    /// A twin's copy of one log.
    private static final class Copy {
        int held;
        int last;
        /// Its last chunk when it was first heard of.
        int lastAtFirst;
        /// The twin has given all that it has through this chunk.
        int given;
        boolean isAsked;
        long askedNanos;
    }

    private static final class Twin {
        final NavigableMap<LogName, Copy> copies = new TreeMap<>();
        Consumer<byte[]> line = _ -> {};
        long disk;
        int logs;
        long heardNanos;
    }

    private final Loop loop;
    private final StoredLogs own;
    private final Spool.Disk disk;
    private final Map<Long, Twin> byLife = new LinkedHashMap<>();

    Twins(Loop loop, StoredLogs own, Spool.Disk disk) {
        this.loop = loop;
        this.own = own;
        this.disk = disk;
    }

    boolean isEmpty() {
        return byLife.isEmpty();
    }

    int count() {
        return byLife.size();
    }

    void call(RollCall call) {
        for (Twin twin : byLife.values()) twin.line.accept(TwinWord.encode(call));
    }

    Heads ownHeadsNow() {
        List<Head> lasts = own.heads().stream()
                .limit(TwinWord.MOST_IN_ONE)
                .map(head -> new Head(head.log(), 0, head.last()))
                .toList();
        return new Heads(own.life(), disk.name(), own.count(), lasts);
    }

    /// Whether the twin that has named these has given them.
    boolean hasGiven(Heads named) {
        Twin twin = byLife.get(named.life());
        return twin != null
                && named.heads().stream().allMatch(head -> {
                    Copy copy = twin.copies.get(head.log());
                    return copy == null || next(head.log(), copy) > head.last();
                });
    }

    /// Says whether that life is new here.
    boolean heard(Consumer<byte[]> line, Heads heads, int today) {
        boolean isNew = !byLife.containsKey(heads.life());
        Twin twin = byLife.computeIfAbsent(heads.life(), _ -> new Twin());
        twin.line = line;
        twin.disk = heads.disk();
        twin.logs = heads.logs();
        twin.heardNanos = loop.nanoTime();
        for (Head head : heads.heads()) {
            Copy copy = twin.copies.computeIfAbsent(head.log(), _ -> new Copy());
            if (copy.last == 0) copy.lastAtFirst = head.last();
            copy.held = Math.max(copy.held, head.held());
            copy.last = Math.max(copy.last, head.last());
            if (head.log().lastDay() < today) copy.given = copy.last;
        }
        fetchFrom(twin);
        return isNew;
    }

    /// Call it once the page's chunks are in the store.
    void given(Page page) {
        Twin twin = byLife.get(page.life());
        Copy copy = twin == null ? null : twin.copies.get(page.log());
        if (twin == null || copy == null || page.through() <= copy.given) return;
        copy.given = page.through();
        copy.isAsked = false;
        fetchFrom(twin);
    }

    /// Whether this page answers what this life has asked, so that it leaves nothing out.
    boolean expects(Page page) {
        Twin twin = byLife.get(page.life());
        Copy copy = twin == null ? null : twin.copies.get(page.log());
        return copy != null && page.from() <= next(page.log(), copy);
    }

    /// Forgets those that have fallen silent, and says whether there were any.
    boolean tick(int today) {
        boolean isAnyLost = byLife.values().removeIf(twin -> loop.nanoTime() - twin.heardNanos > SILENCE_NANOS);
        for (Twin twin : byLife.values()) {
            // It names them again for as long as its own clock keeps them.
            twin.copies.keySet().removeIf(log -> log.lastDay() < today - 1);
            fetchFrom(twin);
        }
        return isAnyLost;
    }

    void tellAll(Collection<Head> heads) {
        for (Twin twin : byLife.values()) tell(twin.line, heads);
    }

    void tell(Consumer<byte[]> line, Collection<Head> heads) {
        List<Head> all = new ArrayList<>(heads);
        for (int from = 0; from == 0 || from < all.size(); from += TwinWord.MOST_IN_ONE) {
            List<Head> part = all.subList(from, Math.min(all.size(), from + TwinWord.MOST_IN_ONE));
            line.accept(TwinWord.encode(new Heads(own.life(), disk.name(), own.count(), part)));
        }
    }

    /// Whether each has given all that it had when they met.
    boolean haveGivenAll() {
        return byLife.values().stream()
                .allMatch(twin -> twin.copies.size() >= twin.logs
                        && twin.copies.entrySet().stream()
                                .allMatch(each -> next(each.getKey(), each.getValue()) > each.getValue().lastAtFirst));
    }

    boolean isAnyOnAnotherDisk() {
        return byLife.values().stream().anyMatch(twin -> !disk.mayBe(twin.disk));
    }

    /// Through which chunk another disk has all of a log.
    int heldElsewhere(LogName log) {
        int held = 0;
        for (Twin twin : byLife.values()) {
            Copy copy = twin.copies.get(log);
            if (copy != null && copy.held > held && !disk.mayBe(twin.disk)) held = copy.held;
        }
        return held;
    }

    private void fetchFrom(Twin twin) {
        int room = MOST_FETCHES;
        for (Map.Entry<LogName, Copy> each : twin.copies.entrySet()) {
            Copy copy = each.getValue();
            int from = next(each.getKey(), copy);
            if (from > copy.last) continue;
            if (room-- == 0) return;
            if (copy.isAsked && loop.nanoTime() - copy.askedNanos < PATIENCE_NANOS) continue;
            copy.isAsked = true;
            copy.askedNanos = loop.nanoTime();
            twin.line.accept(TwinWord.encode(new Fetch(each.getKey(), from, copy.last)));
        }
    }

    private int next(LogName log, Copy copy) {
        return Math.max(copy.given, own.headOf(log).held()) + 1;
    }
}
