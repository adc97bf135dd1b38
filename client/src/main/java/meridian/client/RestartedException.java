package meridian.client;

/// A reader of the feed stands where a restart ceremony may have replaced what it has read. It must drop its entries
/// from [#fromHeight] on, and go on from there with [#restarts].
public final class RestartedException extends RuntimeException {
    private final long fromHeight;
    private final int restarts;

    public RestartedException(long fromHeight, int restarts) {
        super(
                "a restart ceremony may have replaced the feed from height " + fromHeight
                        + " on: drop any such entries read before it, and go on from that height with restarts="
                        + restarts,
                null,
                false,
                false);
        this.fromHeight = fromHeight;
        this.restarts = restarts;
    }

    public long fromHeight() {
        return fromHeight;
    }

    public int restarts() {
        return restarts;
    }
}
