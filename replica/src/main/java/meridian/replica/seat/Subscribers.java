package meridian.replica.seat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.ClientMessage.Subscribe;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;

/// The gateways that want this member's results, by bank. Confined to the results loop.
final class Subscribers {
    static final int MAX_PER_BANK = 4;
    private static final long SUBSCRIPTION_NANOS = Duration.ofSeconds(10).toNanos();

    /// A statement waits for a frame between one and two of these. A busy bank's next batch comes sooner.
    private static final long LINGER_NANOS = Duration.ofMillis(8).toNanos();

    /// Among many banks, for a COMMIT that only confirms what the gateway has been told. Most then meet a small bank's
    /// next frame.
    private static final long CONFIRMATION_LINGER_NANOS = 7 * LINGER_NANOS;

    private static final long NEWS_NANOS = Duration.ofMillis(480).toNanos();

    private final Loop loop;
    private final Network network;
    private final Map<Integer, LinkedHashMap<Peer.Gateway, Subscriber>> byBank = new HashMap<>();
    private final Set<Subscriber> awaiting = new LinkedHashSet<>();
    private final Set<Subscriber> lingering = new LinkedHashSet<>();

    Subscribers(Loop loop, Network network) {
        this.loop = loop;
        this.network = network;
    }

    void renew(Peer.Gateway gateway, Subscribe wishes) {
        var ofBank = byBank.computeIfAbsent(gateway.bank(), _ -> new LinkedHashMap<>());
        Subscriber known = ofBank.get(gateway);
        Subscriber subscriber =
                known == null ? new Subscriber(gateway, network, wishes, loop.nanoTime() - NEWS_NANOS) : known;
        subscriber.renew(wishes, loop.nanoTime());
        ofBank.putLast(gateway, subscriber);
        if (ofBank.size() > MAX_PER_BANK) ofBank.pollFirstEntry();
    }

    void expire() {
        byBank.values()
                .forEach(ofBank ->
                        ofBank.values().removeIf(each -> loop.nanoTime() - each.renewedNanos() > SUBSCRIPTION_NANOS));
        byBank.values().removeIf(Map::isEmpty);
    }

    boolean areMany() {
        return byBank.size() > Roster.FEW_BANKS;
    }

    Collection<Subscriber> of(int bank) {
        var ofBank = byBank.get(bank);
        return ofBank == null ? List.of() : ofBank.values();
    }

    /// Sends the certificate to each gateway that has had no news for nearly half a second, or to all if it ends an
    /// epoch. Each has its own time, so no bank's results wait behind a frame for every other.
    void announce(Certificate<Commit> certificate) {
        Commit commit = certificate.statement();
        long nowNanos = loop.nanoTime();
        var due = new ArrayList<Peer.Gateway>();
        for (var ofBank : byBank.values()) {
            for (Subscriber each : ofBank.values()) {
                if (each.takesAnnouncement(commit.height(), commit.endsEpoch() ? 0 : NEWS_NANOS, nowNanos))
                    due.add(each.gateway());
            }
        }
        network.broadcast(due, new ClientMessage.Certified(certificate));
    }

    /// @param onlyConfirms it is a COMMIT that follows this member's locked OUTCOME
    void push(Subscriber to, Executed.Push push, boolean onlyConfirms) {
        long nowNanos = loop.nanoTime();
        boolean isAwaited =
                to.add(push, nowNanos + (onlyConfirms && areMany() ? CONFIRMATION_LINGER_NANOS : LINGER_NANOS));
        if (isAwaited && awaiting.add(to) && awaiting.size() == 1) loop.post(this::flushAwaited);
        if (areMany() && push.signed().statement() instanceof Commit) to.hasNews(nowNanos);
        if (!isAwaited && lingering.add(to) && lingering.size() == 1) loop.after(LINGER_NANOS, this::flushDue);
    }

    /// It runs behind the results that are already queued. So the later this member is, the fewer frames it writes,
    /// whatever the gateways wish for.
    private void flushAwaited() {
        awaiting.forEach(Subscriber::flush);
        awaiting.clear();
    }

    private void flushDue() {
        long nowNanos = loop.nanoTime();
        lingering.removeIf(each -> {
            each.flushIfDue(nowNanos);
            return !each.hasWaiting();
        });
        if (!lingering.isEmpty()) loop.after(LINGER_NANOS, this::flushDue);
    }
}
