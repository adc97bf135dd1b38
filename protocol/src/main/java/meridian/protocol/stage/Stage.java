package meridian.protocol.stage;

import java.util.List;

/// A part of a transfer's wait. Each begins where the one before it ends, so the stages of one process add up.
public enum Stage {
    /// From the call until its batch is closed.
    GATHER,
    /// Until the batch is signed and sent.
    SIGN,
    /// Until the certificate that answers the caller is verified.
    LEDGER,
    /// From an early answer until the COMMIT certificate, which that caller does not wait for. With [#LEDGER] it spans
    /// a trip to the members and all of their stages.
    CONFIRM,

    /// From the batch's arrival at a member until that of the proposal which names it.
    POOL,
    /// Until the block is whole and synced, and the member's NOTARIZE is sent.
    VOTE,
    /// Until the block is executed, and the member's voted OUTCOME is sent. It takes no time if none is.
    OUTCOME,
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

    public static final List<Stage> AT_GATEWAY = List.of(GATHER, SIGN, LEDGER, CONFIRM);
    public static final List<Stage> AT_MEMBER =
            List.of(POOL, VOTE, OUTCOME, NOTARIZE, LOCK, FINALIZE, EXECUTE, COMMIT, CERTIFY);
}
