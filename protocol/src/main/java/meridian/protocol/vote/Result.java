package meridian.protocol.vote;

/// A member's word on what executing a block gives.
public sealed interface Result extends Statement permits Commit, Outcome {
    /// The result itself: the COMMIT that the block gets if it becomes final.
    Commit commit();

    @Override
    default long epoch() {
        return commit().epoch();
    }

    default long height() {
        return commit().height();
    }
}
