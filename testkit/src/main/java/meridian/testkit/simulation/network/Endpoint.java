package meridian.testkit.simulation.network;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.Message;
import meridian.protocol.port.Network;
import meridian.protocol.port.Receiver;
import meridian.testkit.simulation.machine.SimProcess;

/// One process's place on the network.
public final class Endpoint implements Network {
    final SimProcess process;
    final Peer identity;
    /// A peer has two links when two processes claim its identity.
    final Map<Peer, List<Link>> links = new LinkedHashMap<>();

    final SocketThreads threads = new SocketThreads();
    Receiver receiver = (_, _) -> {};
    private final SimNetwork network;
    private boolean closed;

    Endpoint(SimNetwork network, SimProcess process, Peer identity) {
        this.network = network;
        this.process = process;
        this.identity = identity;
    }

    /// Starts to connect to every other process, once the caller has got here, which may be after a wait for its disk.
    public void listen(Receiver messages) {
        process.machine().scheduler().whenUnblocked(() -> {
            if (closed) return;
            receiver = messages;
            network.connections().join(this);
        });
    }

    public Receiver receiver() {
        return receiver;
    }

    /// Leaves the network. Peers notice a closed connection at once, and a lost machine late.
    public void close(boolean machineLost) {
        closed = true;
        receiver = (_, _) -> {};
        network.connections().leave(this, machineLost);
    }

    @Override
    public List<Peer.Node> knownNodes() {
        return links.keySet().stream()
                .filter(Peer.Node.class::isInstance)
                .map(Peer.Node.class::cast)
                .toList();
    }

    @Override
    public void send(Peer to, Message message) {
        if (!process.isAlive()) return;
        network.send(this, links.getOrDefault(to, List.of()), message);
        if (to.equals(identity)) process.loop("loopback").post(() -> receiver.receive(identity, message));
    }

    /// The wiretaps see it even with nobody to send it to, as in a committee of one.
    @Override
    public void broadcast(Collection<? extends Peer> to, Message message) {
        if (to.isEmpty() && process.isAlive()) network.send(this, List.of(), message);
        for (Peer peer : to) send(peer, message);
    }

    boolean isOpen() {
        return !closed && process.isAlive();
    }

    String machine() {
        return process.machine().name();
    }

    Link linkTo(Endpoint other) {
        var parallel = links.computeIfAbsent(other.identity, _ -> new ArrayList<>());
        for (Link link : parallel) {
            if (link.to == other) return link;
        }
        parallel.add(new Link(this, other));
        return parallel.getLast();
    }

    void unlink(Endpoint other) {
        links.computeIfPresent(other.identity, (_, parallel) -> {
            parallel.removeIf(link -> link.to == other);
            return parallel.isEmpty() ? null : parallel;
        });
    }
}
