package meridian.replica.seat;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.port.Network;
import org.jspecify.annotations.Nullable;

/// Passes letters between the gateways of a bank, which need no link of their own: two that each reach a quorum share
/// an honest member. It runs on the network's threads, holds no letter, and charges every copy to the bank.
final class Switchboard {
    private static final long BYTES_PER_SECOND = 16 << 20;
    private static final Duration BURST = Duration.ofMillis(250);
    private static final int LEAST_BYTES = 4 << 10;
    /// More than the eight sessions that the transport admits of a bank. A writer that was dropped here would seem
    /// dead.
    private static final int MAX_PER_BANK = 16;

    /// Four times the period at which a gateway subscribes or probes.
    private static final long PRESENT_NANOS = 2_000_000_000L;

    private record Presence(long heardNanos, boolean isWriter) {}

    private record Bank(LinkedHashMap<Peer.Gateway, Presence> gateways, TokenBucket bytes) {}

    private record Delivery(List<Peer.Gateway> to, boolean toWriter) {}

    private final LongSupplier clock;
    private final Network network;
    private final Map<Integer, Bank> banks = new HashMap<>();

    Switchboard(LongSupplier clock, Network network) {
        this.clock = clock;
        this.network = network;
    }

    synchronized void subscribed(Peer.Gateway gateway) {
        heard(gateway, true);
    }

    synchronized void disconnected(Peer.Gateway gateway) {
        Bank bank = banks.get(gateway.bank());
        if (bank != null) bank.gateways.remove(gateway);
    }

    void relay(Peer.Gateway from, ClientMessage.Relay relay) {
        Delivery delivery = plan(from, relay);
        if (delivery == null) return;
        if (!delivery.to.isEmpty()) network.broadcast(delivery.to, new ClientMessage.Relay(0, relay.letter()));
        if (relay.number() != 0) network.send(from, new ClientMessage.Relayed(relay.number(), delivery.toWriter));
    }

    private synchronized @Nullable Delivery plan(Peer.Gateway from, ClientMessage.Relay relay) {
        // Only a gateway that does not write asks for a receipt.
        Bank bank = relay.number() != 0 ? heard(from, false) : bankOf(from);
        long now = clock.getAsLong();
        bank.gateways.values().removeIf(presence -> now - presence.heardNanos > PRESENT_NANOS);
        var others = bank.gateways.keySet().stream()
                .filter(each -> !each.equals(from))
                .toList();
        long cost = (long) Math.max(relay.letter().array().length, LEAST_BYTES) * Math.max(1, others.size());
        if (!bank.bytes.tryTake(cost, now)) return null;
        return new Delivery(others, others.stream().map(bank.gateways::get).anyMatch(Presence::isWriter));
    }

    private Bank heard(Peer.Gateway gateway, boolean isWriter) {
        Bank bank = bankOf(gateway);
        bank.gateways.putLast(gateway, new Presence(clock.getAsLong(), isWriter));
        if (bank.gateways.size() > MAX_PER_BANK) bank.gateways.pollFirstEntry();
        return bank;
    }

    private Bank bankOf(Peer.Gateway gateway) {
        return banks.computeIfAbsent(
                gateway.bank(),
                _ -> new Bank(new LinkedHashMap<>(), new TokenBucket(BYTES_PER_SECOND, BURST, clock.getAsLong())));
    }
}
