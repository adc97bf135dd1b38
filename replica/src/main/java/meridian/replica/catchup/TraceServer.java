package meridian.replica.catchup;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.FollowMessage.Trace;
import meridian.protocol.message.FollowMessage.WantTrace;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import meridian.replica.storage.Anchors;

/// Answers a peer's [Lineage]. On the storage loop.
final class TraceServer {
    /// An answer may read sealed blocks, and the archive's loop may be waiting for the object store.
    private static final int PER_SECOND = 4;

    private record Asker(Peer.Node peer, int place) {}

    private static final int OPEN_FOR_A_PEER = 2;

    private final Context context;
    private final Loop loop;
    private final Map<Peer.Node, TokenBucket> allowances = new HashMap<>();
    private final Set<Asker> open = ConcurrentHashMap.newKeySet();

    TraceServer(Context context) {
        this.context = context;
        this.loop = context.follower().blocks().loop();
    }

    void onRequest(Peer.Node from, WantTrace request) {
        TokenBucket allowance = allowances.computeIfAbsent(
                from, _ -> new TokenBucket(PER_SECOND, Duration.ofSeconds(1), loop.nanoTime()));
        if (!allowance.tryTake(1, loop.nanoTime())) return;
        for (int place = 0; place < OPEN_FOR_A_PEER; place++) {
            var asker = new Asker(from, place);
            if (!open.add(asker)) continue;
            answer(asker, request.height(), request.laterHeight());
            return;
        }
    }

    private void answer(Asker asker, long height, long laterHeight) {
        context.follower().withChain(height, chain -> {
            Optional<Anchor.Earlier> found = height > 0 && height < laterHeight && laterHeight <= chain.newestHeight()
                    ? Anchors.trace(chain.blocks(), height, laterHeight)
                    : Optional.empty();
            open.remove(asker);
            context.send(asker.peer(), new Trace(height, laterHeight, found.orElse(null)));
        });
    }
}
