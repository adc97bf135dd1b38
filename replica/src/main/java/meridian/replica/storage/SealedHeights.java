package meridian.replica.storage;

import java.util.List;
import java.util.Optional;
import meridian.protocol.crypto.Hash;

/// What a node holds beside its block log, in sealed segments. Any thread may ask, and no answer needs an object
/// store.
public interface SealedHeights {
    SealedHeights NONE = new SealedHeights() {};

    /// Every unbroken run, in order.
    default List<HeightRange> ranges() {
        return List.of();
    }

    /// The size of the segments on the node's own disk.
    default long localBytes() {
        return 0;
    }

    /// How often damage was found since the start.
    default long damageCount() {
        return 0;
    }

    /// The history root in the commit of this height, if a segment begins with it.
    default Optional<Hash> historyBefore(long height) {
        return Optional.empty();
    }

    /// The history root that follows this height, if a segment ends with it.
    default Optional<Hash> historyAfter(long height) {
        return Optional.empty();
    }
}
