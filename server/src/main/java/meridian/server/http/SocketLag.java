package meridian.server.http;

import java.util.function.LongSupplier;

/// How long a server's writes have lately lain unread. Any thread may call it.
final class SocketLag {
    private static final long MEMORY_NANOS = 1_000_000_000;

    private final LongSupplier clock;
    private volatile long lagNanos;
    private volatile long notedNanos;

    SocketLag(LongSupplier clock) {
        this.clock = clock;
    }

    /// The longest of the last second counts, since threads differ.
    void note(long unreadNanos) {
        if (unreadNanos <= nanos()) return;
        notedNanos = clock.getAsLong();
        lagNanos = unreadNanos;
    }

    long nanos() {
        long lag = lagNanos;
        return lag > 0 && clock.getAsLong() - notedNanos < MEMORY_NANOS ? lag : 0;
    }
}
