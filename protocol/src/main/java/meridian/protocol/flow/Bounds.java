package meridian.protocol.flow;

/// The numbers of one [Headroom]. Amounts are costs. `journal/headroom.md` says how each was chosen.
///
/// @param least may be open even while it is behind
/// @param burst may be open, however late and however low the rate
/// @param ceiling may be open before any rate has shown
/// @param patienceNanos work is not late before it is this old
/// @param horizonNanos work waits about a quarter longer than this while it is behind
/// @param stallNanos the longest pause that refuses nothing
public record Bounds(long least, long burst, long ceiling, long patienceNanos, long horizonNanos, long stallNanos) {
    /// A payment by message of 2 KB.
    public static final long OFFER_COST = 25;

    public static final long ARRAY_COST = 1000;

    private static final long MILLI = 1_000_000;
    private static final long NONE = Long.MAX_VALUE / 2;

    /// Longer than a change of leader or a failover takes.
    private static final long STALL = 3000 * MILLI;

    /// A bank's writes over HTTP, until they have their answers.
    public static final Bounds WRITES = new Bounds(1250, 20_000, NONE, 250 * MILLI, 400 * MILLI, STALL);

    /// A bank's messages, until the engine has taken them up. Each passes the same threads several more times, so this
    /// first wait must be short.
    public static final Bounds MESSAGES =
            new Bounds(32 * OFFER_COST, 30_000, NONE, 250 * MILLI, 100 * MILLI, 1000 * MILLI);

    /// The offers that one payee has yet to come to.
    public static final Bounds OFFERS = new Bounds(OFFER_COST, 0, 16 * OFFER_COST, 1000 * MILLI, 1000 * MILLI, STALL);

    /// The arrays that waited for a process to open. They start one at first.
    public static final Bounds BACKLOG_OF_AN_OUTAGE = new Bounds(0, NONE, ARRAY_COST, STALL, STALL / 2, STALL);

    /// The writes of all the banks of a process.
    public static Bounds writesOn(int cores) {
        return new Bounds(4000, Math.min(4, cores) * 7500L, cores * 40_000L, 250 * MILLI, 800 * MILLI, STALL);
    }

    /// Likewise their messages.
    public static Bounds messagesOn(int cores) {
        return new Bounds(
                4 * MESSAGES.least,
                MESSAGES.burst,
                cores * 40_000L,
                250 * MILLI,
                MESSAGES.horizonNanos,
                MESSAGES.stallNanos);
    }

    /// A gateway's operations, until the ledger has certified them.
    public static Bounds queueOf(int mostOperations) {
        return new Bounds(mostOperations / 100, 0, NONE, 1000 * MILLI, 1000 * MILLI, STALL);
    }
}
