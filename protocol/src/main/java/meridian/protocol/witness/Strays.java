package meridian.protocol.witness;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import meridian.protocol.vote.Signed;

/// The checked strays that a witness passes on. Each is *owed* until f+1 members have acknowledged it, of whom one is
/// honest and takes it over. An owed stray does not age, and no other pushes it out, however long the witness is cut
/// off.
final class Strays {
    private static final int MAX_STRAYS = 8192;

    /// About what a signer's allowance lets the next life, or a listener, check in one go. A signer's further strays
    /// are kept only while they are among the newest of all.
    private static final int OWED_PER_SIGNER = 256;

    private static final int MAX_OWED = MAX_STRAYS / 2;

    /// Members in touch acknowledge well within this.
    private static final long OVERDUE_NANOS = Duration.ofSeconds(1).toNanos();

    private record Signer(long epoch, int seat) {
        static Signer of(Signed<?> stray) {
            return new Signer(stray.statement().epoch(), stray.seat());
        }
    }

    private record Owed(long number, long sinceNanos) {}

    private final Backlog<Signed<?>> backlog = new Backlog<>(MAX_STRAYS);

    /// In the order of their numbers, all of which the backlog holds.
    private final LinkedHashMap<Signed<?>, Owed> owed = new LinkedHashMap<>();

    private final Map<Signer, Integer> owedBySigner = new HashMap<>();
    private long firstRecent;

    void add(Signed<?> stray, long nowNanos) {
        Signer signer = Signer.of(stray);
        if (!owed.containsKey(stray)
                && owed.size() < MAX_OWED
                && owedBySigner.getOrDefault(signer, 0) < OWED_PER_SIGNER) {
            owed.put(stray, new Owed(backlog.end(), nowNanos));
            owedBySigner.merge(signer, 1, Integer::sum);
        }
        backlog.add(stray, nowNanos);
        while (firstOwed() < backlog.start()) {
            var pushedOut = owed.pollFirstEntry();
            owed.put(
                    pushedOut.getKey(),
                    new Owed(backlog.end(), pushedOut.getValue().sinceNanos()));
            backlog.add(pushedOut.getKey(), nowNanos);
        }
    }

    Backlog.Page<Signed<?>> page(long from, int maxItems) {
        return backlog.page(from, maxItems);
    }

    /// Where a listener begins that has had none.
    long firstCurrent() {
        return Math.min(firstRecent, firstOwed());
    }

    /// Enough members have had all below this number.
    void delivered(long number) {
        while (!owed.isEmpty() && firstOwed() < number)
            release(owed.pollFirstEntry().getKey());
    }

    /// These need no longer reach anyone.
    void forgive(Predicate<Signed<?>> isNeedless) {
        for (Signed<?> stray : owed.keySet().stream().filter(isNeedless).toList()) {
            owed.remove(stray);
            release(stray);
        }
    }

    /// Drops those from before this time that are not owed, as far as they are below `awaited`.
    void expire(long nanos, long awaited) {
        firstRecent = backlog.firstSince(nanos, firstRecent);
        backlog.dropBelow(Math.min(firstCurrent(), awaited));
    }

    /// Those that have been owed for longer than it takes to pass them on.
    List<Signed<?>> overdue(long nowNanos) {
        return owed.entrySet().stream()
                .filter(entry -> nowNanos - entry.getValue().sinceNanos() >= OVERDUE_NANOS)
                .<Signed<?>>map(Map.Entry::getKey)
                .toList();
    }

    private long firstOwed() {
        return owed.isEmpty() ? backlog.end() : owed.firstEntry().getValue().number();
    }

    private void release(Signed<?> stray) {
        owedBySigner.computeIfPresent(Signer.of(stray), (_, count) -> count == 1 ? null : count - 1);
    }
}
