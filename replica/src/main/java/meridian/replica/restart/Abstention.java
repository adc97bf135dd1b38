package meridian.replica.restart;

import java.util.Collection;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Message;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;
import org.jspecify.annotations.Nullable;

/// How the node of a bank that has signed a restart stays out of the old committee's ledger, until it hears of a
/// restart. It helps that committee in nothing, and follows it no further, so the plan still fits its blocks. It
/// only serves its blocks and snapshots. Any thread.
public final class Abstention {
    /// An empty file in the data folder. Its name ends in the epoch that the signed restart ends.
    private static final String MARK = "signed-restart-of-epoch-";

    private static final long NONE = 0;

    private final Supplier<EpochChain> epochs;
    private final long epoch;
    private volatile boolean isOver;

    public Abstention(Disk data, Supplier<EpochChain> epochs) {
        this.epochs = epochs;
        epoch = marksIn(data).stream()
                .mapToLong(name -> Long.parseLong(name.substring(MARK.length())))
                .max()
                .orElse(NONE);
        isOver = epoch == NONE;
    }

    /// Before the bank's signature leaves. A running node sees this at its next start.
    public static void begin(Disk data, long epoch) {
        data.open(MARK + epoch).close();
        data.sync();
    }

    public static void end(Disk data) {
        marksIn(data).forEach(data::delete);
        data.sync();
    }

    private static List<String> marksIn(Disk data) {
        return data.list().stream()
                .filter(name -> name.matches(MARK + "[0-9]{1,18}"))
                .toList();
    }

    public boolean holds() {
        if (!isOver && epochs.get().wasRestartedSince(epoch)) isOver = true;
        return !isOver;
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

    /// The same platform, which sends no vote, act or attestation while it holds.
    public Platform muting(Platform platform) {
        return isOver ? platform : new Muted(platform);
    }

    private final class Muted implements Platform, Network {
        private final Platform platform;

        Muted(Platform platform) {
            this.platform = platform;
        }

        @Override
        public void send(Peer to, Message message) {
            if (message instanceof FollowMessage || !holds()) platform.network().send(to, message);
        }

        @Override
        public void broadcast(Collection<? extends Peer> to, Message message) {
            if (holds()) to.forEach(peer -> send(peer, message));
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

        @Override
        public Loop loop(String name) {
            return platform.loop(name);
        }

        @Override
        public Disk disk() {
            return platform.disk();
        }

        @Override
        public @Nullable ObjectStore objectStore() {
            return platform.objectStore();
        }

        @Override
        public long heapBytes() {
            return platform.heapBytes();
        }

        @Override
        public RandomGenerator random() {
            return platform.random();
        }

        @Override
        public void parallel(int parts, IntConsumer part) {
            platform.parallel(parts, part);
        }

        @Override
        public void stop(String cause) {
            platform.stop(cause);
        }
    }
}
