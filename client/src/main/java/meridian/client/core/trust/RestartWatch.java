package meridian.client.core.trust;

import meridian.client.core.port.Environment;
import meridian.protocol.message.ClientMessage.AnyRestart;
import meridian.protocol.port.Network;
import meridian.protocol.proof.EpochChain;

/// Asks whether a restart ceremony has overruled a handover that this gateway has followed. Nodes send only later
/// handovers by themselves, so it would never hear.
public final class RestartWatch {
    private static final long QUIET_NANOS = 2_000_000_000;

    /// The old committee may go on for a while, so it also asks while certificates flow.
    private static final int POLLS_PER_QUESTION = 20;

    private final Network network;
    private final Certificates certificates;
    private final Nodes nodes;
    private int polls;

    public RestartWatch(Environment environment, Certificates certificates, Nodes nodes) {
        this.network = environment.network();
        this.certificates = certificates;
        this.nodes = nodes;
    }

    public void poll() {
        EpochChain epochs = certificates.epochs();
        long since = Math.max(epochs.epochAfterRestarts(), epochs.epoch() - EpochChain.PAGE / 2);
        if (since == epochs.epoch()) return;
        boolean isQuiet = certificates.ageNanos() > QUIET_NANOS;
        if (++polls % POLLS_PER_QUESTION != 0 && !isQuiet) return;
        var question = new AnyRestart(since);
        network.broadcast(nodes.members(), question);
        network.send(nodes.pick(Nodes.Route.FOLLOWERS, Math.floorMod(polls, 2)), question);
    }
}
