package meridian.gateway.iso;

import java.util.Arrays;
import java.util.UUID;
import java.util.function.IntFunction;

/// Every id that release 1.0.0 can have derived from one set of identifiers. It takes 8 MiB, and is used again for the
/// next set.
final class Places {
    /// The most transactions in a file of that release.
    static final int LAST = 1_000_000;

    private static final int PLACE_MASK = (1 << 20) - 1;
    private static final int SLOT_MASK = (1 << 21) - 1;

    /// A hash table. Each slot is 0, or a place below twelve bits of its id.
    private final int[] slots = new int[SLOT_MASK + 1];

    private IntFunction<UUID> ids = Ids.derivedFrom("");

    void fill(String identifiers) {
        ids = Ids.derivedFrom(identifiers);
        Arrays.fill(slots, 0);
        for (int place = 1; place <= LAST; place++) {
            UUID id = ids.apply(place);
            int at = homeOf(id);
            while (slots[at] != 0) at = (at + 1) & SLOT_MASK;
            slots[at] = tagOf(id) | place;
        }
    }

    boolean contains(UUID id) {
        for (int at = homeOf(id); slots[at] != 0; at = (at + 1) & SLOT_MASK) {
            if ((slots[at] & ~PLACE_MASK) == tagOf(id)
                    && ids.apply(slots[at] & PLACE_MASK).equals(id)) return true;
        }
        return false;
    }

    private static int homeOf(UUID id) {
        return (int) (id.getLeastSignificantBits() >>> Integer.SIZE) & SLOT_MASK;
    }

    private static int tagOf(UUID id) {
        return (int) id.getLeastSignificantBits() & ~PLACE_MASK;
    }
}
