package meridian.gateway.mirror;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/// The rows of the chunks that were read last, since rows are mostly read in about their order. Any thread may call it.
final class InflatedChunks {
    private static final int MOST = 32;

    private final SequencedMap<Place, List<byte[]>> byFirstRow = new LinkedHashMap<>(2 * MOST, 0.75f, true);

    synchronized @Nullable List<byte[]> around(Place place) {
        return byFirstRow.get(firstBeside(place));
    }

    synchronized void keep(Place place, List<byte[]> rows) {
        byFirstRow.put(firstBeside(place), rows);
        if (byFirstRow.size() > MOST) byFirstRow.pollFirstEntry();
    }

    private static Place firstBeside(Place place) {
        return new Place(place.log(), place.chunk(), 0);
    }
}
