package meridian.testkit.adversary;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// Sends each member 2,000 validly signed votes a second for heights and views that do not exist. No two of them
/// conflict, so it cannot be convicted, and can only be endured.
public final class Flooder implements Adversary {
    private static final int VOTES_PER_BURST = 20;
    private static final long FAR_AHEAD = 1L << 40;

    private final Set<Peer> members = new LinkedHashSet<>();
    private @Nullable Signed<Vote> own;
    private long sent;

    @Override
    public void start(Hands hands) {
        hands.every(Duration.ofMillis(10), () -> {
            if (own != null) burst(own, hands);
        });
    }

    @Override
    public void outgoing(Peer to, Message message, Hands hands) {
        follow(to, message);
        hands.send(to, message);
    }

    /// Learns the members, the view and the height from the node's own votes.
    void follow(Peer to, Message message) {
        if (message instanceof Voted(var vote)) {
            own = vote;
            members.add(to);
        }
    }

    private void burst(Signed<Vote> latest, Hands hands) {
        Vote real = latest.statement();
        for (int i = 0; i < VOTES_PER_BURST; i++) {
            long invented = FAR_AHEAD + sent++;
            boolean inventsView = invented % 2 == 0;
            var vote = new Vote(
                    Vote.Kind.NOTARIZE,
                    real.epoch(),
                    inventsView ? invented : real.view(),
                    inventsView ? real.height() : invented,
                    Lies.other(real.block()));
            var message = new Voted(hands.sign(latest, vote));
            members.forEach(member -> hands.send(member, message));
        }
    }
}
