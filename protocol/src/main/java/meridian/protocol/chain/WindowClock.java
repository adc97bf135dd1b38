package meridian.protocol.chain;

/// The clock by which the ledger's window of recent credits ages, from version 5 of the rules. It shows running time.
public final class WindowClock {
    /// A block's credits leave the window at this age.
    public static final int LIFE_MILLIS = 10_000;

    /// So that an outage ages next to nothing. An idle ledger's blocks are closer than this.
    public static final int LONGEST_STEP_MILLIS = 250;

    /// So that the window drains while ledger time is ahead and stands still.
    public static final int SHORTEST_STEP_MILLIS = 1;

    private WindowClock() {}

    /// What a block adds, given its ledger time and its parent's.
    public static int step(long parentMillis, long blockMillis) {
        return Math.clamp(blockMillis - parentMillis, SHORTEST_STEP_MILLIS, LONGEST_STEP_MILLIS);
    }
}
