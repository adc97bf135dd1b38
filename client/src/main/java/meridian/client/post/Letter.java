package meridian.client.post;

/// Bytes on their way to another bank, until they have arrived or are withdrawn.
public final class Letter {
    public static final int MAX_BYTES = 256 << 10;

    /// About what its objects take.
    private static final int OVERHEAD_BYTES = 128;

    final byte[] bytes;
    final long madeNanos;
    boolean isWithdrawn;

    /// Since when it has waited to be acknowledged. A repeat begins anew.
    long queuedNanos;

    Letter(byte[] bytes, long madeNanos) {
        if (bytes.length > MAX_BYTES) throw new IllegalArgumentException("a letter has at most 256 KiB");
        this.bytes = bytes;
        this.madeNanos = madeNanos;
        queuedNanos = madeNanos;
    }

    int weight() {
        return bytes.length + OVERHEAD_BYTES;
    }
}
