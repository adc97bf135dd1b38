package meridian.client.core.write;

import java.util.UUID;
import meridian.client.core.port.GatewayStore;
import meridian.protocol.operation.SealNames;

/// Gathers ids that are about to be looked for, so that their waits for memory overlap: see [GatewayStore#expect].
final class ReadAhead {
    /// So many ids and their ended forms stay in the nearest cache until they are looked for.
    static final int MOST_IDS = 128;

    private final long[] halves = new long[4 * MOST_IDS];
    private int count;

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

    /// Reads for those that were added, and forgets them.
    void read(OpenIds open, GatewayStore store) {
        int gathered = count;
        count = 0;
        open.expect(halves, gathered);
        store.expect(halves, gathered);
    }
}
