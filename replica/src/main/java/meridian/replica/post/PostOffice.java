package meridian.replica.post;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Message;
import meridian.protocol.message.PostMessage;
import meridian.protocol.message.PostMessage.Carry;
import meridian.protocol.port.Network;
import meridian.replica.port.Part;

/// Relays parcels between the gateways of two banks. It runs on the threads of the bulk lane, touches no loop, and
/// holds
/// no parcel. What it drops, the sender takes to another relay.
public final class PostOffice implements Part {
    private static final Duration BURST = Duration.ofMillis(250);
    private static final int LEAST_BYTES = 1 << 10;

    /// So many senders, or pairs of banks, can use up the whole rate.
    private static final int SENDERS_TO_FILL = 4;
    private static final int PAIRS_TO_FILL = 8;

    /// As many as the transport admits of a bank.
    private static final int MAX_BOXES = 8;

    /// Four times the period at which a gateway says that it listens.
    private static final long PRESENT_NANOS = 2_000_000_000L;

    /// A standby that takes a seat or falls behind stops answering, but carries on for so long. Gateways leave it
    /// within 1.7 s, so no letter is lost. See `journal/bugs/letters-lost-at-a-swap.md`.
    private static final long NOTICE_NANOS = 3_000_000_000L;

    private static final long KNOCK_NANOS = 200_000_000;

    /// What a node can spare for letters.
    public enum Duty {
        /// A watcher, a strained member if there are standbys, or a node that is behind and is not the only standby.
        NONE(0),
        /// Gateways turn to members only for what no standby carries.
        MEMBER(32 << 20),
        /// One alone carries a burst of the whole scheme: 60,000 offers of 2 KB a second, and their verdicts.
        STANDBY(256 << 20);

        private final long bytesPerSecond;

        Duty(long bytesPerSecond) {
            this.bytesPerSecond = bytesPerSecond;
        }
    }

    private record Box(Peer.Gateway gateway, long number, long heardNanos) {}

    private record Pair(int from, int to) {}

    private final LongSupplier clock;
    private final Network network;
    private final Supplier<Duty> duty;
    private final Map<Integer, LinkedHashMap<Peer.Gateway, Box>> boxes = new HashMap<>();
    private final BooleanSupplier hasNewForms;
    /// These take no lock, since the threads of other lanes use them.
    private final Map<Integer, Peer.Gateway> writers = new ConcurrentHashMap<>();

    private final Map<Integer, Set<Peer.Gateway>> connected = new ConcurrentHashMap<>();
    private final Map<Peer.Gateway, Long> knockedNanos = new ConcurrentHashMap<>();
    private final Map<Integer, TokenBucket> bySender = new HashMap<>();
    private final Map<Pair, TokenBucket> byPair = new HashMap<>();
    private final TokenBucket inAll;

    /// What it carries, as of the last call to listen.
    private Duty carried = Duty.MEMBER;

    private long noticeEndsNanos;
    private long sweptNanos;

    /// It asks for its duty on any thread.
    public PostOffice(LongSupplier clock, Network network, Supplier<Duty> duty, BooleanSupplier hasNewForms) {
        this.hasNewForms = hasNewForms;
        this.clock = clock;
        this.network = network;
        this.duty = duty;
        noticeEndsNanos = sweptNanos = clock.getAsLong();
        inAll = share(1, sweptNanos);
    }

    @Override
    public void start() {}

    @Override
    public void receive(Peer from, Message message) {
        if (!(from instanceof Peer.Gateway gateway)) return;
        if (message instanceof ClientMessage.Subscribe) writers.put(gateway.bank(), gateway);
        if (!(message instanceof PostMessage post)) return;
        switch (post) {
            case PostMessage.Listen(long box) -> {
                if (listen(gateway, box)) network.send(gateway, new PostMessage.Listening());
            }
            case Carry carry -> {
                List<Peer.Gateway> to = plan(gateway.bank(), carry);
                if (!to.isEmpty())
                    network.broadcast(to, new Carry(gateway.bank(), carry.fromBox(), carry.toBox(), carry.parcel()));
            }
            case PostMessage.Listening _ -> {}
            case PostMessage.Knock knock -> passOn(gateway, knock);
        }
    }

    @Override
    public void connected(Peer peer) {
        if (peer instanceof Peer.Gateway gateway) gatewaysOf(gateway.bank()).add(gateway);
    }

    @Override
    public void disconnected(Peer peer) {
        if (!(peer instanceof Peer.Gateway gateway)) return;
        gatewaysOf(gateway.bank()).remove(gateway);
        knockedNanos.remove(gateway);
    }

    private Set<Peer.Gateway> gatewaysOf(int bank) {
        return connected.computeIfAbsent(bank, _ -> new CopyOnWriteArraySet<>());
    }

    /// Another bank wakes only the writer. A gateway wakes its twins, which are to keep what it has.
    private void passOn(Peer.Gateway from, PostMessage.Knock knock) {
        if (!hasNewForms.getAsBoolean()) return;
        Peer.Gateway writer = writers.get(knock.bank());
        if (writer != null) wake(writer, knock);
        if (from.bank() != knock.bank()) return;
        for (Peer.Gateway twin : gatewaysOf(from.bank())) {
            if (!twin.equals(from)) wake(twin, knock);
        }
    }

    private void wake(Peer.Gateway gateway, PostMessage.Knock knock) {
        long now = clock.getAsLong();
        Long before = knockedNanos.get(gateway);
        if (before != null && now - before < KNOCK_NANOS) return;
        knockedNanos.put(gateway, now);
        network.send(gateway, knock);
    }

    /// Whether the gateway is to send its letters here.
    private synchronized boolean listen(Peer.Gateway gateway, long box) {
        long now = clock.getAsLong();
        Duty present = duty.get();
        if (present == Duty.STANDBY) noticeEndsNanos = now + NOTICE_NANOS;
        carried = now - noticeEndsNanos < 0 ? Duty.STANDBY : present;
        if (carried == Duty.NONE) return false;
        var ofBank = boxes.computeIfAbsent(gateway.bank(), _ -> new LinkedHashMap<>());
        ofBank.putLast(gateway, new Box(gateway, box, now));
        if (ofBank.size() > MAX_BOXES) ofBank.pollFirstEntry();
        return carried == present;
    }

    private synchronized List<Peer.Gateway> plan(int sender, Carry carry) {
        long now = clock.getAsLong();
        var ofBank = boxes.get(carry.bank());
        if (ofBank == null || carried == Duty.NONE) return List.of();
        var to = new ArrayList<Peer.Gateway>(1);
        for (Box box : ofBank.values()) {
            boolean isMeant = carry.toBox() == Carry.EVERY_BOX || carry.toBox() == box.number;
            if (isMeant && now - box.heardNanos <= PRESENT_NANOS) to.add(box.gateway);
        }
        long cost = (long) Math.max(carry.parcel().size(), LEAST_BYTES) * to.size();
        return !to.isEmpty() && charge(new Pair(sender, carry.bank()), cost, now) ? to : List.of();
    }

    private boolean charge(Pair pair, long cost, long now) {
        if (now - sweptNanos > PRESENT_NANOS) {
            // There can be a million pairs. One that is forgotten gains a burst at most.
            byPair.values().removeIf(bucket -> bucket.hasTokens(now));
            sweptNanos = now;
        }
        return byPair.computeIfAbsent(pair, _ -> share(PAIRS_TO_FILL, now)).tryTake(cost, now)
                && bySender.computeIfAbsent(pair.from, _ -> share(SENDERS_TO_FILL, now))
                        .tryTake(cost, now)
                && inAll.tryTake(cost, now);
    }

    private TokenBucket share(int ofSoMany, long now) {
        return new TokenBucket(() -> carried.bytesPerSecond / ofSoMany, BURST, now);
    }
}
