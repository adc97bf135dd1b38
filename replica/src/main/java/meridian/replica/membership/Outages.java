package meridian.replica.membership;

import java.time.Duration;
import java.util.ArrayDeque;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;

/// The time in which one node gave no sign of being able to vote, whatever the cause, over the last minutes. Members
/// and standbys are judged by it alike.
///
/// Its clock is the time that it is told has passed, so a judge that is itself paused counts nothing.
final class Outages {
    /// A shorter gap shows only as lateness.
    private static final long SHORTEST_NANOS = Duration.ofSeconds(1).toNanos();

    /// The window is this many times `slowness_millis`, and the node may be out for a sixth of it.
    private static final int WINDOW_SLOWNESSES = 4;

    private static final int BEARABLE_DIVISOR = 6;

    private record Outage(long startNanos, long endNanos) {
        long nanos() {
            return endNanos - startNanos;
        }
    }

    private final ArrayDeque<Outage> outages = new ArrayDeque<>();
    private long nowNanos;
    private long signNanos;
    private long slownessNanos;

    /// The node shows that it runs.
    void sign() {
        signNanos = nowNanos;
    }

    /// Returns whether an outage has become known in this time.
    boolean pass(long elapsedNanos, Parameters parameters) {
        slownessNanos = Conduct.nanos(parameters, Parameter.SLOWNESS_MILLIS);
        boolean wasOut = isOut();
        nowNanos += elapsedNanos;
        if (wasOut) outages.pollLast();
        if (isOut()) outages.add(new Outage(signNanos, nowNanos));
        outages.removeIf(outage -> outage.endNanos() < windowStartNanos());
        return isOut() && !wasOut;
    }

    void forget() {
        outages.clear();
        sign();
    }

    boolean isOut() {
        return nowNanos - signNanos >= SHORTEST_NANOS;
    }

    /// Whether the last outage came soon after another.
    boolean isRelapse() {
        return outages.reversed().stream()
                .skip(1)
                .limit(1)
                .anyMatch(earlier -> outages.getLast().startNanos() - earlier.endNanos() < slownessNanos);
    }

    /// Whether outages keep coming, and add up to more than is bearable.
    boolean areTooMuch() {
        long lostNanos = outages.stream()
                .mapToLong(outage -> outage.endNanos() - Math.max(outage.startNanos(), windowStartNanos()))
                .sum();
        return outages.size() > 1
                && lostNanos >= WINDOW_SLOWNESSES * slownessNanos / BEARABLE_DIVISOR
                && latenessNanos() > 0;
    }

    /// The longest outage, for as long as the last one is held against the node: two thirds of
    /// `slowness_millis`, or one third if it is the only one.
    long latenessNanos() {
        if (outages.isEmpty()) return 0;
        long heldNanos = Math.min(outages.size(), 2) * slownessNanos / 3;
        return nowNanos - outages.getLast().endNanos() >= heldNanos
                ? 0
                : outages.stream().mapToLong(Outage::nanos).max().orElseThrow();
    }

    private long windowStartNanos() {
        return nowNanos - WINDOW_SLOWNESSES * slownessNanos;
    }
}
