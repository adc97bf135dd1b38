package meridian.replica.catchup;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Signer;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.FollowMessage.Offer;
import meridian.protocol.message.Message;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.replica.archive.FormerKeys;
import meridian.replica.follower.Follower;
import meridian.replica.follower.FollowerListener;
import meridian.replica.follower.FollowerStatus;
import meridian.replica.follower.Restored;
import meridian.replica.port.Part;
import meridian.replica.port.Platform;
import meridian.replica.storage.Holdings;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// Keeps a node's pipeline supplied from its peers, and supplies theirs. Start it after the [Follower]. Any thread may
/// call the public methods.
public final class Catchup implements Part {
    /// How many peers are probed at once by a node that is behind, or has heard nothing.
    static final int WIDE_PROBES = 6;
    /// A watcher that is current probes only its first few choices, so that it needs few connections.
    private static final int WATCHER_NEIGHBOURS = 3;
    /// A watcher that gets blocks but lags probes these. If each asked all the others, their connections would grow
    /// with the square of their number, just when they are short of CPU.
    private static final int SLOW_WATCHER_NEIGHBOURS = 10;

    /// For each peer, which is twice what an honest one asks for. A few bytes ask for a page of handovers.
    private static final int OFFERS_PER_SECOND = 16;

    /// What a message is charged beside its content. An honest peer never has more under way than it was asked for.
    private static final int MESSAGE_BYTES = 256 << 10;

    private static final int SHARE_BYTES = 12 << 20;
    /// Any number of watchers may lie, so they are turned away while this much waits in all.
    private static final int BYTES_OPEN_TO_WATCHERS = 64 << 20;

    private static final Duration MAX_WAIT = Duration.ofSeconds(5);

    private static final int TICKS_PER_ROUND = 4;
    private static final Duration FRESH = Duration.ofSeconds(3);

    /// What catching up needs of the node's ordering. Any thread may call it.
    public interface Voting {
        /// Whether its work waits long in this node's own queues.
        boolean isStrained();

        /// The last executed height that it has decided itself.
        long decidedHeight();

        /// Gives `taker` the last COMMIT that its key has signed, or null, on any loop.
        void withLastCommit(Consumer<@Nullable Commit> taker);

        /// While this holds it hears no live traffic, so it must neither lead nor judge the leader.
        void standAside(boolean aside);
    }

    private final Context context;
    private final Follower follower;
    private final Loop loop;
    private final Sources sources;
    private final BlockFetcher fetcher;
    private final Participation participation;
    private final Challenges challenges;
    private final Keeper keeper;
    private final Backfill backfill;
    private final StateTransfer transfer;
    private final Lineage lineage;
    private final TraceServer traceServer;
    private final BlockServer blockServer;
    private final SnapshotServer snapshotServer;
    private final Mailbox<Peer.Node> toCatchup;
    private final Mailbox<Peer.Node> toStorage;
    private final Mailbox<Peer.Node> toSnapshots;
    private final Map<Peer.Node, TokenBucket> offersByPeer = new HashMap<>();
    private BooleanSupplier knowsItsPeers = () -> true;
    private int ticks;
    private volatile boolean confirmedByMembers;
    private volatile boolean hasAnswers;

    /// Registers with the pipeline, which must not have started.
    ///
    /// @param identity signs this node's pledges, if it is an archive
    public Catchup(Platform platform, Follower follower, Signer identity, FormerKeys formerKeys, Voting voting) {
        this.follower = follower;
        context = new Context(platform, follower);
        loop = platform.loop("catchup");
        toCatchup = new Mailbox<>(loop, this::shareOf, MAX_WAIT);
        toStorage = new Mailbox<>(follower.blocks().loop(), this::shareOf, MAX_WAIT);
        toSnapshots = new Mailbox<>(follower.snapshots().loop(), this::shareOf, MAX_WAIT);
        sources = new Sources(context, loop);
        fetcher = new BlockFetcher(context, loop, sources);
        participation = new Participation(context, loop, fetcher, voting);
        challenges = new Challenges(context, loop);
        keeper = new Keeper(context, identity, formerKeys, challenges);
        backfill = new Backfill(
                context,
                loop,
                keeper,
                () -> isCurrent() && participation.hasSlack() && keeper.hasRoomForOldBlocks(),
                participation::hasFallenSilent);
        lineage = new Lineage(context);
        traceServer = new TraceServer(context);
        transfer = new StateTransfer(context, fetcher, lineage, voting);
        blockServer = new BlockServer(context);
        snapshotServer = new SnapshotServer(context);
        follower.loadOnDemand();
        follower.listen(new PipelineEvents(loop, fetcher));
        follower.listen(context.skipped());
    }

    /// Shows `inspector` all fetched blocks before they are executed, on the catch-up loop. Call before [#start].
    public void inspectWith(Consumer<List<StoredBlock>> inspector) {
        context.inspectWith(inspector);
    }

    /// Serves no blocks or snapshots while the network may let in a key that they show to be revoked. Call before
    /// [#start].
    public void serveOnlyWhile(BooleanSupplier knowsWhoMayRead) {
        knowsItsPeers = knowsWhoMayRead;
    }

    @Override
    public void start() {
        keeper.start();
        loop.post(this::tick);
        loop.every(follower.settings().patience().dividedBy(2), this::tick);
    }

    @Override
    public void receive(Peer sender, Message message) {
        if (!(sender instanceof Peer.Node from)) return;
        if (message instanceof Heartbeat heartbeat) participation.heard(from, heartbeat);
        if (!(message instanceof FollowMessage follow)) return;
        if (asksForContent(follow) && !knowsItsPeers.getAsBoolean()) return;
        long bytes = MESSAGE_BYTES + follow.contentBytes();
        switch (follow) {
            case FollowMessage.Probe probe -> toCatchup.post(from, bytes, () -> offer(from, probe.epoch()));
            case Offer offer -> toCatchup.post(from, bytes, () -> onOffer(from, offer));
            case FollowMessage.Blocks blocks -> toCatchup.post(from, bytes, () -> onBlocks(from, blocks));
            case FollowMessage.NoBlocks no -> toCatchup.post(from, bytes, () -> onDeclined(from, no));
            case FollowMessage.WantBlocks want -> toStorage.post(from, bytes, () -> blockServer.onRequest(from, want));
            case FollowMessage.WantManifest want ->
                toSnapshots.post(from, bytes, () -> snapshotServer.onRequest(from, want));
            case FollowMessage.WantChunk want ->
                toSnapshots.post(from, bytes, () -> snapshotServer.onRequest(from, want));
            case FollowMessage.Manifest head -> toSnapshots.post(from, bytes, () -> transfer.onManifest(from, head));
            case FollowMessage.Chunk chunk -> toSnapshots.post(from, bytes, () -> transfer.onChunk(from, chunk));
            case FollowMessage.WantTrace want -> toStorage.post(from, bytes, () -> traceServer.onRequest(from, want));
            case FollowMessage.Trace trace -> toSnapshots.post(from, bytes, () -> lineage.onTrace(from, trace));
            case FollowMessage.NoSnapshot no -> toSnapshots.post(from, bytes, () -> transfer.onDeclined(from, no));
        }
    }

    private static boolean asksForContent(FollowMessage message) {
        return message instanceof FollowMessage.WantBlocks
                || message instanceof FollowMessage.WantManifest
                || message instanceof FollowMessage.WantChunk;
    }

    @Override
    public void disconnected(Peer peer) {
        if (peer instanceof Peer.Node node) loop.post(() -> fetcher.onDisconnected(node));
    }

    /// A peer claims to be at this height. It is asked for the certificate, and nothing else comes of its word.
    public void behind(Peer.Node peer, long height) {
        if (height > follower.status().certifiedHeight())
            toCatchup.post(peer, MESSAGE_BYTES, () -> sources.probe(peer));
    }

    /// Raises the alarm if the block of this height, now or once it has been filled in, has another result.
    public void requireInChain(Commit signed) {
        backfill.requireInChain(signed);
    }

    /// Whether this node has reason to believe that it is up to date: it knows of no certificate far ahead, and
    /// either its last block is recent or f+1 members have lately shown it theirs. So an old copy of a disk, or a
    /// node that is cut off, answers nothing, and a wrong clock or a stalled ledger does not stop the others.
    public boolean isCurrent() {
        FollowerStatus status = follower.status();
        return status.isFollowing()
                && !fetcher.target().isFarAheadOf(status)
                && (isRecent(status) || confirmedByMembers);
    }

    /// Whether it is current, and not by its own clock alone.
    public boolean isLevelWithPeers() {
        return hasAnswers && isCurrent();
    }

    /// Whether it follows certified blocks only, and does not vote: see [Stance].
    public boolean isAside() {
        return participation.isAside();
    }

    /// Whether it has a use for live traffic.
    public boolean listens() {
        return participation.listens();
    }

    public CatchupStatus status() {
        Peer.Node source = fetcher.source();
        return new CatchupStatus(
                isCurrent(),
                Math.max(fetcher.target().height(), follower.status().certifiedHeight()),
                source == null ? null : source.name(),
                transfer.progress(),
                backfill.gaps().stream()
                        .mapToLong(gap -> gap.last() - gap.first() + 1)
                        .sum(),
                keeper.archivedHeight(),
                keeper.status(),
                context.skipped().unaudited(),
                context.skipped().obstacle());
    }

    private long shareOf(Peer.Node peer) {
        long heldBytes = toCatchup.heldBytes() + toStorage.heldBytes() + toSnapshots.heldBytes();
        return heldBytes < BYTES_OPEN_TO_WATCHERS || context.mayHoldSeat(peer) ? SHARE_BYTES : 0;
    }

    private boolean isRecent(FollowerStatus status) {
        return isRecent(status.certifiedTimeMillis());
    }

    private boolean isRecent(long ledgerMillis) {
        return Math.abs(loop.wallMillis() - ledgerMillis) < FRESH.toMillis();
    }

    private void tick() {
        boolean newRound = ticks++ % TICKS_PER_ROUND == 0;
        participation.look();
        countConfirmations();
        probe(newRound);
        fetcher.tick();
        follower.snapshots().loop().post(transfer::tick);
        backfill.tick();
        if (newRound && follower.status().isFollowing()) keeper.tick();
    }

    private void probe(boolean newRound) {
        RelayTree tree = context.tree();
        List<Peer.Node> candidates = fetcher.candidates();
        Peer.Node parent = tree.parentOf(context.self());
        if (parent != null && !parent.equals(fetcher.source())) sources.probe(parent);
        boolean mayVote = tree.mayVote(context.self());
        Peer.Node source = fetcher.source();
        if (mayVote && source != null && !candidates.isEmpty() && !source.equals(candidates.getFirst()))
            sources.probe(candidates.getFirst());
        boolean isBehind = fetcher.isStalled() || !isCurrent();
        if (isBehind && !mayVote && fetcher.isFed()) {
            sources.probeSome(candidates.stream().limit(SLOW_WATCHER_NEIGHBOURS).toList(), 1);
        } else if (isBehind) {
            sources.probeSome(candidates, WIDE_PROBES);
        } else if (newRound) {
            var usual = mayVote
                    ? candidates.stream().filter(tree::mayVote)
                    : candidates.stream().limit(WATCHER_NEIGHBOURS);
            sources.probeSome(usual.toList(), 1);
        }
        boolean knowsItLags = !mayVote && fetcher.target().isFarAheadOf(follower.status());
        if (newRound && !isRecent(follower.status()) && !knowsItLags) {
            candidates.stream().filter(tree::isMember).forEach(sources::probe);
        }
    }

    private void countConfirmations() {
        long members = sources.answering(context.tree()::isMember) + (context.isMember() ? 1 : 0);
        hasAnswers = sources.answering(_ -> true) > 0;
        confirmedByMembers = members > follower.status().roster().committee().faults();
    }

    private void offer(Peer.Node to, long epoch) {
        TokenBucket allowance = offersByPeer.computeIfAbsent(
                to, _ -> new TokenBucket(OFFERS_PER_SECOND, Duration.ofSeconds(1), loop.nanoTime()));
        if (!allowance.tryTake(1, loop.nanoTime())) return;
        Holdings holdings = follower.blocks().holdings();
        context.send(
                to,
                new Offer(
                        context.handoversFrom(epoch),
                        holdings.newest(),
                        follower.snapshots().offers(),
                        keeper.ownPledge()));
    }

    private void onOffer(Peer.Node from, Offer offer) {
        if (!sources.closeQuestion(from)) return;
        try {
            EpochChain epochs = follower.adopt(offer.handovers());
            Certificate<Commit> newest = offer.newest();
            if (newest != null && isNews(newest.statement())) {
                // More handovers than one offer holds lie between. The next probe asks for them.
                if (newest.statement().epoch() > epochs.epoch()) return;
                fetcher.aimAt(epochs.verify(newest));
                // Liars alone may hold it, and the members store its blocks only once they have seen it.
                follower.certified(newest);
            }
            if (newest != null && isLowerButLater(newest.statement())) sources.doubtEpochs(from);
            if (offer.pledge() != null) keeper.onPledge(from, offer.pledge());
        } catch (MalformedException e) {
            sources.shunned().forLie(from, e);
            sources.doubtEpochs(from);
            return;
        }
        if (!follower.status().isFollowing())
            follower.heardOfLedger(isRecent(fetcher.target().timeMillis()));
        sources.offered(from, offer.height());
        countConfirmations();
        fetcher.onOffer(from, offer.height());
        follower.snapshots().loop().post(() -> transfer.onOffer(from, offer.snapshots()));
    }

    /// Such a block is of another branch, which a restart may have begun below this node's handovers.
    private boolean isLowerButLater(Commit commit) {
        FollowerStatus status = follower.status();
        Target target = fetcher.target();
        return (commit.height() <= status.certifiedHeight() && commit.timeMillis() > status.certifiedTimeMillis())
                || (!target.isBelow(commit) && commit.timeMillis() > target.timeMillis());
    }

    private boolean isNews(Commit commit) {
        return commit.height() > follower.status().certifiedHeight()
                && fetcher.target().isBelow(commit);
    }

    private void onBlocks(Peer.Node from, FollowMessage.Blocks blocks) {
        if (blocks.follows()) {
            fetcher.onBlocks(from, blocks);
        } else {
            challenges.onBlocks(from, blocks);
            backfill.onBlocks(from, blocks);
        }
    }

    private void onDeclined(Peer.Node from, FollowMessage.NoBlocks refusal) {
        fetcher.onDeclined(from, refusal);
        challenges.onDeclined(from, refusal);
        backfill.onDeclined(from, refusal);
    }

    private record PipelineEvents(Loop loop, BlockFetcher fetcher) implements FollowerListener {
        @Override
        public void restored(Restored state) {
            loop.post(fetcher::onRestored);
        }

        @Override
        public void ahead(Certificate<Commit> certificate) {
            loop.post(() -> fetcher.aimAt(certificate.statement()));
        }
    }
}
