package meridian.replica.ledger;

import meridian.protocol.chain.Block;

/// Which commits carry the root of the accounts' tree. It is a rule of the ledger, and follows from the chain alone.
///
/// At ordinary rates all do, so no read waits. Under heavy load hashing that tree is most of execution, and
/// several large blocks change many of the same nodes, so they share one root.
public final class RootSchedule {
    /// About 1,000 transfers.
    private static final int LARGE_BLOCK_BYTES = 48 << 10;

    private static final long TICK_MILLIS = 50;
    /// A leader can hold ledger time still, but not the height.
    private static final long MAX_HEIGHTS_APART = 8;

    private RootSchedule() {}

    public static boolean isRooted(Block block, long parentMillis) {
        return block.sizeBytes() < LARGE_BLOCK_BYTES
                || block.header().timeMillis() / TICK_MILLIS != parentMillis / TICK_MILLIS
                || block.height() % MAX_HEIGHTS_APART == 0;
    }
}
