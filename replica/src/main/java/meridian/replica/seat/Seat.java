package meridian.replica.seat;

import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.Message;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;

/// This node's place in one epoch's committee, and its way to the other members. Once the seat is left, work that was
/// scheduled through it no longer runs.
public final class Seat {
    private final Committee committee;
    private final int index;
    private final SigningDomain domain;
    private final Loop loop;
    private final Network network;
    private final List<Peer.Node> members;
    private final List<Peer.Node> others;
    private volatile boolean left;

    public Seat(Committee committee, int index, SigningDomain domain, Loop loop, Network network) {
        this.committee = committee;
        this.index = index;
        this.domain = domain;
        this.loop = loop;
        this.network = network;
        this.members = committee.members().stream()
                .map(member -> new Peer.Node(member.name()))
                .toList();
        this.others = members.stream()
                .filter(peer -> !peer.equals(members.get(index)))
                .toList();
    }

    public Committee committee() {
        return committee;
    }

    public long epoch() {
        return committee.epoch();
    }

    public int index() {
        return index;
    }

    public SigningDomain domain() {
        return domain;
    }

    public Peer.Node peer(int seat) {
        return members.get(seat);
    }

    public List<Peer.Node> others() {
        return others;
    }

    public long now() {
        return loop.nanoTime();
    }

    public long wallMillis() {
        return loop.wallMillis();
    }

    public void send(int seat, Message message) {
        if (seat != index) network.send(peer(seat), message);
    }

    /// Sends to every other member. Safe on any thread.
    public void broadcast(Message message) {
        network.broadcast(others, message);
    }

    /// Safe on any thread.
    public void post(Runnable task) {
        loop.post(whileSeated(task));
    }

    public void after(long delayNanos, Runnable task) {
        loop.after(delayNanos, whileSeated(task));
    }

    public void every(long pauseNanos, Runnable task) {
        after(pauseNanos, () -> {
            task.run();
            every(pauseNanos, task);
        });
    }

    public void leave() {
        left = true;
    }

    /// Safe on any thread.
    public boolean isLeft() {
        return left;
    }

    private Runnable whileSeated(Runnable task) {
        return () -> {
            if (!left) task.run();
        };
    }
}
