package meridian.testkit.simulation.search.liar;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import meridian.protocol.chain.BlockHeader;
import org.jspecify.annotations.Nullable;

/// Finds the keys whose proposals show a fork by themselves: two at one height of a view, or two at adjacent heights of
/// which the higher names another parent. Of two that are further apart, nobody can tell without the headers between.
final class RivalProposals {
    private record Place(String proposer, long epoch, long view, long height) {}

    private final Map<Place, BlockHeader> shown = new HashMap<>();
    private final SortedMap<String, String> culprits = new TreeMap<>();

    void shown(String proposer, BlockHeader block) {
        BlockHeader same = shown.putIfAbsent(place(proposer, block, 0), block);
        if (same != null && !same.equals(block)) culprits.putIfAbsent(proposer, "another " + block);
        if (part(shown.get(place(proposer, block, -1)), block) || part(block, shown.get(place(proposer, block, 1))))
            culprits.putIfAbsent(proposer, "a " + block + " that does not join its neighbour");
    }

    SortedMap<String, String> culprits() {
        return new TreeMap<>(culprits);
    }

    private static Place place(String proposer, BlockHeader block, int above) {
        return new Place(proposer, block.epoch(), block.view(), block.height() + above);
    }

    private static boolean part(@Nullable BlockHeader lower, @Nullable BlockHeader higher) {
        return lower != null && higher != null && !higher.parent().equals(lower.hash());
    }
}
