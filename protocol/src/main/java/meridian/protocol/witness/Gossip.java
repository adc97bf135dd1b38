package meridian.protocol.witness;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import meridian.protocol.committee.Peer;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.message.EvidenceMessage.Marks;
import meridian.protocol.message.EvidenceMessage.Report;
import meridian.protocol.message.EvidenceMessage.ResultDigest;
import meridian.protocol.port.Network;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Signed;
import org.jspecify.annotations.Nullable;

/// Delivers strays, proofs and results to each listener until it has acknowledged them. One page is in flight at a
/// time, and a listener that does not answer gets only a small page each second.
final class Gossip {
    /// How many ends of past epochs are reported beside the latest result.
    static final int MAX_DOUBTFUL_ENDS = 15;

    private static final long RETRY_NANOS = 1_000_000_000L;
    private static final int RETRY_PAGE = 4;
    private static final int MAX_RESULTS = 8192;

    private final class Listener {
        Marks acknowledged;

        @Nullable
        Marks inFlight;

        long sentNanos;

        Listener(long firstStray) {
            acknowledged = new Marks(session, firstStray, 0, 0);
        }
    }

    final Strays strays = new Strays();
    final Backlog<Misbehaviour> proofs = new Backlog<>(Integer.MAX_VALUE);
    final Backlog<ResultDigest> results;

    private final Network network;
    private final long session;
    private final boolean everyResult;
    private final Predicate<Signed<?>> concernsGateways;
    private final Map<Peer, Listener> listeners = new LinkedHashMap<>();

    /// @param concernsGateways whether a gateway may hold a counterpart to this stray
    Gossip(Network network, long session, boolean everyResult, Predicate<Signed<?>> concernsGateways) {
        this.concernsGateways = concernsGateways;
        this.network = network;
        this.session = session;
        this.everyResult = everyResult;
        results = new Backlog<>(everyResult ? MAX_RESULTS : 1 + MAX_DOUBTFUL_ENDS);
    }

    /// Gateways listen for as long as they are connected; these are the nodes.
    void address(List<Peer.Node> nodes) {
        listeners.keySet().removeIf(peer -> peer instanceof Peer.Node && !nodes.contains(peer));
        dropComparedResults();
        nodes.forEach(node -> listeners.computeIfAbsent(node, _ -> new Listener(strays.firstCurrent())));
    }

    /// The peer may have restarted and lost all that it acknowledged.
    void connected(Peer peer) {
        Listener before = listeners.get(peer);
        if (before == null && !(peer instanceof Peer.Gateway)) return;
        long missed = before == null ? Long.MAX_VALUE : before.acknowledged.strays();
        listeners.put(peer, new Listener(Math.min(missed, strays.firstCurrent())));
    }

    /// Lets the strays from before this time go, once f+1 members have them. A member that is away may hold the only
    /// counterpart among its [LastVotes], so it gets those too when it is back, as far as there has been room.
    void expire(long nanos, Predicate<Peer> isMember, int faults) {
        long[] marks = listeners.entrySet().stream()
                .filter(entry -> isMember.test(entry.getKey()))
                .mapToLong(entry -> entry.getValue().acknowledged.strays())
                .sorted()
                .toArray();
        if (marks.length > faults) strays.delivered(marks[marks.length - 1 - faults]);
        strays.expire(nanos, marks.length == 0 ? Long.MAX_VALUE : marks[0]);
    }

    void disconnected(Peer peer) {
        if (peer instanceof Peer.Gateway) listeners.remove(peer);
    }

    void acknowledged(Peer peer, Marks marks, long nowNanos) {
        Listener listener = listeners.get(peer);
        if (listener == null || listener.inFlight == null || marks.session() != session) return;
        Marks sent = listener.inFlight;
        Marks before = listener.acknowledged;
        listener.acknowledged = new Marks(
                session,
                Math.max(before.strays(), Math.min(marks.strays(), sent.strays())),
                Math.max(before.proofs(), Math.min(marks.proofs(), sent.proofs())),
                Math.max(before.results(), Math.min(marks.results(), sent.results())));
        dropComparedResults();
        if (listener.acknowledged.equals(sent)) {
            listener.inFlight = null;
            report(peer, listener, nowNanos);
        }
    }

    void flush(long nowNanos) {
        listeners.forEach((peer, listener) -> report(peer, listener, nowNanos));
    }

    /// Needs no acknowledgement, since it is repeated for as long as the fork stands.
    void show(LedgerFork fork) {
        network.broadcast(List.copyOf(listeners.keySet()), new EvidenceMessage.Forked(fork));
    }

    /// Needs none either, for the same reason.
    void show(List<Certificate<?>> decisions) {
        List<Peer> nodes =
                listeners.keySet().stream().filter(Peer.Node.class::isInstance).toList();
        network.broadcast(nodes, new EvidenceMessage.Decisions(decisions));
    }

    /// A member compares a digest at once and keeps none. Those that all have had would otherwise be sent again, by
    /// every
    /// gateway together, to a member that has just restarted or taken its seat.
    private void dropComparedResults() {
        if (!everyResult) return;
        listeners.values().stream()
                .mapToLong(listener -> listener.acknowledged.results())
                .min()
                .ifPresent(results::dropBelow);
    }

    private void report(Peer peer, Listener listener, long nowNanos) {
        boolean retry = listener.inFlight != null;
        if (retry && nowNanos - listener.sentNanos < RETRY_NANOS) return;
        Report report = nextPage(listener.acknowledged, retry);
        if (peer instanceof Peer.Gateway) report = forGateway(report);
        if (report.isEmpty()) {
            listener.acknowledged = report.upTo();
            listener.inFlight = null;
            return;
        }
        listener.inFlight = report.upTo();
        listener.sentNanos = nowNanos;
        network.send(peer, report);
    }

    private Report nextPage(Marks from, boolean retry) {
        var strayPage = strays.page(from.strays(), retry ? RETRY_PAGE : EvidenceMessage.MAX_STATEMENTS);
        var proofPage = proofs.page(from.proofs(), retry ? RETRY_PAGE : EvidenceMessage.MAX_PROOFS);
        var resultPage = results.page(from.results(), retry ? RETRY_PAGE : EvidenceMessage.MAX_RESULTS);
        var upTo = new Marks(session, strayPage.end(), proofPage.end(), resultPage.end());
        return new Report(upTo, strayPage.items(), proofPage.items(), resultPage.items());
    }

    private Report forGateway(Report report) {
        List<Signed<?>> strays =
                report.strays().stream().filter(concernsGateways).toList();
        return new Report(report.upTo(), strays, report.proofs(), List.of());
    }
}
