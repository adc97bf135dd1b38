package meridian.server.http;

/// When a connection has waited long enough for its caller. A trickle of bytes does not put that off: a head has a
/// fixed time, and a body earns time only in proportion to its size.
final class ReadDeadline {
    private static final long MIN_BODY_BYTES_PER_SECOND = 16 << 10;

    private final long idleNanos;
    private final long patienceNanos;
    private boolean isInRequest;
    private long dueNanos;

    ReadDeadline(HttpLimits limits, long now) {
        idleNanos = limits.idle().toNanos();
        patienceNanos = limits.patience().toNanos();
        restart(now);
    }

    void bytesCame(long now) {
        if (!isInRequest) requestBegan(now);
    }

    void requestBegan(long now) {
        isInRequest = true;
        restart(now);
    }

    void bodyGrew(int bytes, long now) {
        dueNanos = now + Math.min(patienceNanos, dueNanos - now + bytes * 1_000_000_000L / MIN_BODY_BYTES_PER_SECOND);
    }

    void requestEnded(long now) {
        isInRequest = false;
        restart(now);
    }

    void restart(long now) {
        dueNanos = now + (isInRequest ? patienceNanos : idleNanos);
    }

    boolean isInRequest() {
        return isInRequest;
    }

    boolean hasPassed(long now) {
        return now - dueNanos > 0;
    }
}
