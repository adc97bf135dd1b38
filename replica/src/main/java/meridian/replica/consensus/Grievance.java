package meridian.replica.consensus;

/// Why a member wants the leader replaced.
public enum Grievance {
    /// Its connection closed, or nothing has come from it.
    SILENT,
    /// It has asked to be replaced, as it must after a restart.
    RESIGNED,
    /// Its blocks are not being finalized.
    STALLED,
    /// It leaves out a batch or an act that it was handed.
    WITHHOLDING,
    /// It stays within the timeout but is slower than the network explains.
    SLOW,
    /// It fills its blocks with batches or acts that execution refuses.
    PADDING,
    /// It holds ledger time back.
    CLOCK_BEHIND,
    /// Its view has lasted as long as any may.
    EXPIRED,
    /// A proof shows that it cheated.
    CHEATING
}
