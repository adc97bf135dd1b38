package meridian.testkit.simulation.search;

import java.util.List;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.MembershipMessage.Present;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Node;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;

/// Wants a seat in the resized committee, so it says that it is fit and hears everybody.
public final class Boaster implements Adversary {
    @Override
    public void outgoing(Peer to, Message message, Hands hands) {
        if (!(Present.unwrapped(message) instanceof Present real)) {
            hands.send(to, message);
            return;
        }
        List<String> everybody = hands.roster().nodes().stream().map(Node::name).toList();
        var boast = new Present(Present.Fitness.FIT, real.wallMillis(), everybody);
        hands.send(to, message instanceof Present ? boast : boast.wrapped());
    }
}
