package meridian.testkit.simulation;

import java.time.Duration;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage.Subscribe;
import meridian.protocol.message.Message;
import meridian.protocol.port.Receiver;
import meridian.testkit.simulation.machine.SimProcess;
import meridian.testkit.simulation.network.Endpoint;

/// An idle bank's gateway as the members count it: it subscribes, and does nothing else. No fault strikes it.
final class Bystander extends Host {
    private static final Duration RENEWAL = Duration.ofSeconds(3);

    private final int bank;

    Bystander(World world, int bank, int site) {
        super(world, "bystander-" + (bank + 1), site);
        this.bank = bank;
    }

    @Override
    Peer identity() {
        return new Peer.Gateway(bank, machine.dice().nextLong());
    }

    @Override
    void launch(SimProcess life, Endpoint endpoint) {
        endpoint.listen(new Receiver() {
            @Override
            public void receive(Peer from, Message message) {}

            @Override
            public void connected(Peer node) {
                endpoint.send(node, subscription());
            }
        });
        life.loop("gateway").every(RENEWAL, () -> endpoint.broadcast(endpoint.knownNodes(), subscription()));
    }

    private Subscribe subscription() {
        return new Subscribe(world.checker().chain().roster().committee().epoch());
    }

    @Override
    boolean hasCauseToStop() {
        return false;
    }

    @Override
    void ended(boolean powerLost) {}

    @Override
    String report() {
        return "bystander";
    }
}
