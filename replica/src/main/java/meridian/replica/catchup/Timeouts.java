package meridian.replica.catchup;

/// How long to wait for a bulk answer. When f+1 peers in a row seem slow, one of them is honest, and the cause is this
/// node or its network. Asking yet another would only add a copy of the answer to its queue, so the time doubles.
/// Confined to one loop.
final class Timeouts {
    private static final int MOST_DOUBLINGS = 3;

    private final Context context;
    private int expired;

    Timeouts(Context context) {
        this.context = context;
    }

    /// The patience setting, or a multiple of it.
    long patienceNanos() {
        return context.patienceNanos() << (expired / round());
    }

    void expired() {
        expired = Math.min(expired + 1, MOST_DOUBLINGS * round());
    }

    void reset() {
        expired = 0;
    }

    private int round() {
        return context.faults() + 1;
    }
}
