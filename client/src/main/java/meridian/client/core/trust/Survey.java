package meridian.client.core.trust;

import meridian.client.core.port.Environment;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Question;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;

/// Times the standbys and members in turn for as long as the bank reads, with a question that none of them has to wait
/// for. It also dials the standbys while a member is gone, so that a newcomer has the bank's batches from its first
/// block, and does not have to fetch them from the leader while every gateway's handshake waits.
public final class Survey {
    private static final long PAUSE_NANOS = 500_000_000;
    private static final long IDLE_NANOS = 60_000_000_000L;

    /// These come without a pause when reading begins. The first opens the connections.
    private static final int FIRST_ROUNDS = 2;

    private static final long DIAL_PAUSE_NANOS = 200_000_000;

    private final Loop loop;
    private final Network network;
    private final Nodes nodes;
    private final Queries queries;
    private final long timeoutNanos;
    private long readNanos;
    private long nextNanos;
    private int hurried;
    private long dialledNanos;

    public Survey(Environment environment, Nodes nodes, Queries queries) {
        this.loop = environment.loop();
        this.network = environment.network();
        this.nodes = nodes;
        this.queries = queries;
        // One that misses it is only not the quickest, and must not be taken for slow.
        timeoutNanos = environment.settings().hedgeAfter().toNanos() * 3 / 4;
        dialledNanos = nextNanos = loop.nanoTime();
        readNanos = nextNanos - IDLE_NANOS;
    }

    public void reading() {
        if (!isReading()) hurried = FIRST_ROUNDS * nodes.surveyedCount();
        readNanos = loop.nanoTime();
    }

    boolean isReading() {
        return loop.nanoTime() - readNanos < IDLE_NANOS;
    }

    private void dialAhead(long now) {
        dialledNanos = now;
        Peer.Node standby = nodes.likelyNewcomer();
        if (standby != null) network.send(standby, new ClientMessage.Poll(0));
    }

    public void tick() {
        long now = loop.nanoTime();
        if (now - dialledNanos >= DIAL_PAUSE_NANOS) dialAhead(now);
        if (!isReading() || now - nextNanos < 0) return;
        if (hurried > 0) hurried--;
        nextNanos = hurried > 0 ? now : now + PAUSE_NANOS;
        var _ = queries.ask(
                new Question.Head(0),
                Nodes.Route.SURVEY,
                now + timeoutNanos,
                (finding, anchor) ->
                        finding instanceof Finding.Head(var proof) && proof.isIn(anchor.commit()) ? finding : null);
    }
}
