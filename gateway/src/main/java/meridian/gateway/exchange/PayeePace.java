package meridian.gateway.exchange;

import java.util.ArrayDeque;

/// Whether one payee would come to a new offer in time. A long wait proves nothing, since a payee may think for
/// seconds.
/// So it counts as swamped only once many offers have run out, and for as long as it is then offered too much.
final class PayeePace {
    /// So few are never a sign of overload.
    private static final int FEW = 64;

    private static final long MEMORY_MS = 4_000;

    private final ArrayDeque<Long> answeredMs = new ArrayDeque<>();
    private final ArrayDeque<Long> ranOutMs = new ArrayDeque<>();
    private int open;
    private boolean isSwamped;
    private long swampedMs;
    private boolean hasAnsweredLate;

    /// So many offers have been made, or if negative have ended.
    void count(int offers) {
        open += offers;
    }

    void answered(long nowMs) {
        recent(answeredMs, nowMs).add(nowMs);
    }

    void answeredLate() {
        hasAnsweredLate = true;
    }

    void ranOut(long nowMs) {
        recent(ranOutMs, nowMs).add(nowMs);
        if (ranOutMs.size() <= FEW) return;
        ranOutMs.removeFirst();
        isSwamped = true;
        swampedMs = nowMs;
    }

    /// A payee that answers nothing is down, and gets all offers when it is back.
    ///
    /// @param lifeMs a quarter of it is kept for the transfer
    boolean refuses(long lifeMs, long nowMs) {
        isSwamped &= nowMs - swampedMs <= MEMORY_MS;
        hasAnsweredLate &= isSwamped;
        long answers = recent(answeredMs, nowMs).size();
        boolean isUp = answers > 0 || hasAnsweredLate;
        boolean refuses = isSwamped && isUp && open > Math.max(FEW, answers * (lifeMs * 3 / 4) / MEMORY_MS);
        if (refuses) swampedMs = nowMs;
        return refuses;
    }

    private static ArrayDeque<Long> recent(ArrayDeque<Long> timesMs, long nowMs) {
        while (!timesMs.isEmpty() && nowMs - timesMs.getFirst() > MEMORY_MS) timesMs.removeFirst();
        return timesMs;
    }
}
