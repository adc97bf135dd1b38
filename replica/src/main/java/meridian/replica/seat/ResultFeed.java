package meridian.replica.seat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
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
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import meridian.replica.signing.Warrant;
import meridian.replica.stopwatch.Stopwatch;
import org.jspecify.annotations.Nullable;

/// Sends each bank's gateways this member's OUTCOMEs and COMMITs with the results of their batches, on a loop of its
/// own so that thirty sends never delay a vote. An OUTCOME is signed here, as soon as execution has brought a block's
/// result and the journal its [Warrant]. The methods may be called from any thread.
final class ResultFeed {
    private static final int WAITING_BYTES_PER_BANK = 16 << 10;
    private static final Duration MAX_WAIT = Duration.ofSeconds(2);
    private static final Duration ANNOUNCE_INTERVAL = Duration.ofMillis(50);
    private static final Duration EXPIRE_INTERVAL = Duration.ofMillis(500);

    /// More blocks than are ever executed ahead of finality.
    private static final int MAX_OPEN_HEIGHTS = 128;

    private record Unused(Seat seat, Warrant warrant) {}

    /// What has come for one height that has no COMMIT of this member yet.
    private static final class Open {
        final List<Unused> warrants = new ArrayList<>(2);

        @Nullable
        Delivery delivery;
    }

    private final Loop loop;
    private final Network network;
    private final Stopwatch stopwatch;
    private final Switchboard switchboard;
    private final Mailbox<Integer> subscriptions;
    private final Subscribers subscribers;
    private final Reach reach = new Reach();
    private final NavigableMap<Long, Open> open = new TreeMap<>();
    private volatile @Nullable Certificate<Commit> latest;
    private volatile boolean lacksVoters;
    private long view;

    ResultFeed(Loop loop, Network network, Stopwatch stopwatch) {
        this.stopwatch = stopwatch;
        this.loop = loop;
        this.network = network;
        subscriptions = new Mailbox<>(loop, WAITING_BYTES_PER_BANK, MAX_WAIT);
        subscribers = new Subscribers(loop, network);
        switchboard = new Switchboard(loop::nanoTime, network);
    }

    void start() {
        loop.every(ANNOUNCE_INTERVAL, this::announce);
        loop.every(EXPIRE_INTERVAL, subscribers::expire);
    }

    void receive(Peer.Gateway from, ClientMessage message) {
        switch (message) {
            case ClientMessage.Subscribe wishes -> {
                subscriptions.post(from.bank(), 0, () -> subscribers.renew(from, wishes));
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

    Reach reach() {
        return reach;
    }

    /// Answers on the caller's thread, so that no read waits for a loop and no poll takes a loop's time.
    private void poll(Peer.Gateway gateway, long number) {
        ClientMessage.Polled answer = reach.answer(number, gateway.bank());
        if (answer != null) network.send(gateway, answer);
    }

    /// The result of a block that is not final.
    void speculated(Commit result, Supplier<List<BatchProof>> proofs) {
        loop.post(() -> {
            Open height = openAt(result.height());
            height.delivery = new Delivery(result, proofs.get());
            vouch(height);
        });
    }

    /// Says whether so many members are gone that no voted certificate can form.
    void lacksVoters(boolean lacks) {
        lacksVoters = lacks;
    }

    /// It lapses when the seat is left.
    void warranted(Seat seat, Warrant warrant) {
        loop.post(() -> {
            view = warrant.view();
            if (warrant.grade() == Outcome.Grade.VOTED && lacksVoters && subscribers.areMany()) return;
            Open height = openAt(warrant.height());
            height.warrants.removeIf(older -> older.warrant.grade() == warrant.grade());
            height.warrants.add(new Unused(seat, warrant));
            vouch(height);
        });
    }

    private Open openAt(long height) {
        if (open.size() > MAX_OPEN_HEIGHTS) open.pollFirstEntry();
        return open.computeIfAbsent(height, _ -> new Open());
    }

    /// A warrant that does not fit is kept, since execution may be about to undo a rival of its block.
    private void vouch(Open height) {
        Delivery delivery = height.delivery;
        if (delivery == null || !delivery.concernsAny(subscribers)) return;
        for (var unused = height.warrants.iterator(); unused.hasNext(); ) {
            Unused next = unused.next();
            Signed<Outcome> signed = next.seat.isLeft() ? null : next.warrant.sign(delivery.result());
            if (signed == null) continue;
            unused.remove();
            reach.vouches(delivery.result().epoch(), delivery.result().height());
            delivery.send(signed, view, subscribers);
            if (next.warrant.grade() == Outcome.Grade.VOTED) stopwatch.vouched(next.warrant.height(), loop.nanoTime());
        }
    }

    void committed(Signed<Commit> signed, Supplier<List<BatchProof>> proofs) {
        loop.post(() -> {
            Commit result = signed.statement();
            Open height = open.get(result.height());
            open.headMap(result.height(), true).clear();
            Delivery begun = height == null ? null : height.delivery;
            Delivery delivery =
                    begun != null && begun.result().equals(result) ? begun : new Delivery(result, proofs.get());
            delivery.send(signed, view, subscribers);
        });
    }

    void certified(Certificate<Commit> certificate) {
        latest = certificate;
        if (certificate.statement().endsEpoch()) announceSoon();
    }

    private void announceSoon() {
        loop.post(this::announce);
    }

    private void announce() {
        Certificate<Commit> certificate = latest;
        if (certificate != null) subscribers.announce(certificate);
    }
}
