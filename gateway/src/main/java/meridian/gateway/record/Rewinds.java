package meridian.gateway.record;

import java.util.List;
import java.util.stream.IntStream;
import meridian.client.Lineage;

/// All that the record needs of a [Lineage].
///
/// @param firstReplaced by a number of restart ceremonies, the lowest height that later ones may have replaced
record Rewinds(List<Long> firstReplaced) {
    static Rewinds of(Lineage lineage) {
        return new Rewinds(IntStream.range(0, lineage.restarts())
                .mapToObj(lineage::firstReplacedSince)
                .toList());
    }

    int restarts() {
        return firstReplaced.size();
    }

    long firstReplacedSince(int restarts) {
        return firstReplaced.get(restarts);
    }
}
