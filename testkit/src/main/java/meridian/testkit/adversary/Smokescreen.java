package meridian.testkit.adversary;

import java.time.Duration;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.Message;

/// Floods the members for three seconds, and then, still flooding, shows one of them a conflicting vote.
public final class Smokescreen implements Adversary {
    private final Flooder flooder = new Flooder();
    private final Whisperer whisperer;
    private boolean covered;

    public Smokescreen(String member) {
        whisperer = new Whisperer(member);
    }

    @Override
    public void start(Hands hands) {
        flooder.start(hands);
        hands.after(Duration.ofSeconds(3), () -> covered = true);
    }

    @Override
    public void outgoing(Peer to, Message message, Hands hands) {
        flooder.follow(to, message);
        if (covered) whisperer.outgoing(to, message, hands);
        else hands.send(to, message);
    }
}
