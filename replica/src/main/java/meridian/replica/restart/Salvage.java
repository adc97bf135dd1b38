package meridian.replica.restart;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import meridian.protocol.act.Act;
import meridian.protocol.chain.Block;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.ResultCertificate;
import meridian.replica.signing.BackedBlocks;
import org.jspecify.annotations.Nullable;

/// Gathers the furthest that one bank's nodes and gateways got, for its [Report].
public final class Salvage {
    private final SortedMap<Long, Block> tail = new TreeMap<>();
    private final List<BackedBlocks> backed = new ArrayList<>();
    private final Set<ResultCertificate> results = new LinkedHashSet<>();
    private @Nullable Certificate<Commit> highest;

    /// Call it before the node's voting key is replaced.
    public void add(StoppedReplica node) {
        Certificate<Commit> newest = node.newestCertificate();
        if (newest != null
                && (highest == null
                        || newest.statement().height() > highest.statement().height())) highest = newest;
        node.tailAbove(newest).forEach(this::addToTail);
        backed.add(node.backedAbove(newest));
        results.addAll(backed.getLast().results());
    }

    /// Takes what an earlier attempt salvaged, whose signing records may be gone. Call it after adding the nodes.
    public void include(Report earlier) {
        Certificate<Commit> then = earlier.certificate();
        if (then != null
                && (highest == null
                        || (then.statement().epoch() >= highest.statement().epoch()
                                && then.statement().height()
                                        > highest.statement().height()))) highest = then;
        long height = highest == null ? 0 : highest.statement().height();
        earlier.tail().stream().filter(block -> block.height() > height).forEach(this::addToTail);
        Backing backing = earlier.backing();
        results.addAll(backing.results());
        backed.add(new BackedBlocks(backing.votes(), List.of(), backing.headers(), null, backing.blocks()));
        backing.trails()
                .forEach(trail -> backed.add(new BackedBlocks(List.of(), List.of(), List.of(), trail, List.of())));
    }

    /// After a hand-over within the bank, one node's void blocks may have the heights of the other's real ones.
    private void addToTail(Block block) {
        tail.merge(
                block.height(),
                block,
                (one, other) -> one.header().epoch() > other.header().epoch() ? one : other);
    }

    /// Takes the certificates of a gateway that has stopped.
    public void present(List<ResultCertificate> certificates) {
        results.addAll(certificates);
    }

    public Report report(String bank, long timeMillis, List<Act.Restart.Seat> offers) {
        var backing = new Backing(
                all(BackedBlocks::votes).toList(),
                List.copyOf(results),
                all(BackedBlocks::headers).toList(),
                backed.stream()
                        .flatMap(node -> Stream.ofNullable(node.trail()))
                        .distinct()
                        .toList(),
                all(BackedBlocks::blocks)
                        .filter(block -> !block.equals(tail.get(block.height())))
                        .toList());
        return new Report(bank, timeMillis, highest, List.copyOf(tail.values()), backing, offers);
    }

    private <T> Stream<T> all(Function<BackedBlocks, List<T>> part) {
        return backed.stream().flatMap(node -> part.apply(node).stream()).distinct();
    }
}
