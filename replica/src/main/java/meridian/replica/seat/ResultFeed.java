package meridian.replica.seat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import org.jspecify.annotations.Nullable;

/// Sends each bank's gateways this member's COMMITs with the results of their batches, on a loop of its own so that
/// thirty sends never delay a vote. The methods may be called from any thread.
final class ResultFeed {
    static final int MAX_GATEWAYS_PER_BANK = 4;
    private static final long SUBSCRIPTION_NANOS = Duration.ofSeconds(10).toNanos();
    private static final int WAITING_BYTES_PER_BANK = 16 << 10;
    private static final Duration MAX_WAIT = Duration.ofSeconds(2);
    private static final Duration ANNOUNCE_INTERVAL = Duration.ofMillis(500);

    private record Reach(long epoch, long height) {}

    private final Loop loop;
    private final Network network;
    private final Switchboard switchboard;
    private final Mailbox<Integer> subscriptions;
    private final Map<Integer, LinkedHashMap<Peer.Gateway, Long>> subscribedNanos = new TreeMap<>();
    private volatile @Nullable Certificate<Commit> latest;
    private volatile @Nullable Reach reach;
    private long announcedHeight;

    ResultFeed(Loop loop, Network network) {
        this.loop = loop;
        this.network = network;
        subscriptions = new Mailbox<>(loop, WAITING_BYTES_PER_BANK, MAX_WAIT);
        switchboard = new Switchboard(loop::nanoTime, network);
    }

    void start() {
        loop.every(ANNOUNCE_INTERVAL, this::announce);
    }

    void receive(Peer.Gateway from, ClientMessage message) {
        switch (message) {
            case ClientMessage.Subscribe _ -> {
                subscribe(from);
                switchboard.subscribed(from);
            }
            case ClientMessage.Poll(long number) -> poll(from, number);
            case ClientMessage.Relay relay -> switchboard.relay(from, relay);
            default -> {}
        }
    }

    void disconnected(Peer.Gateway gateway) {
        switchboard.disconnected(gateway);
    }

    private void subscribe(Peer.Gateway gateway) {
        subscriptions.post(gateway.bank(), 0, () -> {
            var ofBank = subscribedNanos.computeIfAbsent(gateway.bank(), _ -> new LinkedHashMap<>());
            ofBank.putLast(gateway, loop.nanoTime());
            if (ofBank.size() > MAX_GATEWAYS_PER_BANK) ofBank.pollFirstEntry();
        });
    }

    /// What polls are told from now on: see [ClientMessage.Polled]. It must be raised before a result is signed.
    void reached(long epoch, long height) {
        reach = new Reach(epoch, height);
    }

    /// Answers on the caller's thread, so that no read waits for a loop and no poll takes a loop's time.
    private void poll(Peer.Gateway gateway, long number) {
        Reach now = reach;
        if (now != null) network.send(gateway, new ClientMessage.Polled(number, now.epoch, now.height));
    }

    void push(Signed<Commit> commit, Supplier<List<BatchProof>> results) {
        loop.post(() -> {
            var byBank = new TreeMap<Integer, List<BatchProof>>();
            for (BatchProof proof : results.get()) {
                byBank.computeIfAbsent(proof.result().bank(), _ -> new ArrayList<>())
                        .add(proof);
            }
            byBank.forEach((bank, proofs) -> {
                var gateways = subscribedNanos.get(bank);
                if (gateways != null) network.broadcast(gateways.keySet(), new ClientMessage.Executed(commit, proofs));
            });
        });
    }

    void certified(Certificate<Commit> certificate) {
        latest = certificate;
        if (certificate.statement().endsEpoch()) loop.post(this::announce);
    }

    private void announce() {
        Certificate<Commit> certificate = latest;
        var gateways = new ArrayList<Peer.Gateway>();
        for (var ofBank : subscribedNanos.values()) {
            ofBank.values().removeIf(since -> loop.nanoTime() - since > SUBSCRIPTION_NANOS);
            gateways.addAll(ofBank.keySet());
        }
        if (certificate == null || certificate.statement().height() == announcedHeight) return;
        announcedHeight = certificate.statement().height();
        network.broadcast(gateways, new ClientMessage.Certified(certificate));
    }
}
