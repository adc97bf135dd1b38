package meridian.replica.seat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import meridian.protocol.chain.Batch;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.Pooled;
import org.jspecify.annotations.Nullable;

/// The door to the ordering loop. It runs on the network's threads, has batches' signatures checked, and bounds what
/// each peer can have waiting, so that no peer can delay the others' votes for long.
final class Intake {
    private static final int MAX_WAITING_BYTES = 16 << 20;
    private static final int VOTE_WEIGHT_BYTES = 16 << 10;
    private static final Duration MAX_WAIT = Duration.ofSeconds(5);
    static final Duration MUTE = Duration.ofSeconds(2);

    /// Receives on the ordering loop.
    interface Handler {
        void message(Peer.Node from, ConsensusMessage message, long arrivedNanos);
    }

    private final Loop loop;
    private final BatchPool pool;
    private final BatchChecks checks;
    private final Handler handler;
    private final Mailbox<Peer.Node> mailbox;
    private final Map<Peer.Node, Long> mutedNanos = new ConcurrentHashMap<>();
    private volatile @Nullable Roster roster;

    Intake(Loop loop, BatchPool pool, BatchChecks checks, Handler handler) {
        this.checks = checks;
        this.loop = loop;
        this.mailbox = new Mailbox<>(loop, MAX_WAITING_BYTES, MAX_WAIT);
        this.pool = pool;
        this.handler = handler;
    }

    void follow(Roster next) {
        roster = next;
    }

    void submit(Peer.Gateway from, Batch batch) {
        long arrivedNanos = loop.nanoTime();
        Roster known = roster;
        if (known == null
                || batch.bank() != from.bank()
                || !known.mayPay(batch.bank(), batch.header().key())) return;
        if (!pool.isFull(batch.bank())) checks.check(new Pooled(batch, arrivedNanos));
    }

    void receive(Peer.Node from, ConsensusMessage message) {
        long arrivedNanos = loop.nanoTime();
        if (isMuted(from) || (isWatcher(from) && !(message instanceof OfferAct))) return;
        if (message instanceof RelayedBatch(var batch) && !checks.isSigned(batch)) {
            mute(from);
            return;
        }
        int weight = message instanceof RelayedBatch(var batch)
                ? Math.max(batch.sizeBytes(), VOTE_WEIGHT_BYTES / 4)
                : VOTE_WEIGHT_BYTES;
        mailbox.post(from, weight, () -> {
            if (!isMuted(from)) handler.message(from, message, arrivedNanos);
        });
    }

    /// Runs the task after the messages that this peer sent before.
    void afterMessagesOf(Peer.Node peer, Runnable task) {
        mailbox.post(peer, 0, task);
    }

    /// Ignores a peer for a while because it sent a forgery, which an honest one never does.
    void mute(Peer.Node peer) {
        mutedNanos.put(peer, loop.nanoTime());
    }

    /// Any number of watchers may lie, and all that an honest one sends here is a conviction.
    private boolean isWatcher(Peer.Node peer) {
        Roster known = roster;
        Node node = known == null ? null : known.node(peer.name());
        return node != null && node.isWatcher();
    }

    private boolean isMuted(Peer.Node peer) {
        Long since = mutedNanos.get(peer);
        return since != null && loop.nanoTime() - since < MUTE.toNanos();
    }
}
