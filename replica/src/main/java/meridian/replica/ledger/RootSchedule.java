package meridian.replica.ledger;

import meridian.protocol.chain.Block;

/// Which commits carry the root of the accounts' tree. It is a rule of the ledger, and follows from the chain alone.
///
/// At ordinary rates all do, so no read waits. Under heavy load hashing that tree is most of execution, and
/// several large blocks change many of the same nodes, so they share one root. The larger they are, the more share it.
enum RootSchedule {
    EVERY_BLOCK(0, 1, 1),
    /// From about 1,000 transfers in a block.
    LARGE(48 << 10, 50, 8),
    /// From about 3,000.
    HUGE(128 << 10, 200, 64);

    private final int minBlockBytes;
    private final long tickMillis;
    /// A leader can hold ledger time still, but not the height.
    private final long maxHeightsApart;

    RootSchedule(int minBlockBytes, long tickMillis, long maxHeightsApart) {
        this.minBlockBytes = minBlockBytes;
        this.tickMillis = tickMillis;
        this.maxHeightsApart = maxHeightsApart;
    }

    static boolean isRooted(Block block, long parentMillis) {
        RootSchedule schedule = EVERY_BLOCK;
        for (RootSchedule rarer : values()) {
            if (block.sizeBytes() >= rarer.minBlockBytes) schedule = rarer;
        }
        return block.height() % schedule.maxHeightsApart == 0
                || block.header().timeMillis() / schedule.tickMillis != parentMillis / schedule.tickMillis;
    }
}
