package meridian.protocol.stage;

import java.util.List;

/// A part of a transfer's wait. Each begins where the one before it ends, so the stages of one process add up.
public enum Stage {
    /// From the call until its batch is closed.
    GATHER,
    /// Until the batch is signed and sent.
    SIGN,
    /// Until its certificate is verified. That spans a trip to the members and all of their stages.
    LEDGER,

    /// From the batch's arrival at a member until that of the proposal which names it.
    POOL,
    /// Until the block is whole and synced, and the member's NOTARIZE is sent.
    VOTE,
    /// Until it has a quorum's NOTARIZEs.
    NOTARIZE,
    /// Until its lock is synced, and its FINALIZE is sent.
    LOCK,
    /// Until it has a quorum's FINALIZEs.
    FINALIZE,
    /// Until the block is executed.
    EXECUTE,
    /// Until its decision is synced, and its COMMIT is sent.
    COMMIT,
    /// Until it has a quorum's COMMITs.
    CERTIFY;

    public static final List<Stage> AT_GATEWAY = List.of(GATHER, SIGN, LEDGER);
    public static final List<Stage> AT_MEMBER = List.of(POOL, VOTE, NOTARIZE, LOCK, FINALIZE, EXECUTE, COMMIT, CERTIFY);
}
