package meridian.client.core.write;

import java.util.UUID;
import meridian.protocol.operation.SealNames;

/// Ids that are looked for together, so that their waits for memory overlap: see [GatewayStore#expect].
final class SoughtIds {
    /// So many and their ended forms stay in the nearest cache until they are looked for.
    static final int MOST_TOGETHER = 128;

    /// The high and the low half of each.
    final long[] halves;

    int count;

    SoughtIds(int most) {
        halves = new long[4 * most];
    }

    /// A name's ended id comes with it.
    void add(UUID id) {
        add(id.getMostSignificantBits(), id.getLeastSignificantBits());
        if (SealNames.isOfAName(id)) add(SealNames.ID_HIGH, SealNames.endedLow(id.getLeastSignificantBits()));
    }

    private void add(long high, long low) {
        halves[2 * count] = high;
        halves[2 * count + 1] = low;
        count++;
    }
}
