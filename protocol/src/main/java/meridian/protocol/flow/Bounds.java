package meridian.protocol.flow;

/// The numbers of one [Headroom]. Amounts are costs. `journal/headroom.md` says how each was chosen.
///
/// @param least may be open even while it is behind
/// @param burst may be open however low the rate, unless it goes on waiting for half a stall
/// @param ceiling may be open before any rate has shown
/// @param patienceNanos work is not late before it is this old
/// @param horizonNanos work waits about a quarter longer than this while it is behind
/// @param pileNanos more than a burst may not wait this long for a whole second, unless that wait is shrinking
public record Bounds(long least, long burst, long ceiling, long patienceNanos, long horizonNanos, long pileNanos) {
    /// A payment by message of 2 KB.
    public static final long OFFER_COST = 25;

    public static final long ARRAY_COST = 1000;

    /// The longest pause that refuses nothing. A change of leader or a failover takes less.
    public static final long STALL_NANOS = 3_000_000_000L;

    private static final long MILLI = 1_000_000;
    private static final long NONE = Long.MAX_VALUE / 2;
    private static final long CEILING_OF_A_CORE = 40_000;

    /// A bank's writes over HTTP.
    public static final Bounds WRITES = new Bounds(1250, 20_000, NONE, 250 * MILLI, 400 * MILLI);

    /// A bank's messages. Only their first way through the gateway's threads is timed, and several more follow.
    /// No stall of the ledger lengthens that way, and each poll of the inbox takes it too.
    public static final Bounds MESSAGES =
            new Bounds(32 * OFFER_COST, 2000 * OFFER_COST, NONE, 50 * MILLI, 300 * MILLI, 100 * MILLI);

    /// The offers that one payee has yet to come to. Its system may poll only once a second.
    public static final Bounds OFFERS = new Bounds(OFFER_COST, 0, 16 * OFFER_COST, 1500 * MILLI, 1500 * MILLI);

    /// The arrays that waited for a process to open. One starts at first.
    public static final Bounds BACKLOG_OF_AN_OUTAGE = new Bounds(0, NONE, ARRAY_COST, STALL_NANOS, 1500 * MILLI);

    /// For work that may wait out a stall.
    public Bounds(long least, long burst, long ceiling, long patienceNanos, long horizonNanos) {
        this(least, burst, ceiling, patienceNanos, horizonNanos, STALL_NANOS / 2);
    }

    /// The writes of all the banks of a process.
    public static Bounds writesOn(int cores) {
        long burst = Math.min(4, cores) * 7500L;
        return new Bounds(4000, burst, cores * CEILING_OF_A_CORE, WRITES.patienceNanos, 800 * MILLI);
    }

    /// Likewise their messages.
    public static Bounds messagesOn(int cores) {
        return new Bounds(
                4000,
                MESSAGES.burst,
                cores * CEILING_OF_A_CORE,
                MESSAGES.patienceNanos,
                MESSAGES.horizonNanos,
                MESSAGES.pileNanos);
    }

    /// A gateway's operations, until the ledger has certified them.
    public static Bounds queueOf(int mostOperations) {
        return new Bounds(mostOperations / 100, 0, NONE, 1000 * MILLI, 1000 * MILLI);
    }
}
