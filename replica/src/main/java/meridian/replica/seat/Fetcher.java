package meridian.replica.seat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.crypto.Hash;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.message.ConsensusMessage.WantBatches;
import meridian.protocol.message.ConsensusMessage.WantBlock;
import meridian.replica.availability.HoldingNews;
import meridian.replica.availability.Wants;
import meridian.replica.consensus.BlockTree;
import meridian.replica.consensus.Consensus;
import meridian.replica.consensus.Link;
import meridian.replica.consensus.Path;
import meridian.replica.timing.Span;

/// Fetches what this node's blocks lack as [Wants] says, answers other members' requests within an allowance of bytes,
/// and tells the leader what this node holds.
final class Fetcher {
    private static final long LENT_BYTES_PER_SECOND = 32 << 20;

    private final Seat seat;
    private final NodeState node;
    private final Consensus consensus;
    private final BlockTree tree;
    private final Heartbeats heartbeats;
    private final Wants wants;
    private final List<TokenBucket> allowances;
    private final HoldingNews news;

    Fetcher(Seat seat, NodeState node, Consensus consensus, BlockTree tree, Heartbeats heartbeats, HoldingNews news) {
        this.heartbeats = heartbeats;
        this.news = news;
        this.seat = seat;
        this.node = node;
        this.consensus = consensus;
        this.tree = tree;
        wants = new Wants(node.timing(), seat.committee().size(), seat.index(), heartbeats::isGone);
        var burst = Duration.ofNanos(node.timing().nanos(Span.IDLE_INTERVAL));
        allowances = Stream.generate(() -> new TokenBucket(LENT_BYTES_PER_SECOND, burst, seat.now()))
                .limit(seat.committee().size())
                .toList();
    }

    void lacks(Path path) {
        Path.Gap gap = path.gap();
        if (gap != null)
            wants.header(gap.block(), new Wants.Expected(gap.height(), gap.vouched(), Wants.ANCESTORS), seat.now());
        for (Link link : path.lacking()) wants.batches(link.hash(), seat.now());
        if (!path.lacking().isEmpty()) node.arrivals().awaitNext();
    }

    /// A header that is kept makes room for its parent, which the same answer brings.
    void found(FoundBlock found, long arrivedNanos) {
        BlockHeader header = found.header();
        Wants.Expected expected = wants.expected(header);
        if (expected == null) return;
        consensus.found(found, expected.vouched(), arrivedNanos);
        if (tree.get(header.hash()) == null
                || expected.ancestors() == 0
                || header.height() <= tree.root().height() + 1) return;
        boolean vouched = expected.vouched() || BlockTree.beginsView(header);
        if (tree.get(header.parent()) == null)
            wants.header(
                    header.parent(),
                    new Wants.Expected(header.height() - 1, vouched, expected.ancestors() - 1),
                    seat.now());
    }

    void delivered(int member, Batch batch) {
        wants.delivered(member, batch.hash());
    }

    void tick() {
        long nowNanos = seat.now();
        int leader = consensus.leader();
        long roundTripNanos = node.timeouts().roundTripNanos();
        for (var request : wants.takeDue(
                this::missing, leader, roundTripNanos, node.arrivals().lagNanos(nowNanos), nowNanos)) {
            Hash block = request.lack().block();
            if (!request.lack().isHeader()) heartbeats.fetches();
            seat.send(
                    request.seat(),
                    request.lack().isHeader() ? new WantBlock(block) : new WantBatches(block, request.hashes()));
        }
        List<Long> held = node.batches().reach(tree.root().heads().byBank().size());
        ConsensusMessage holding = news.tell(leader, held, nowNanos);
        if (holding != null) seat.send(leader, holding);
    }

    private List<Hash> missing(Wants.Lack lack) {
        Link link = tree.get(lack.block());
        if (lack.isHeader()) return link == null ? List.of(lack.block()) : List.of();
        return link == null ? List.of() : tree.missing(link);
    }

    /// Sends the header and its ancestors, newest first, so that each vouches for the next.
    void lendBlock(int to, Hash hash) {
        Link link = tree.get(hash);
        for (int sent = 0;
                link != null
                        && sent < Wants.ANCESTORS
                        && allows(to, link.header().encoded().length);
                sent++) {
            seat.send(to, new FoundBlock(link.header(), link.signature()));
            link = tree.get(link.header().parent());
        }
    }

    /// Returns those of the batches that are here, whether or not the allowance let them go.
    List<Batch> lendBatches(int to, WantBatches request) {
        Link link = tree.get(request.block());
        if (link == null) return List.of();
        var wanted = new HashSet<>(request.batches());
        List<Batch> lacked = tree.held(link).stream()
                .filter(batch -> wanted.contains(batch.hash()))
                .toList();
        for (Batch batch : lacked) {
            if (!allows(to, batch.sizeBytes())) break;
            seat.send(to, new RelayedBatch(batch));
        }
        return lacked;
    }

    private boolean allows(int to, int bytes) {
        return allowances.get(to).tryTake(bytes, seat.now());
    }
}
