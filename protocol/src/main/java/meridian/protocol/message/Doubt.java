package meridian.protocol.message;

/// Why a member wants the view ended. On the wire it is its position here.
public enum Doubt {
    NONE,
    /// The leader's connection closed, or nothing has come from it.
    SILENT,
    /// The leader cannot propose: it restarted in this view, or is far behind.
    RESIGNED,
    /// Blocks are not becoming final.
    STALLED,
    /// The leader leaves out a batch that it was handed.
    WITHHOLDING,
    /// The leader fills its blocks with what execution refuses.
    PADDING,
    /// The leader keeps its turn too long, or hands it to a member that is not next.
    OUT_OF_TURN,
    /// A proof shows that the leader cheated.
    CHEATING,
    /// Some member is left out of the view, which is old or needs its vote. That is nobody's fault.
    EXPIRED
}
