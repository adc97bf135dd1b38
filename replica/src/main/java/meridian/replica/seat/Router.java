package meridian.replica.seat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.CommitCertified;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.EarlyCertified;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.ViewEnded;
import meridian.protocol.message.ConsensusMessage.VoteCertified;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.port.Network;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.replica.signing.Sightings;
import org.jspecify.annotations.Nullable;

/// Sorts members' messages by epoch. Those of the service go to it, and those of an epoch that this node is about to
/// enter wait for it. It also does what every node owes the others, with a seat or without: it notes what each has
/// signed, and tells one in an old epoch that it is behind.
final class Router {
    private static final int MAX_EARLY_BYTES_PER_PEER = 2 << 20;

    private record Early(ConsensusMessage message, long arrivedNanos, int weight) {}

    private final Network network;
    private final Execution execution;
    private final ForgeryCounter forgeries;
    private final Consumer<Peer.Node> mute;
    private final Sightings sightings;
    private final Map<Peer.Node, Deque<Early>> early = new LinkedHashMap<>();
    private @Nullable EpochService service;
    private long certifiedEpoch;
    private long certifiedHeight;

    /// @param mute hears of each sender whose message held a false signature
    Router(
            Network network,
            Execution execution,
            Sightings sightings,
            ForgeryCounter forgeries,
            Consumer<Peer.Node> mute) {
        this.sightings = sightings;
        this.forgeries = forgeries;
        this.mute = mute;
        this.network = network;
        this.execution = execution;
    }

    /// The newest epoch that this node has seen certified, or opened.
    long certifiedEpoch() {
        return certifiedEpoch;
    }

    void certified(Commit commit) {
        certifiedEpoch = Math.max(certifiedEpoch, commit.endsEpoch() ? commit.epoch() + 1 : commit.epoch());
        certifiedHeight = Math.max(certifiedHeight, commit.height());
    }

    void routeTo(@Nullable EpochService next) {
        service = next;
        if (next == null) return;
        var waiting = new LinkedHashMap<>(early);
        early.clear();
        waiting.forEach((from, messages) -> messages.forEach(held -> route(from, held.message(), held.arrivedNanos())));
    }

    void route(Peer.Node from, ConsensusMessage message, long arrivedNanos) {
        Signed<?> own = signedBySender(message);
        if (own != null) sightings.saw(from, own);
        if (message instanceof Heartbeat heartbeat) compareEpochs(from, heartbeat);
        long servedEpoch = service == null ? 0 : service.seat().epoch();
        long epoch = epochOf(message).orElse(servedEpoch);
        if (service != null && epoch == servedEpoch) deliver(service, from, message, arrivedNanos);
        else if (epoch > servedEpoch && !(message instanceof Heartbeat))
            hold(from, new Early(message, arrivedNanos, Intake.weightOf(message)));
    }

    private void deliver(EpochService to, Peer.Node from, ConsensusMessage message, long arrivedNanos) {
        long forgedBefore = forgeries.forgeries();
        to.receive(from, message, arrivedNanos);
        if (forgeries.forgeries() > forgedBefore) mute.accept(from);
    }

    private void compareEpochs(Peer.Node from, Heartbeat heartbeat) {
        if (heartbeat.certifiedHeight() > certifiedHeight
                && (service == null || heartbeat.epoch() > service.seat().epoch())) {
            execution.behind(from, heartbeat.certifiedHeight());
        } else if (heartbeat.epoch() < certifiedEpoch
                && heartbeat.view() > 0
                && heartbeat.certifiedHeight() < certifiedHeight) {
            // View zero marks a reply, which is never answered in turn.
            network.send(from, new Heartbeat(certifiedEpoch, 0, false, certifiedHeight, 0, 0, 0));
        }
    }

    private void hold(Peer.Node from, Early message) {
        Deque<Early> held = early.computeIfAbsent(from, _ -> new ArrayDeque<>());
        held.add(message);
        while (held.stream().mapToInt(Early::weight).sum() > MAX_EARLY_BYTES_PER_PEER) held.removeFirst();
    }

    private static @Nullable Signed<?> signedBySender(ConsensusMessage message) {
        return switch (message) {
            case Proposal proposal -> proposal.signed();
            case Voted(var vote) -> vote;
            case Nullified nullified -> nullified.vote();
            case Committed(var commit) -> commit;
            default -> null;
        };
    }

    private static OptionalLong epochOf(ConsensusMessage message) {
        return switch (message) {
            case Proposal proposal -> OptionalLong.of(proposal.header().epoch());
            case Voted(var vote) -> OptionalLong.of(vote.statement().epoch());
            case Nullified nullified ->
                OptionalLong.of(nullified.vote().statement().epoch());
            case Committed(var commit) -> OptionalLong.of(commit.statement().epoch());
            case VoteCertified(var certificate) ->
                OptionalLong.of(certificate.statement().epoch());
            case EarlyCertified(var certificate) ->
                OptionalLong.of(certificate.statement().epoch());
            case CommitCertified(var certificate) ->
                OptionalLong.of(certificate.statement().epoch());
            case ViewEnded(var nullification) -> OptionalLong.of(nullification.epoch());
            case Heartbeat heartbeat -> OptionalLong.of(heartbeat.epoch());
            default -> OptionalLong.empty();
        };
    }
}
