package meridian.testkit.simulation.search.fork;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import org.jspecify.annotations.Nullable;

/// A liar whose replica hears and says nothing, and that signs and sends whatever the plot wants.
final class Puppet implements Adversary {
    private final Signed<?> own;
    private final Map<Integer, Peer> gateways = new HashMap<>();
    private @Nullable Hands hands;

    /// @param own any statement of its replica, which tells its key and seat
    Puppet(Signed<?> own) {
        this.own = own;
    }

    static Puppet proposerOf(BlockHeader block, List<Puppet> among) {
        return among.stream()
                .filter(puppet -> puppet.own.seat() == block.descent().proposer())
                .findFirst()
                .orElseThrow();
    }

    int seat() {
        return own.seat();
    }

    ConsensusMessage.Proposal propose(BlockHeader block) {
        return requireNonNull(hands).propose(own, block);
    }

    <S extends Statement> Signed<S> sign(S statement) {
        return requireNonNull(hands).sign(own, statement);
    }

    void send(Peer to, Message message) {
        Hands with = requireNonNull(hands);
        with.after(Duration.ZERO, () -> with.send(to, message));
    }

    /// To the gateway that it last heard from, once it has heard from one.
    void sendToBank(int bank, Message message) {
        Peer gateway = gateways.get(bank);
        if (gateway != null) send(gateway, message);
        else requireNonNull(hands).after(Duration.ofMillis(5), () -> sendToBank(bank, message));
    }

    @Override
    public void start(Hands given) {
        hands = given;
    }

    @Override
    public void outgoing(Peer to, Message message, Hands given) {}

    @Override
    public boolean admits(Peer from, Message message, Hands given) {
        if (from instanceof Peer.Gateway gateway) gateways.put(gateway.bank(), gateway);
        return false;
    }
}
