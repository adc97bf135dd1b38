package meridian.replica.restart;

import java.util.Collection;
import java.util.List;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Message;
import meridian.protocol.port.Network;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.replica.follower.Follower;
import meridian.replica.port.ForwardingPlatform;
import meridian.replica.port.Platform;
import org.jspecify.annotations.Nullable;

/// How the node of a bank that has signed a restart stays out of the old committee's ledger, whatever its data folder
/// holds. Until it hears of a restart it follows that committee no further, so the plan still fits its blocks, and
/// only serves its blocks and snapshots. Until its own ledger has reached the restart it helps nobody. Any thread.
public final class Abstention {
    public static final long NONE = 0;

    private final Follower follower;
    private final long epoch;
    private volatile boolean isOver;
    private volatile boolean hasArrived;

    /// @param epoch that of the newest restart that the bank has signed, or [#NONE]
    public Abstention(long epoch, Follower follower) {
        this.follower = follower;
        this.epoch = epoch;
        isOver = epoch == NONE;
    }

    public boolean holds() {
        if (!isOver && follower.epochs().wasRestartedSince(epoch)) isOver = true;
        return !isOver;
    }

    /// A peer may show the restart and withhold its blocks, while an old disk still has a key of the old committee.
    private boolean isMute() {
        if (hasArrived) return false;
        if (holds()) return true;
        Certificate<Commit> newest = follower.blocks().holdings().newest();
        if (hasReachedRestart(follower.status().certified())
                || (newest != null && hasReachedRestart(newest.statement()))) hasArrived = true;
        return !hasArrived;
    }

    private boolean hasReachedRestart(@Nullable Commit own) {
        EpochChain epochs = follower.epochs();
        return own != null
                && own.epoch() + (own.endsEpoch() ? 1 : 0) >= epochs.epochAfterRestarts()
                && !epochs.voids(own);
    }

    /// What catching up may hear of this message while it holds: requests, and the way to a restart.
    public @Nullable Message admitted(Message message) {
        if (message instanceof FollowMessage.Offer offer) {
            List<Handover> way = withoutOldEnd(offer.handovers());
            return way.isEmpty() ? null : new FollowMessage.Offer(way, null, List.of(), null);
        }
        boolean isRequest = message instanceof FollowMessage.Probe
                || message instanceof FollowMessage.WantBlocks
                || message instanceof FollowMessage.WantManifest
                || message instanceof FollowMessage.WantChunk
                || message instanceof FollowMessage.WantTrace;
        return isRequest ? message : null;
    }

    private List<Handover> withoutOldEnd(List<Handover> handovers) {
        boolean restarts = handovers.stream()
                .anyMatch(handover -> handover instanceof Handover.Restarted
                        && handover.last().epoch() >= epoch);
        return handovers.stream()
                .filter(handover -> restarts || handover.last().epoch() < epoch)
                .toList();
    }

    /// The same platform, which sends no vote, act or attestation until the node has reached the restart.
    public Platform muting(Platform platform) {
        return epoch == NONE ? platform : new Muted(platform);
    }

    private final class Muted extends ForwardingPlatform implements Network {
        private final Platform platform;

        Muted(Platform platform) {
            super(platform);
            this.platform = platform;
        }

        @Override
        public void send(Peer to, Message message) {
            // Its disk may hold handovers that the restart has overruled, and peers send only later ones.
            if (message instanceof FollowMessage.Probe(long known) && known > epoch && holds())
                platform.network().send(to, new FollowMessage.Probe(epoch));
            else if (message instanceof FollowMessage || !isMute())
                platform.network().send(to, message);
        }

        @Override
        public void broadcast(Collection<? extends Peer> to, Message message) {
            if (isMute()) to.forEach(peer -> send(peer, message));
            else platform.network().broadcast(to, message);
        }

        @Override
        public List<Peer.Node> knownNodes() {
            return platform.network().knownNodes();
        }

        @Override
        public Network network() {
            return this;
        }
    }
}
