package meridian.cli.message;

import java.time.Duration;

/// How many messages a reader asks for. An offer waits until the page before it is worked off, so a page must be short
/// for the reader's disk, however much another bank has sent.
final class PageSize {
    static final int MOST = 256;

    private static final int LEAST = 4;
    private static final Duration WORK = Duration.ofMillis(250);

    private int next = LEAST;

    int next() {
        return next;
    }

    void took(int messages, Duration work) {
        if (messages == 0) return;
        long fitting = messages * WORK.toNanos() / Math.max(1, work.toNanos());
        next = Math.clamp(fitting, LEAST, Math.min(2 * next, MOST));
    }
}
