package meridian.node.monitor;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.Message;
import meridian.protocol.message.MonitorMessage.Vitals;
import meridian.protocol.message.MonitorMessage.WantVitals;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.port.Receiver;
import org.jspecify.annotations.Nullable;

/// Members tell each other their [Vitals], since a bank's operator can ask only its own nodes. Other nodes get them
/// while someone is looking. It sends only on a tick, so asking more often earns nothing. Thread-safe.
final class VitalsExchange implements Receiver {
    private static final long FRESH_NANOS = Duration.ofSeconds(3).toNanos();

    private record Heard(Vitals vitals, long nanos) {}

    private final String self;
    private final Loop clock;
    private final Network network;
    private final Supplier<Committee> committee;
    private final Map<String, Heard> heard = new ConcurrentHashMap<>();
    private final Map<Peer.Node, Long> askedNanos = new ConcurrentHashMap<>();
    private final AtomicBoolean wanted = new AtomicBoolean();

    VitalsExchange(String self, Loop clock, Network network, Supplier<Committee> committee) {
        this.self = self;
        this.clock = clock;
        this.network = network;
        this.committee = committee;
    }

    @Override
    public void receive(Peer from, Message message) {
        if (message instanceof WantVitals && from instanceof Peer.Node node) askedNanos.put(node, clock.nanoTime());
        if (message instanceof Vitals vitals && from instanceof Peer.Node(String name) && isMember(name))
            heard.put(name, new Heard(vitals, clock.nanoTime()));
    }

    /// Has the next tick ask the members, unless this node is one.
    void want() {
        wanted.set(true);
    }

    /// @param own null unless this node votes
    void tick(@Nullable Vitals own) {
        long nowNanos = clock.nanoTime();
        heard.values().removeIf(last -> nowNanos - last.nanos() > FRESH_NANOS);
        askedNanos.values().removeIf(since -> nowNanos - since > FRESH_NANOS);
        var audience = new HashSet<Peer.Node>();
        committee.get().members().forEach(member -> audience.add(new Peer.Node(member.name())));
        boolean isSeated = audience.remove(new Peer.Node(self));
        if (wanted.getAndSet(false) && !isSeated) network.broadcast(audience, new WantVitals());
        if (own == null) return;
        heard.put(self, new Heard(own, nowNanos));
        audience.addAll(askedNanos.keySet());
        network.broadcast(audience, own);
    }

    /// By member, this node included.
    Map<String, Vitals> latest() {
        var latest = new HashMap<String, Vitals>();
        heard.forEach((name, last) -> {
            if (isMember(name)) latest.put(name, last.vitals());
        });
        return latest;
    }

    private boolean isMember(String name) {
        return committee.get().seatOf(name) != Committee.NO_SEAT;
    }
}
