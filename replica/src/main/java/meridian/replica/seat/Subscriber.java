package meridian.replica.seat;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.ClientMessage.Subscribe;
import meridian.protocol.port.Network;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.vote.Commit;

/// One gateway's subscription, with the statements that wait for its next frame. A frame costs both ends far more than
/// its bytes do, so a statement that no caller is waiting for rides with one that is.
final class Subscriber {
    /// A larger frame would save nothing.
    private static final int FULL_BYTES = 16 << 10;

    private static final int PROOF_BYTES = 768;

    private final Peer.Gateway gateway;
    private final Network network;
    private final List<Executed.Push> waiting = new ArrayList<>();
    private Subscribe wishes;
    private long renewedNanos;
    private long dueNanos;
    private int resultBytes;
    private long newsNanos;
    private long announcedHeight;

    Subscriber(Peer.Gateway gateway, Network network, Subscribe wishes, long newsNanos) {
        this.gateway = gateway;
        this.network = network;
        this.wishes = wishes;
        this.newsNanos = newsNanos;
    }

    Peer.Gateway gateway() {
        return gateway;
    }

    long renewedNanos() {
        return renewedNanos;
    }

    void renew(Subscribe latest, long nowNanos) {
        wishes = latest;
        renewedNanos = nowNanos;
        if (waiting.stream().anyMatch(this::isAwaited)) flush();
    }

    void hasNews(long nowNanos) {
        newsNanos = nowNanos;
    }

    /// Whether it is due the certificate of this height, having had no news for so long. The caller then sends it.
    boolean takesAnnouncement(long height, long quietNanos, long nowNanos) {
        if (height == announcedHeight || nowNanos - newsNanos < quietNanos) return false;
        announcedHeight = height;
        if (quietNanos > 0) newsNanos = nowNanos;
        return true;
    }

    boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    /// Keeps the statement for the next frame, though not past this time. Says whether callers are waiting for it.
    boolean add(Executed.Push push, long latestNanos) {
        if (waiting.isEmpty() || latestNanos - dueNanos < 0) dueNanos = latestNanos;
        waiting.add(push);
        for (BatchProof proof : push.batches())
            resultBytes += PROOF_BYTES + proof.outcomes().size();
        if (waiting.size() == Executed.MAX_PUSHES || resultBytes >= FULL_BYTES) flush();
        return isAwaited(push);
    }

    void flushIfDue(long nowNanos) {
        if (dueNanos - nowNanos <= 0) flush();
    }

    private boolean isAwaited(Executed.Push push) {
        if (!push.batches().isEmpty()) return true;
        return push.signed().statement() instanceof Commit ? wishes.awaitsCommits() : wishes.awaitsLocked();
    }

    void flush() {
        if (!hasWaiting()) return;
        network.send(gateway, new Executed(List.copyOf(waiting)));
        waiting.clear();
        resultBytes = 0;
    }
}
