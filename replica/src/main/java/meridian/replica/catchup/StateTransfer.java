package meridian.replica.catchup;

import static java.lang.System.Logger.Level.INFO;

import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.FollowMessage.Chunk;
import meridian.protocol.message.FollowMessage.NoSnapshot;
import meridian.protocol.message.FollowMessage.SnapshotOffer;
import meridian.protocol.message.FollowMessage.WantChunk;
import meridian.protocol.message.FollowMessage.WantManifest;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import meridian.replica.follower.FollowerStatus;
import meridian.replica.follower.FollowerStatus.Phase;
import meridian.replica.follower.Work;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.StateAssembler;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.SnapshotFile;
import meridian.replica.storage.SnapshotStore;
import meridian.replica.storage.SnapshotStore.Draft;
import org.jspecify.annotations.Nullable;

/// Fetches a snapshot when that is quicker than replaying blocks, or the only way. On the snapshot loop.
///
/// The snapshot goes to disk beside the old state, which keeps replaying blocks unless the transfer is sure to end. So
/// one that stalls costs little, one that is interrupted resumes, and one that completes is loaded like a node's own.
/// Where the heap has room, the new state is put together meanwhile.
final class StateTransfer {
    private static final System.Logger LOG = System.getLogger(StateTransfer.class.getName());
    private static final int MAX_PEERS = 4;
    private static final int TIMEOUT_PATIENCES = 4;
    /// Fetching and loading this many accounts takes about as long as replaying one operation.
    private static final int ACCOUNTS_PER_WORK = 6;
    /// A watcher must audit the blocks that it skips later, so it skips only when it is much further behind.
    private static final int WATCHER_RELUCTANCE = 8;
    /// A download that would need more checks than this at its present pace is open to a better offer.
    private static final int CRAWL_CHECKS = 5;

    /// A heap of this many states has room for the new one beside the old and a snapshot's copy, with all their hashes.
    private static final int HEAP_IN_STATES = 6;

    /// After a no, it waits for this many ticks for an offer to act on as it arrives. By the next tick each is old
    /// again, and its holder may have replaced the snapshot.
    private static final int TICKS_FOR_A_FRESH_OFFER = 4;

    private record Asked(Peer.Node peer, long height, long nanos) {}

    private final Context context;
    private final BlockFetcher fetcher;
    private final SnapshotStore store;
    private final Loop loop;
    private final Shunned shunned;
    private final SnapshotMarket market;
    private final Timeouts timeouts;
    private final TransferPrice price = new TransferPrice();
    private final Lineage lineage;
    private final Catchup.Voting voting;
    private boolean lookedForDraft;
    /// A complete download that waits for the [Lineage].
    private @Nullable Download complete;
    /// The height of the last manifest whose roster was passed on.
    private long introducedHeight;

    private @Nullable Asked asked;
    private @Nullable Download download;
    private long begunNanos;
    private long checkedNanos;
    private int missingAtCheck;
    private boolean crawls;
    private int failedManifests;
    private int ticksToWait;
    private volatile CatchupStatus.@Nullable Transfer progress;

    StateTransfer(Context context, BlockFetcher fetcher, Lineage lineage, Catchup.Voting voting) {
        this.context = context;
        this.lineage = lineage;
        this.voting = voting;
        this.fetcher = fetcher;
        this.store = context.follower().snapshots();
        this.loop = store.loop();
        this.shunned = new Shunned(loop, context.patienceNanos());
        this.market = new SnapshotMarket(context, shunned);
        this.timeouts = new Timeouts(context);
    }

    /// Any thread.
    CatchupStatus.@Nullable Transfer progress() {
        return progress;
    }

    void onOffer(Peer.Node from, List<SnapshotOffer> snapshots) {
        market.offered(from, snapshots);
        if (download != null) request(download);
        else if (asked == null && ticksToWait > 0 && context.status().phase() != Phase.DIVERGED)
            market.best(this::isWanted)
                    .filter(height -> worthAsking(height).contains(from))
                    .ifPresent(height -> askForManifest(from, height));
    }

    void onManifest(Peer.Node from, FollowMessage.Manifest head) {
        if (asked == null || !asked.peer().equals(from) || asked.height() != head.height()) return;
        asked = null;
        try {
            Manifest manifest = check(head);
            if (complete != null) {
                introduce(manifest);
                return;
            }
            if (!isWanted(manifest)) {
                // Either the offer was false, or replay has come closer meanwhile.
                shunned.forLapse(from);
                return;
            }
            abandon();
            context.follower().aboutToStore(manifest);
            begin(manifest, store.begin(Draft.FETCHED, head));
        } catch (MalformedException e) {
            shunned.forLie(from, e);
        }
    }

    void onChunk(Peer.Node from, Chunk chunk) {
        Download current = download;
        if (current == null || current.height() != chunk.height() || !shunned.mayRetry(from)) return;
        if (current.arrived(from, chunk.index(), chunk.content().array(), loop.nanoTime()))
            loop.post(() -> checkArrivals(current));
    }

    private void checkArrivals(Download current) {
        if (!current.equals(download)) return;
        for (Peer.Node liar : current.checkArrivals(context.platform()::parallel)) {
            shunned.forLie(liar, new MalformedException("a chunk does not match the certified state"));
            current.withdrawFrom(liar);
        }
        request(current);
    }

    void onDeclined(Peer.Node from, NoSnapshot message) {
        market.offered(from, List.of());
        if (asked != null && asked.peer().equals(from)) {
            shunned.forLapse(from);
            asked = null;
            ticksToWait = TICKS_FOR_A_FRESH_OFFER;
        }
        if (download != null && download.height() == message.height()) download.withdrawFrom(from);
    }

    void tick() {
        Phase phase = context.status().phase();
        if (phase == Phase.DIVERGED || !context.follower().blocks().isOpen()) return;
        lineage.tick(fetcher.target().height());
        if (!lookedForDraft) resume();
        if (phase == Phase.FOLLOWING) measureReplay(context.status());
        if (phase != Phase.LOADING) loadIfQuicker(null);
        if (phase == Phase.STATELESS) market.emptyHanded().forEach(peer -> context.send(peer, WantManifest.ANY));
        long overdueNanos = loop.nanoTime() - TIMEOUT_PATIENCES * timeouts.patienceNanos();
        if (asked != null && asked.nanos() - overdueNanos < 0) {
            shunned.forLapse(asked.peer());
            failedManifests++;
            timeouts.expired();
            asked = null;
        }
        if (download != null && download.height() <= context.status().executedHeight()) abandon();
        Download current = download;
        fetcher.yieldToTransfer(current != null && isSureToArrive(current));
        if (current == null) {
            if (asked == null) market.best(this::isWanted).ifPresent(this::askUnlessWaiting);
            return;
        }
        for (Peer.Node silent : current.silentSince(overdueNanos)) {
            shunned.forLapse(silent);
            current.withdrawFrom(silent);
        }
        if (checkedNanos - overdueNanos < 0) {
            if (complete == null) reconsider(current);
            else lookForLaterRoster();
        }
        request(current);
    }

    /// The archives that could prove the complete download may have moved, joined or changed keys since its height.
    private void lookForLaterRoster() {
        checkedNanos = loop.nanoTime();
        if (asked != null) return;
        market.best(offer -> offer.height() > introducedHeight
                        && offer.height() <= fetcher.target().height())
                .ifPresent(this::askForManifest);
    }

    private void introduce(Manifest manifest) {
        introducedHeight = manifest.height();
        Roster roster = manifest.membership().roster();
        lineage.introduce(roster);
        context.follower().announce(listener -> listener.fetching(manifest.commit(), roster));
    }

    private void measureReplay(FollowerStatus status) {
        if (fetcher.target().isFarAheadOf(status)) price.look(status.executedHeight(), status.work(), loop.nanoTime());
        else price.forget();
    }

    /// Replay goes on beside a download that may never end. Beside any other it would only take its CPU.
    private boolean isSureToArrive(Download current) {
        return market.isWidelyHeld(current.height())
                && current.hasGainedSince(loop.nanoTime() - TIMEOUT_PATIENCES * context.patienceNanos());
    }

    /// Turns to another snapshot when this one's holders have dropped it, or may all be dragging their feet. A slow
    /// download from honest holders is kept, since a new one would be as slow.
    private void reconsider(Download current) {
        int gained = missingAtCheck - current.missingCount();
        crawls = (long) gained * CRAWL_CHECKS < current.missingCount();
        checkedNanos = loop.nanoTime();
        missingAtCheck = current.missingCount();
        boolean orphaned = gained == 0 && market.holders(current.height()).isEmpty();
        if (!crawls || asked != null || (!orphaned && market.isWidelyHeld(current.height()))) return;
        market.best(offer -> offer.height() != current.height() && isWanted(offer))
                .filter(height -> orphaned || market.isWidelyHeld(height))
                .ifPresent(this::askForManifest);
    }

    private void resume() {
        lookedForDraft = true;
        store.resume(Draft.FETCHED).ifPresent(file -> {
            try {
                begin(check(file.manifest()), file);
            } catch (MalformedException _) {
                store.abandon(Draft.FETCHED, file);
            }
        });
    }

    private Manifest check(FollowMessage.Manifest head) {
        context.follower().verify(head.anchor());
        MalformedException.require(
                context.follower().epochs().isTrusted(head.anchor()),
                "the snapshot is not proved from the restart above it");
        Manifest manifest = context.follower().manifestIn(head);
        // No certificate covers the level, and under a false one every honest chunk would fail its check.
        MalformedException.require(
                manifest.chunkLevel() == context.settings().chunkLevel(), "the snapshot has chunks of another size");
        return manifest;
    }

    private boolean isWanted(Manifest manifest) {
        return isWanted(new SnapshotOffer(manifest.height(), Work.of(manifest)));
    }

    private boolean isWanted(SnapshotOffer offer) {
        FollowerStatus status = context.status();
        if (offer.height() <= Math.max(status.executedHeight(), newestHeld().height())) return false;
        if (offer.height() > fetcher.target().height()) return false;
        if (status.phase() == Phase.STATELESS || (status.isFollowing() && fetcher.nextBlockIsGone())) return true;
        if (price.isBeingMeasured()) return false;
        long worthwhile = (context.settings().snapshotWork() / 2 + Math.max(transferWork(), price.work()))
                * (context.follower().audits() ? WATCHER_RELUCTANCE : 1);
        return offer.work() - Math.max(ownWork(offer), newestHeld().work()) > worthwhile;
    }

    /// While the node still replays its own log, the work at the log's end is estimated from the heights. So a long
    /// absence is noticed at once, and not after a replay that the transfer makes pointless.
    private long ownWork(SnapshotOffer offer) {
        if (context.status().phase() != Phase.LOADING) return context.status().work();
        SnapshotOffer held = newestHeld();
        List<HeightRange> ranges = context.follower().blocks().holdings().ranges();
        long stored = ranges.isEmpty() ? 0 : ranges.getLast().last() - held.height();
        double share = (double) Math.max(0, stored) / (offer.height() - held.height());
        return held.work() + (long) (Math.min(1, share) * (offer.work() - held.work()));
    }

    private long transferWork() {
        return context.follower().genesis().opening().accounts() / ACCOUNTS_PER_WORK;
    }

    private void askUnlessWaiting(long height) {
        if (ticksToWait > 0) ticksToWait--;
        else askForManifest(height);
    }

    /// Watchers are asked only for want of others.
    private List<Peer.Node> worthAsking(long height) {
        List<Peer.Node> all = market.holders(height);
        List<Peer.Node> seated = all.stream().filter(context::mayHoldSeat).toList();
        return seated.isEmpty() ? all : seated;
    }

    /// Silence moves the turn on, so liars cannot keep it among them.
    private void askForManifest(long height) {
        List<Peer.Node> holders = worthAsking(height);
        askForManifest(holders.get(Math.floorMod(failedManifests, holders.size())), height);
    }

    private void askForManifest(Peer.Node holder, long height) {
        ticksToWait = 0;
        asked = new Asked(holder, height, loop.nanoTime());
        context.send(holder, new WantManifest(height));
    }

    private void begin(Manifest manifest, SnapshotFile file) {
        boolean hasRoom = context.status().phase() != Phase.LOADING
                && context.platform().heapBytes() / HEAP_IN_STATES > manifest.stateBytes();
        var started = new Download(manifest, file, hasRoom ? new StateAssembler(manifest) : null);
        LOG.log(
                INFO,
                "fetching {0,number,#} of the {1,number,#} chunks of the state at height {2,number,#}",
                started.missingCount(),
                manifest.chunkCount(),
                manifest.height());
        download = started;
        introduce(manifest);
        begunNanos = loop.nanoTime();
        checkedNanos = loop.nanoTime();
        missingAtCheck = started.missingCount();
        crawls = false;
        request(started);
    }

    private void request(Download current) {
        boolean isWhole = current.missingCount() == 0;
        List<Peer.Node> peers = isWhole ? List.of() : drawnOn(current);
        for (Peer.Node peer : peers) {
            current.assign(peer, loop.nanoTime())
                    .forEach(index -> context.send(peer, new WantChunk(current.height(), index)));
        }
        int chunks = current.manifest().chunkCount();
        progress = new CatchupStatus.Transfer(current.height(), chunks - current.missingCount(), chunks, peers.size());
        if (isWhole) checkLineage(current);
    }

    /// The first few holders spare the members, but may all lie. So a download that crawls draws on f+1 core or
    /// standby nodes as well.
    private List<Peer.Node> drawnOn(Download current) {
        List<Peer.Node> holders = market.holders(current.height());
        Stream<Peer.Node> seated =
                holders.stream().filter(context::mayHoldSeat).limit(crawls ? context.faults() + 1 : 0);
        return Stream.concat(holders.stream().limit(MAX_PEERS), seated)
                .distinct()
                .toList();
    }

    private void checkLineage(Download done) {
        if (done.equals(complete)) return;
        complete = done;
        voting.withLastCommit(signed -> loop.post(() -> {
            if (done.equals(download)) lineage.beforeJump(done.file().manifest().anchor(), signed, () -> finish(done));
        }));
    }

    private void finish(Download done) {
        if (!done.equals(download)) return;
        complete = null;
        LOG.log(INFO, "fetched the state at height {0,number,#}", done.height());
        timeouts.reset();
        price.fetched(done.height(), Work.of(done.manifest()), loop.nanoTime() - begunNanos, loop.nanoTime());
        download = null;
        progress = null;
        context.skipped().beforeSkipTo(done.height());
        Manifest manifest = done.manifest();
        context.follower()
                .announce(listener -> listener.fetched(
                        manifest.commit(), manifest.membership().roster()));
        store.publish(Draft.FETCHED, done.file(), context.follower().snapshotsKept());
        loadIfQuicker(done.assembler());
    }

    /// Replay may have come so close to a fetched snapshot that loading it would take longer.
    private void loadIfQuicker(@Nullable StateAssembler assembled) {
        FollowerStatus status = context.status();
        SnapshotOffer held = newestHeld();
        boolean canReplay = status.isFollowing() && !fetcher.nextBlockIsGone();
        if (held.height() <= status.executedHeight()) return;
        if (!canReplay || assembled != null || held.work() - status.work() >= transferWork() / 2)
            context.follower().jumpTo(held.height(), assembled);
    }

    private SnapshotOffer newestHeld() {
        return store.offers().isEmpty()
                ? new SnapshotOffer(0, 0)
                : store.offers().getLast();
    }

    private void abandon() {
        if (download != null) store.abandon(Draft.FETCHED, download.file());
        download = null;
        complete = null;
        progress = null;
    }
}
