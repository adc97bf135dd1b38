package meridian.replica.stopwatch;

import java.util.Arrays;

/// How long one member takes to give one kind of signature. It times one block at a time, and skips those between.
final class Delay {
    private static final int SAMPLES = 7;

    private final long[] samples = new long[SAMPLES];
    private int next;
    private long signedHeight;
    private boolean awaited;
    private long awaitedHeight;
    private long sinceNanos;

    void due(long height, long nowNanos) {
        if (awaited) return;
        awaited = height > signedHeight;
        awaitedHeight = height;
        sinceNanos = nowNanos;
        if (!awaited) sample(0);
    }

    void signed(long height, long nowNanos) {
        signedHeight = height;
        if (!awaited || height < awaitedHeight) return;
        awaited = false;
        sample(nowNanos - sinceNanos);
    }

    /// The block that it was timed on needs no signature any more, and its height may come again.
    void excuse() {
        awaited = false;
        signedHeight = 0;
    }

    /// The median of late, or the age of a signature that is still missing if that is more.
    long nanos(long nowNanos) {
        long[] sorted = samples.clone();
        Arrays.sort(sorted);
        return Math.max(sorted[SAMPLES / 2], awaited ? nowNanos - sinceNanos : 0);
    }

    private void sample(long nanos) {
        samples[next] = Math.max(0, nanos);
        next = (next + 1) % SAMPLES;
    }
}
