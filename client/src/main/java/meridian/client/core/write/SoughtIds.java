package meridian.client.core.write;

import java.util.List;
import java.util.UUID;
import meridian.protocol.operation.SealNames;

/// Ids that are looked for together, so that their waits for memory overlap: see [GatewayStore#expect].
final class SoughtIds {
    /// So many and their ended forms stay in the nearest cache until they are looked for.
    static final int MOST_TOGETHER = 128;

    /// The high and the low half of each.
    final long[] halves;

    int count;

    /// A name's ended id comes with it.
    SoughtIds(List<UUID> ids) {
        halves = new long[4 * ids.size()];
        for (UUID id : ids) {
            add(id.getMostSignificantBits(), id.getLeastSignificantBits());
            if (SealNames.isOfAName(id)) add(SealNames.ID_HIGH, SealNames.endedLow(id.getLeastSignificantBits()));
        }
    }

    private void add(long high, long low) {
        halves[2 * count] = high;
        halves[2 * count + 1] = low;
        count++;
    }
}
