package meridian.replica.catchup;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.FollowMessage.Probe;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.EpochChain;
import org.jspecify.annotations.Nullable;

/// What this node has heard of its peers, and which of them to take blocks from. On the catch-up loop.
final class Sources {
    /// In units of the patience setting.
    private static final int FRESH = 6;

    /// @param ownHeight this node's certified height when it asked
    private record Heard(long height, long ownHeight, long nanos) {}

    private record Asked(long ownHeight, long nanos, boolean isOpen) {}

    private final Context context;
    private final Loop loop;
    private final Map<Peer.Node, Asked> asked = new HashMap<>();
    private final Map<Peer.Node, Heard> heard = new HashMap<>();
    private final Set<Peer.Node> doubted = new HashSet<>();
    private final Shunned shunned;
    private int nextProbe;

    Sources(Context context, Loop loop) {
        this.context = context;
        this.loop = loop;
        this.shunned = new Shunned(loop, context.patienceNanos());
    }

    Shunned shunned() {
        return shunned;
    }

    /// Asks a peer for its offer, unless it was asked a moment ago.
    void probe(Peer.Node peer) {
        Asked last = asked.get(peer);
        if (last != null && loop.nanoTime() - last.nanos() < context.patienceNanos() / 4) return;
        asked.put(peer, new Asked(context.status().certifiedHeight(), loop.nanoTime(), true));
        context.send(peer, new Probe(doubted.remove(peer) ? earlierEpoch() : context.epoch()));
    }

    /// The peer's offer did not fit this node's handovers, which a restart may have overruled. So the next probe asks
    /// for those that this node believes it has.
    void doubtEpochs(Peer.Node peer) {
        doubted.add(peer);
    }

    private long earlierEpoch() {
        return Math.max(0, context.epoch() - EpochChain.PAGE / 2);
    }

    /// Asks the next `count` of the candidates, in turn.
    void probeSome(List<Peer.Node> candidates, int count) {
        for (int i = 0; i < Math.min(count, candidates.size()); i++) {
            probe(candidates.get(Math.floorMod(nextProbe++, candidates.size())));
        }
    }

    /// Says whether the peer's offer was asked for. One question pays for the checks of one offer, true or not.
    boolean closeQuestion(Peer.Node peer) {
        Asked question = asked.get(peer);
        if (question == null || !question.isOpen()) return false;
        asked.put(peer, new Asked(question.ownHeight(), question.nanos(), false));
        return true;
    }

    void offered(Peer.Node peer, long height) {
        Asked question = asked.get(peer);
        if (question != null) heard.put(peer, new Heard(height, question.ownHeight(), loop.nanoTime()));
    }

    /// How many of these peers have made an offer lately.
    long answering(Predicate<Peer.Node> which) {
        return heard.entrySet().stream()
                .filter(entry -> which.test(entry.getKey()) && isFresh(entry.getValue()))
                .count();
    }

    /// The most preferred peer that has lately offered at least `minHeight` and was not behind this node, or else
    /// `current`. A shunned peer is chosen only for a lapse, and only if there is nobody else.
    Peer.@Nullable Node best(List<Peer.Node> preferred, Peer.@Nullable Node current, long minHeight) {
        Peer.Node lastResort = null;
        for (Peer.Node peer : preferred) {
            if (!shunned.contains(peer)) {
                if (peer.equals(current) || hasOffered(peer, minHeight)) return peer;
            } else if (lastResort == null
                    && shunned.mayRetry(peer)
                    && hasOffered(peer, Math.max(minHeight, context.status().certifiedHeight() + 1))) {
                lastResort = peer;
            }
        }
        return lastResort;
    }

    private boolean hasOffered(Peer.Node peer, long minHeight) {
        Heard offer = heard.get(peer);
        return offer != null && isFresh(offer) && offer.height() >= Math.max(minHeight, offer.ownHeight());
    }

    private boolean isFresh(Heard offer) {
        return loop.nanoTime() - offer.nanos() < FRESH * context.patienceNanos();
    }
}
