package meridian.gateway.queue;

/// Where a queued payment stands during one *turn*, for which it is in memory. To enter a state is to ask its one
/// question, and one [TurnEvent] answers that.
sealed interface TurnState {
    /// What the payer is to do with it.
    enum Errand {
        OFFER,
        /// Its deadline has passed, so it is rejected.
        EXPIRE,
        /// It is a pacs.009 whose id is used, and whose message may have yet to reach a second disk.
        TELL
    }

    /// What the ledger has of its id, its money and its release.
    record Screening() implements TurnState {}

    /// Room in its lane.
    record Ready(Errand errand) implements TurnState {}

    /// The payer's answer.
    record Trying(Errand errand) implements TurnState {}

    /// A cancel of its id, since only that ends it at every gateway.
    ///
    /// @param isCopy whether another id or bank may have paid it. Otherwise it is overdue, and cannot be rejected
    record UsingUp(boolean isCopy) implements TurnState {}

    /// The turn is over, and the payment waits on the disk for its next.
    record Left(String reason) implements TurnState {}

    /// Its id is used.
    record Ended() implements TurnState {}
}
