package meridian.client.core;

import java.util.List;
import meridian.client.Basis;
import meridian.client.core.port.Environment;
import meridian.client.core.trust.Certificates;
import meridian.client.core.trust.Nodes;
import meridian.client.core.write.Tenure;
import meridian.client.core.write.Wishes;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.vote.Commit;

/// Keeps the members pushing what a writer wishes for.
final class Subscription {
    private static final long QUIET_NANOS = 550_000_000;

    private final Environment environment;
    private final Certificates certificates;
    private final Nodes nodes;
    private final Tenure tenure;
    private final Wishes wishes;

    Subscription(Environment environment, Certificates certificates, Nodes nodes, Tenure tenure) {
        this.environment = environment;
        this.certificates = certificates;
        this.nodes = nodes;
        this.tenure = tenure;
        wishes = tenure.writes().callers().wishes();
    }

    /// A gateway that does not write has no use for pushes, and learns all that it needs by polling.
    void renew(List<Peer.Node> members) {
        if (tenure.opening() != null) send(members);
    }

    void send(List<Peer.Node> members) {
        long epoch = certificates.epochs().epoch();
        environment
                .network()
                .broadcast(members, members.equals(nodes.members()) ? wishes.renew(epoch) : wishes.repeat(epoch));
    }

    /// The node answers with the handovers that lead there.
    void askIfLater(Peer.Node from, Commit commit) {
        if (commit.epoch() > certificates.epochs().epoch()) renew(List.of(from));
    }

    void tick(int banks) {
        wishes.tick(tenure.chain().length(), banks);
    }

    void review(boolean awaitsCommits) {
        if (awaitsCommits || tenure.outbox().isHalfFull()) wishes.needed(Basis.COMMIT);
        if (wishes.haveGrown()) renew(nodes.members());
    }

    /// Members send only new certificates, so in an outage a writer must ask to know that it still hears them.
    void pollIfQuiet() {
        if (tenure.opening() != null && certificates.ageNanos() > QUIET_NANOS)
            environment.network().broadcast(nodes.members(), new ClientMessage.Poll(0));
    }
}
