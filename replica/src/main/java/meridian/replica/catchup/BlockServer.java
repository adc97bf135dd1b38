package meridian.replica.catchup;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.FollowMessage.Blocks;
import meridian.protocol.message.FollowMessage.NoBlocks;
import meridian.protocol.message.FollowMessage.WantBlocks;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;
import meridian.replica.archive.Archive;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.ChainView;
import org.jspecify.annotations.Nullable;

/// Answers requests for blocks from the block log, on the storage loop. Followers at the tip are answered together, in
/// rounds; all others take turns as [BulkAnswers]. Records are sent as stored, without decoding. Sealed blocks are
/// unpacked and sent on the archive's loop.
final class BlockServer {
    private static final int GUESTS_OF_A_MEMBER = 1;
    private static final int GUESTS_OF_A_FOLLOWER = 4;

    /// Watchers can wait for larger rounds, and each round wakes five of their threads.
    private static final int PAUSES_FOR_WATCHERS = 4;

    private record Asker(Peer.Node peer, boolean follows) {}

    private final Context context;
    private final BlockStore store;
    private final Archive archive;
    private final Loop loop;
    private final BulkAnswers<Asker> bulk;
    private final Guests guests = new Guests();
    private final Map<Peer.Node, WantBlocks> held = new LinkedHashMap<>();

    /// The newest request of each asker that waits for its turn.
    private final Map<Asker, WantBlocks> queued = new HashMap<>();
    /// For each follower that was last sent all there was, the height that it should ask for next.
    private final Map<Peer.Node, Long> atTip = new HashMap<>();

    /// Like [#queued], for old blocks. The archive's loop takes them out.
    private final Map<Asker, WantBlocks> queuedOld = new ConcurrentHashMap<>();
    /// Belongs to the archive's loop.
    private @Nullable BulkAnswers<Asker> oldBulk;

    private long lastRoundNanos;
    private boolean roundScheduled;

    BlockServer(Context context) {
        this.context = context;
        this.store = context.follower().blocks();
        this.archive = context.follower().archive();
        this.loop = store.loop();
        this.bulk = new BulkAnswers<>(context, loop, 1);
        this.lastRoundNanos = loop.nanoTime();
        store.afterAppend(this::scheduleRound);
    }

    void onRequest(Peer.Node from, WantBlocks request) {
        if (request.follows()) held.remove(from);
        if (!admits(from)) {
            context.send(from, new NoBlocks(request.first(), true));
        } else if (archive.isOld(request.first())) {
            queueOld(new Asker(from, request.follows()), request);
        } else if (request.follows() && (request.first() > store.newestHeight() || keepsUp(from, request))) {
            held.put(from, request);
            if (request.first() <= store.newestHeight()) scheduleRound();
        } else {
            queue(new Asker(from, request.follows()), request);
        }
    }

    /// The archive's loop may be waiting for the object store, so it is handed one request of each asker at a time.
    private void queueOld(Asker asker, WantBlocks request) {
        if (request.follows()) atTip.remove(asker.peer());
        if (queuedOld.put(asker, request) != null) return;
        archive.loop().post(() -> oldBulk().submit(asker, () -> answerOld(asker), () -> queuedOld.remove(asker)));
    }

    private BulkAnswers<Asker> oldBulk() {
        if (oldBulk == null) oldBulk = new BulkAnswers<>(context, archive.loop(), 1);
        return oldBulk;
    }

    private int answerOld(Asker asker) {
        WantBlocks request = requireNonNull(queuedOld.remove(asker));
        return send(request, archive.chain(), List.of(asker.peer()))
                .map(Blocks::sizeBytes)
                .orElse(0);
    }

    private void queue(Asker asker, WantBlocks request) {
        if (queued.put(asker, request) != null) return;
        bulk.submit(
                asker,
                () -> answer(requireNonNull(queued.remove(asker)), List.of(asker.peer())),
                () -> queued.remove(asker));
    }

    /// The nodes that may vote are few, and so are a node's children. That bounds its work for any number of
    /// watchers.
    private boolean admits(Peer.Node peer) {
        RelayTree tree = context.tree();
        if (tree.mayVote(peer) || context.self().equals(tree.parentOf(peer))) return true;
        return guests.admit(peer, context.isMember() ? GUESTS_OF_A_MEMBER : GUESTS_OF_A_FOLLOWER, loop.nanoTime());
    }

    private boolean keepsUp(Peer.Node follower, WantBlocks request) {
        return request.first() >= atTip.getOrDefault(follower, Long.MAX_VALUE);
    }

    private void scheduleRound() {
        if (roundScheduled || held.isEmpty()) return;
        roundScheduled = true;
        long sinceNanos = loop.nanoTime() - lastRoundNanos;
        boolean canWait = !context.isMember() && held.keySet().stream().noneMatch(context.tree()::mayVote);
        long pauseNanos = context.settings().relayPause().toNanos() * (canWait ? PAUSES_FOR_WATCHERS : 1);
        loop.after(Math.max(0, pauseNanos - sinceNanos), this::round);
    }

    private void round() {
        roundScheduled = false;
        lastRoundNanos = loop.nanoTime();
        var followersByRequest = new LinkedHashMap<WantBlocks, List<Peer.Node>>();
        held.forEach((follower, request) -> {
            if (request.first() > store.newestHeight()) return;
            followersByRequest.computeIfAbsent(request, _ -> new ArrayList<>()).add(follower);
        });
        followersByRequest.forEach((request, followers) -> {
            followers.forEach(held::remove);
            answer(request, followers);
        });
    }

    /// Returns the bytes of blocks that it sent.
    private int answer(WantBlocks request, List<Peer.Node> askers) {
        Optional<Blocks> blocks = send(request, store.recent(), askers);
        if (request.follows()) {
            askers.forEach(atTip::remove);
            blocks.filter(sent -> !sent.partial())
                    .ifPresent(sent -> askers.forEach(asker ->
                            atTip.put(asker, sent.first() + sent.records().size())));
        }
        return blocks.map(Blocks::sizeBytes).orElse(0);
    }

    private Optional<Blocks> send(WantBlocks request, ChainView chain, List<Peer.Node> askers) {
        Optional<Blocks> blocks = read(request, chain);
        FollowMessage reply =
                blocks.isPresent() ? blocks.get() : new NoBlocks(request.first(), isShortOfRestart(request, chain));
        context.platform().network().broadcast(askers, reply);
        return blocks;
    }

    /// It can prove such blocks once it has reached the restart itself, so they are not gone.
    private boolean isShortOfRestart(WantBlocks request, ChainView chain) {
        var restart = context.follower().epochs().restartOver(request.first());
        return restart != null
                && request.first() <= chain.newestHeight()
                && chain.newestHeight() < restart.statement().height();
    }

    private Optional<Blocks> read(WantBlocks request, ChainView chain) {
        long first = request.first();
        long last = Math.min(request.last(), chain.newestHeight());
        if (first > last) return Optional.empty();
        long pageLast = Math.min(last, first + FollowMessage.MAX_RECORDS - 1);
        List<Bytes> records = chain
                .blocks()
                .read(first, pageLast, context.settings().replyBytes())
                .stream()
                .map(Bytes::new)
                .toList();
        if (records.isEmpty()) return Optional.empty();
        long reached = first + records.size() - 1;
        var handovers = context.handoversFrom(request.epoch());
        return context.anchor(chain, reached)
                .map(anchor -> new Blocks(first, request.follows(), reached < last, handovers, records, anchor));
    }
}
