package meridian.replica.seat;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.ClientMessage.Subscribe;
import meridian.protocol.port.Network;
import meridian.protocol.vote.Commit;

/// One gateway's subscription, with the statements that wait for its next frame. A frame costs both ends far more than
/// its bytes do, so a statement that no caller is waiting for rides with one that is.
final class Subscriber {
    private final Peer.Gateway gateway;
    private final Network network;
    private final List<Executed.Push> waiting = new ArrayList<>();
    private Subscribe wishes;
    private long renewedNanos;
    private long waitingSinceNanos;

    Subscriber(Peer.Gateway gateway, Network network, Subscribe wishes) {
        this.gateway = gateway;
        this.network = network;
        this.wishes = wishes;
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

    /// Sends the statement now, or keeps it for the next frame. Says whether any statement is left waiting.
    boolean add(Executed.Push push, long nowNanos) {
        if (waiting.isEmpty()) waitingSinceNanos = nowNanos;
        waiting.add(push);
        if (isAwaited(push) || waiting.size() == Executed.MAX_PUSHES) flush();
        return !waiting.isEmpty();
    }

    /// Sends what has waited since then or longer, and says whether any statement is left waiting.
    boolean flushIfSince(long nanos) {
        if (!waiting.isEmpty() && waitingSinceNanos - nanos <= 0) flush();
        return !waiting.isEmpty();
    }

    private boolean isAwaited(Executed.Push push) {
        if (!push.batches().isEmpty()) return true;
        return push.signed().statement() instanceof Commit ? wishes.awaitsCommits() : wishes.awaitsLocked();
    }

    private void flush() {
        network.send(gateway, new Executed(List.copyOf(waiting)));
        waiting.clear();
    }
}
