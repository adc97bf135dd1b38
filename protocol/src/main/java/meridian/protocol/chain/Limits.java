package meridian.protocol.chain;

/// The bounds that every node and gateway must agree on.
public final class Limits {
    public static final int BATCH_OPERATIONS = 8192;
    public static final int BATCH_BYTES = 512 << 10;

    public static final int BLOCK_BATCHES = 2048;
    /// The sum of [Batch#sizeBytes] over a block.
    public static final int BLOCK_BYTES = 2 << 20;

    public static final int BLOCK_ACTS = 8;
    public static final int ACT_BYTES = 64 << 10;

    /// The most that a member votes for while it has no certificate.
    public static final int UNCERTIFIED_BYTES = 32 << 20;
    /// How far a block's time may be ahead of a voter's clock.
    public static final long CLOCK_LEAD_MILLIS = 1000;

    /// What a gateway may have sent without an outcome. A member keeps twice as much for each bank, since it may be
    /// behind the quorum, and drops the rest.
    public static final int WINDOW_BATCHES = 4096;

    public static final int WINDOW_BYTES = 4 << 20;

    /// An encoded message, which has room for a whole block.
    public static final int MESSAGE_BYTES = 8 << 20;

    private Limits() {}
}
