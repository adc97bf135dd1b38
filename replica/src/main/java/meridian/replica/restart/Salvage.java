package meridian.replica.restart;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import meridian.protocol.act.Act;
import meridian.protocol.chain.Block;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import org.jspecify.annotations.Nullable;

/// Gathers the furthest that one bank's nodes got, for its [Report].
public final class Salvage {
    private final SortedMap<Long, Block> tail = new TreeMap<>();
    private @Nullable Certificate<Commit> highest;

    /// Call it before the node's voting key is replaced.
    public void add(StoppedReplica node) {
        Certificate<Commit> newest = node.newestCertificate();
        if (newest != null
                && (highest == null
                        || newest.statement().height() > highest.statement().height())) highest = newest;
        // After a hand-over within the bank, one node's void blocks may have the heights of the other's real ones.
        for (Block block : node.tailAbove(newest)) {
            tail.merge(
                    block.height(),
                    block,
                    (one, other) -> one.header().epoch() > other.header().epoch() ? one : other);
        }
    }

    public Report report(String bank, long timeMillis, List<Act.Restart.Seat> offers) {
        return new Report(bank, timeMillis, highest, List.copyOf(tail.values()), offers);
    }
}
