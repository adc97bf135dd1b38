package meridian.protocol.flow;

/// A bound on what all banks hold together, where a share for each would add up to more than the heap. A bank may take
/// more while it holds less than is free. So a lone bank can have half the room, and any number of greedy ones get
/// equal parts, and leave about one more part free.
///
/// @param total is passed by at most one taking, and by what is assured
/// @param assured what a bank may hold whatever the others do
public record SharedRoom(long total, long assured) {
    public static final SharedRoom UNBOUNDED = new SharedRoom(Long.MAX_VALUE, 0);

    /// Whether a bank may take so much more.
    ///
    /// @param held by the bank that wants more
    /// @param allHeld by all banks, that one included
    public boolean admits(long wanted, long held, long allHeld) {
        return held + wanted <= assured || held < total - allHeld;
    }
}
