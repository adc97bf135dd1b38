package meridian.replica.follower;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.protocol.chain.Block;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.message.Finding;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Message;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.proof.Restart;
import meridian.protocol.roster.Node;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.replica.archive.Archive;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.replica.ledger.Snapshot;
import meridian.replica.ledger.StateAssembler;
import meridian.replica.membership.RulesVersion;
import meridian.replica.port.Part;
import meridian.replica.port.Platform;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.ChainView;
import meridian.replica.storage.SnapshotStore;
import org.jspecify.annotations.Nullable;

/// The pipeline that every role runs, as the rest of a node sees it. Execution has a loop to itself, and the block log
/// and the snapshots have one each, so no client ever waits for their disk work. Any thread may call these methods.
public final class Follower implements Part {
    private final Genesis genesis;
    private final String name;
    private final FollowerSettings settings;
    private final Loop loop;
    private final Platform platform;
    private final AtomicReference<EpochChain> epochs;
    private final List<FollowerListener> listeners = new ArrayList<>();
    private final BlockStore blocks;
    private final Archive archive;
    private final SnapshotStore snapshots;
    private final Pipeline pipeline;
    private final Supplier<@Nullable Ledger> atGenesis;
    private final Recovery recovery;
    private final FirstLoad firstLoad;
    private final Departure departure;
    private volatile boolean isLeavingBranch;

    /// The newest that its disk showed at the start, or at an earlier one if the voting key is still unchecked.
    private volatile long storedEpoch = Long.MAX_VALUE;
    private final FormatMark formatMark;
    private volatile boolean defersSnapshots;
    private boolean rehearses;

    /// The height of a snapshot that waits to be loaded. The blocks that wait ahead of it are passed over.
    private volatile long jumpHeight;

    /// Makes a pipeline that is not started yet.
    ///
    /// @param opening gives the genesis balances, or null if this node lacks them. It is called only when there is
    ///     no snapshot
    public Follower(
            Platform platform,
            Genesis genesis,
            SignatureScheme scheme,
            String name,
            FollowerSettings settings,
            Supplier<@Nullable OpeningBalances> opening) {
        this.platform = platform;
        this.genesis = genesis;
        this.name = name;
        this.settings = settings;
        loop = platform.loop("execution");
        formatMark = new FormatMark(platform);
        listeners.add(formatMark);
        epochs = new AtomicReference<>(EpochChain.of(genesis, scheme));
        blocks = new BlockStore(platform, settings.storage(), this::onDurable);
        departure = new Departure(platform, blocks);
        archive = new Archive(platform, blocks);
        snapshots = new SnapshotStore(platform, this::manifestIn, Work::of);
        pipeline = new Pipeline(this, new Snapshotter(platform, this), listeners);
        atGenesis = () -> {
            OpeningBalances balances = opening.get();
            return balances == null ? null : Ledger.open(genesis, scheme, balances, Parallel.of(platform));
        };
        recovery = new Recovery(platform, this, pipeline, atGenesis);
        firstLoad = new FirstLoad(this, () -> recovery.begin(null));
    }

    /// Call before [#start].
    public void listen(FollowerListener listener) {
        listeners.add(listener);
    }

    /// Lets a standby put off loading its state until the ledger runs: see [FirstLoad]. Call before [#start].
    public void loadOnDemand() {
        firstLoad.allowWaiting();
    }

    /// Keeps it from loading its state until the result is run. Call before [#start].
    public Runnable holdLoading() {
        firstLoad.hold();
        return () -> blocks.loop().post(firstLoad::release);
    }

    /// Has it execute whatever it is handed, and draw no conclusion from the handovers that it knows, which the restart
    /// under rehearsal may overrule. Call before [#start].
    public void rehearse() {
        rehearses = true;
    }

    /// A peer has answered, with a recent certificate or with none.
    public void heardOfLedger(boolean runs) {
        blocks.loop().post(() -> firstLoad.heard(runs));
    }

    @Override
    public void start() {
        snapshots.loop().post(snapshots::open);
        blocks.loop().post(() -> {
            archive.open(epochs());
            storedEpoch = departure.uncheckedSince(
                    ownTips().mapToLong(Commit::epoch).reduce(blocks.epochs().epoch(), Math::max));
            learn(blocks.epochs());
            firstLoad.opened();
        });
    }

    @Override
    public void receive(Peer from, Message message) {
        // Peers speak to catching up, and gateways to reads.
    }

    /// Executes the next block of the chain. Any other height, and any block of an ended epoch, is ignored.
    public void finalized(Block block) {
        pipeline.speculation().expectFinal(block.height());
        execute(() -> pipeline.finalized(block));
    }

    /// Executes what it may of this chain before that is final, in place of any other that was proposed. The blocks are
    /// consecutive, and the first one's parent is final.
    public void proposed(List<Block> chain) {
        pipeline.speculation().follow(chain);
    }

    /// Takes a certificate that the caller has verified.
    public void certified(Certificate<Commit> certificate) {
        execute(() -> pipeline.certified(certificate));
    }

    /// Executes and stores whichever of these blocks come next, then runs `done` on the storage loop.
    public void apply(ProvenRun run, Runnable done) {
        execute(() -> {
            if (run.blocks().getLast().height() > jumpHeight) pipeline.apply(run);
            blocks.loop().post(done);
        });
    }

    /// Replaces the state with the newest snapshot, which has this height, unless execution has reached it
    /// meanwhile.
    ///
    /// @param assembled those of its chunks that are in memory already
    public void jumpTo(long snapshotHeight, @Nullable StateAssembler assembled) {
        jumpHeight = snapshotHeight;
        execute(() -> {
            jumpHeight = 0;
            if (!recovery.isReplayingBelow(snapshotHeight) && !pipeline.unloadFor(snapshotHeight)) return;
            recovery.cancel();
            recovery.begin(assembled);
        });
    }

    /// Gives `taker` a certified state of at least `minHeight`, which it must close, or null if there is none in
    /// time. It is called on one of the node's loops.
    public void freeze(long minHeight, Duration timeout, Consumer<@Nullable Snapshot> taker) {
        long dueNanos = loop().nanoTime() + timeout.toNanos();
        // A read lets go of its state if the certificate is late, as in a change of view.
        var read = new FreezeRead(minHeight, snapshot -> {
            Duration left = Duration.ofNanos(dueNanos - loop().nanoTime());
            if (snapshot == null && left.isPositive()) freeze(minHeight, left, taker);
            else taker.accept(snapshot);
        });
        execute(() -> pipeline.reads().add(read, timeout));
    }

    /// Gives a rehearsal the roster after the last block that it has executed, on the execution loop.
    public void withMembers(Consumer<Finding.Members> taker) {
        execute(() -> taker.accept(pipeline.members()));
    }

    /// Takes a snapshot now if the node has none, as on a young ledger.
    public void ensureSnapshot() {
        if (snapshots.offers().isEmpty()) execute(pipeline::ensureSnapshot);
    }

    /// Tells every listener, on the caller's loop.
    public void announce(Consumer<FollowerListener> news) {
        listeners.forEach(news);
    }

    /// While this holds, snapshots are as rare as for a node that catches up.
    public void deferSnapshots(boolean defers) {
        defersSnapshots = defers;
    }

    /// A block that is proved to be in the ledger does not fit those that this node has stored.
    ///
    /// @param voucher the certificate that proves it
    /// @param own the result that it contradicts, if known
    public void misfit(long height, Certificate<Commit> voucher, @Nullable Commit own) {
        execute(() -> pipeline.misfit(height, voucher, own, true));
    }

    /// Raises the alarm and stops the pipeline for good.
    public void diverge(Divergence divergence) {
        execute(() -> pipeline.diverge(divergence));
    }

    /// Runs a task that reads stored blocks from this height on, sealed ones included, on one of the node's loops.
    public void withChain(long height, Consumer<ChainView> task) {
        archive.read(height, task);
    }

    /// Runs a short task against the block log, on its loop. Sealed blocks may have left the log: see [#withChain].
    public void withBlocks(Consumer<BlockStore> task) {
        blocks.loop().post(() -> task.accept(blocks));
    }

    /// Follows handovers from anyone, stores the new ones, and returns the best chain known.
    ///
    /// @throws MalformedException if one is invalid, or ends an epoch that this node's own blocks continue
    public EpochChain adopt(List<Handover> handovers) {
        if (handovers.isEmpty()) return epochs();
        EpochChain known = epochs();
        FollowerStatus status = status();
        // Until the state is loaded the roster is that of the genesis, whose keys may long be retired.
        boolean isLoading = status.phase() == FollowerStatus.Phase.LOADING;
        if (isLoading && needsOwnRoster(known.firstNewRestart(handovers))) return known;
        EpochChain chain = isLoading
                ? known.extend(handovers)
                : known.overrule(handovers, status.roster(), status.executedHeight());
        if (chain.endOf(known.epoch()) instanceof Handover.Certified(var end)
                && !isLeavingBranch
                && !chain.wasRestartedSince(chain.lastSharedEpoch(known))) requireNotPassed(end);
        learn(chain);
        return epochs();
    }

    /// Whether this node's own blocks may have replaced a key that signed the restart.
    private boolean needsOwnRoster(@Nullable Restart restart) {
        if (restart == null) return false;
        Commit end = restart.order().ends().getLast();
        return !blocks.isOpen()
                || ownTips()
                        .anyMatch(own -> own.height() > restart.rosterHeight()
                                && own.epoch() <= end.epoch()
                                && !own.equals(end));
    }

    private void requireNotPassed(Certificate<Commit> end) {
        Commit rival = end.statement();
        if (ownTips()
                .noneMatch(own -> own.epoch() == rival.epoch() && own.height() >= rival.height() && !own.equals(rival)))
            return;
        withChain(rival.height(), chain -> {
            Commit own =
                    chain.resultsAt(rival.height()).map(BlockResults::commit).orElse(null);
            var fork = new Divergence(rival.height(), end, own, rival.epoch());
            execute(() -> listeners.forEach(listener -> listener.contradicted(fork)));
        });
        throw new MalformedException("its handover at height " + rival.height() + " is of another branch");
    }

    /// The highest certified results of the state and of the block log. Either may be ahead.
    private Stream<Commit> ownTips() {
        return Stream.concat(
                Stream.ofNullable(status().certified()),
                Stream.ofNullable(blocks.holdings().newest()).map(Certificate::statement));
    }

    /// Checks the signatures of an anchor's certificate.
    ///
    /// @throws MalformedException if they are not those of the committee in office
    public void verify(Anchor anchor) {
        epochs().verify(anchor.certificate());
        adoptIfEnding(anchor.certificate());
    }

    /// Reads a snapshot's head. The caller checks the anchor's certificate.
    ///
    /// @throws MalformedException unless every byte follows from that certificate's statement
    public Manifest manifestIn(FollowMessage.Manifest head) {
        Manifest manifest = Reader.decode(head.content().array(), in -> Manifest.read(in, epochs().domain()));
        MalformedException.require(
                head.anchor().isLinked() && head.anchor().commit().equals(manifest.commit()),
                "a snapshot's certificate is another's");
        return manifest;
    }

    /// Call before storing a certified state that came from a peer.
    public void aboutToStore(Manifest manifest) {
        formatMark.cover(manifest.membership());
    }

    /// Every committee that this node knows of, which may be more than it has executed.
    public EpochChain epochs() {
        return requireNonNull(epochs.get());
    }

    public FollowerStatus status() {
        return pipeline.status();
    }

    /// Whether this node is a watcher, which computes every root itself and keeps only a tail of the chain.
    public boolean audits() {
        Node self = status().roster().node(name);
        return self != null && self.isWatcher();
    }

    /// An older snapshot is a fallback for a damaged one, and lets peers finish a transfer.
    public int snapshotsKept() {
        return audits() ? 1 : 2;
    }

    public Genesis genesis() {
        return genesis;
    }

    public String name() {
        return name;
    }

    public FollowerSettings settings() {
        return settings;
    }

    public BlockStore blocks() {
        return blocks;
    }

    public Archive archive() {
        return archive;
    }

    public SnapshotStore snapshots() {
        return snapshots;
    }

    /// Null if this node lacks the opening balances.
    @Nullable
    Ledger openAtGenesis() {
        return atGenesis.get();
    }

    Loop loop() {
        return loop;
    }

    boolean defersSnapshots() {
        return defersSnapshots;
    }

    boolean rehearses() {
        return rehearses;
    }

    /// Where the first restart ceremony that its disk did not show has ended an epoch.
    public Optional<Commit> missedRestart() {
        EpochChain known = epochs();
        return known.handoversFrom(Math.min(storedEpoch, known.epoch())).stream()
                .filter(Handover.Restarted.class::isInstance)
                .map(Handover::last)
                .findFirst();
    }

    Departure departure() {
        return departure;
    }

    List<ExecutedBlock> uncertified() {
        return pipeline.uncertified();
    }

    StateReads reads() {
        return pipeline.reads();
    }

    /// Takes a valid certificate, and follows it if it hands over to a committee that is not known yet.
    void adoptIfEnding(Certificate<Commit> certificate) {
        Commit commit = certificate.statement();
        if (commit.endsEpoch() && commit.epoch() == epochs().epoch()) adopt(List.of(Handover.of(certificate)));
    }

    /// Posts to the execution loop.
    void execute(Runnable task) {
        loop.post(() -> {
            try {
                task.run();
            } catch (RulesVersion.UnknownException e) {
                platform.stop(String.valueOf(e.getMessage()));
            }
        });
    }

    private void learn(EpochChain chain) {
        EpochChain before = epochs.getAndUpdate(known -> chain.supersedes(known) ? chain : known);
        if (!chain.supersedes(before)) return;
        long shared = chain.lastSharedEpoch(before);
        if (!rehearses && chain.wasRestartedSince(shared) && departs(chain, before.endOf(shared))) return;
        long since = Math.min(storedEpoch, chain.epoch());
        if (!rehearses && chain.wasRestartedSince(Math.max(shared, since)))
            withBlocks(_ -> departure.noteMissedRestart(since));
        withBlocks(store -> store.learn(chain));
        blocks.loop().post(firstLoad::learntHandover);
        execute(pipeline::learntHandover);
    }

    /// Leaves the node's branch if a restart that it has just learnt of shows that it must.
    ///
    /// @param overruled the first of the handovers that the restart has replaced, if any
    private boolean departs(EpochChain chain, @Nullable Handover overruled) {
        Commit voided = ownTips()
                .filter(own -> chain.voids(own)
                        || (overruled != null
                                && (own.equals(overruled.last())
                                        || own.epoch() > overruled.last().epoch())))
                .findFirst()
                .orElse(null);
        isLeavingBranch = isLeavingBranch || voided != null;
        if (voided != null) {
            long epoch = overruled == null ? voided.epoch() : overruled.last().epoch();
            departure.abandonStored(chain, () -> diverge(new Divergence(voided.height(), null, voided, epoch)));
        } else if (overruled != null) {
            departure.forgetUnstored(chain);
        }
        return voided != null || overruled != null;
    }

    private void onDurable(long height) {
        execute(() -> pipeline.durable(height));
    }
}
