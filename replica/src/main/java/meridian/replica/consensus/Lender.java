package meridian.replica.consensus;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.chain.Batch;
import meridian.protocol.crypto.Hash;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.message.ConsensusMessage.WantBatches;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.Pooled;

/// Answers other members' requests for headers and batches, each member within an allowance of bytes a second.
final class Lender {
    static final int ANCESTORS = 64;
    private static final long BYTES_PER_SECOND = 32 << 20;
    private static final Duration BURST = Duration.ofMillis(200);

    private final Seat seat;
    private final BlockTree tree;
    private final BatchPool pool;
    private final Shortcuts shortcuts;
    private final List<TokenBucket> allowances;

    Lender(Seat seat, BlockTree tree, BatchPool pool, Shortcuts shortcuts) {
        this.seat = seat;
        this.tree = tree;
        this.pool = pool;
        this.shortcuts = shortcuts;
        this.allowances = Stream.generate(() -> new TokenBucket(BYTES_PER_SECOND, BURST, seat.now()))
                .limit(seat.committee().size())
                .toList();
    }

    /// Sends the header and its ancestors, newest first, so that each vouches for the next.
    void lendBlock(int to, Hash hash) {
        Link link = tree.get(hash);
        for (int sent = 0; link != null && sent < ANCESTORS; sent++) {
            if (!allows(to, link.header.encoded().length)) return;
            seat.send(to, new FoundBlock(link.header, link.signature));
            link = tree.get(link.header.parent());
        }
    }

    void lendBatches(int to, WantBatches request) {
        Link link = tree.get(request.block());
        if (link == null) return;
        var wanted = new HashSet<>(request.batches());
        List<Batch> lacked = held(link).stream()
                .filter(batch -> wanted.contains(batch.hash()))
                .toList();
        for (Batch batch : lacked) {
            if (!allows(to, batch.sizeBytes())) break;
            seat.send(to, new RelayedBatch(batch));
        }
        shortcuts.fetched(lacked, to);
    }

    private List<Batch> held(Link link) {
        if (link.block != null) return link.block.batches();
        return link.header.batches().stream()
                .flatMap(hash -> Stream.ofNullable(pool.get(hash)))
                .map(Pooled::batch)
                .toList();
    }

    private boolean allows(int to, int bytes) {
        return allowances.get(to).tryTake(bytes, seat.now());
    }
}
