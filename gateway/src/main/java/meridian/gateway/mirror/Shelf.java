package meridian.gateway.mirror;

/// What a [Mirror]'s rows are for. A shelf's position is its code, and twins fetch the earlier shelves first.
public enum Shelf {
    /// Payments that may wait. A gateway that has any runs its messages.
    QUEUE,
    /// The messages in the record of payments. They are many, and nobody waits for their disks.
    TEXTS,

    /// How many twins a gateway has had at once: see [RollCalls]. A gateway that has any such row runs its messages.
    TWINS
}
