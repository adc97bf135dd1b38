package meridian.replica.follower;

import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.INFO;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.Finding;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.replica.follower.FollowerStatus.Phase;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// Executes blocks, whether this node's own ordering finalized them or a peer sent them, and passes them on to the
/// block log once a certificate agrees with the result. On the execution loop.
final class Pipeline {
    private static final System.Logger LOG = System.getLogger(Pipeline.class.getName());
    private static final int MAX_EARLY_CERTIFICATES = 256;

    /// Execution waits while this many replies' worth of blocks wait for the block log.
    private static final int MAX_UNSTORED_REPLIES = 16;

    private final Follower follower;
    private final Snapshotter snapshotter;
    private final List<FollowerListener> listeners;
    private final StateReads reads;
    private final Speculation speculation;
    private final Peak peak = new Peak();
    private final Deque<ExecutedBlock> uncertified = new ArrayDeque<>();
    private final NavigableMap<Long, Certificate<Commit>> early = new TreeMap<>();
    /// Final blocks that wait for the block log to catch up. Ordering hands over only so many beyond the last executed.
    private final Deque<Block> heldBack = new ArrayDeque<>();

    private final AtomicLong unstoredBytes = new AtomicLong();

    /// Null unless the phase is FOLLOWING.
    private @Nullable Ledger ledger;

    private @Nullable Commit certified;
    private volatile FollowerStatus status;
    /// Whether it stopped at a fork that a restart had settled already, so that starting again would not help.
    private boolean isStoppedForGood;

    Pipeline(Follower follower, Snapshotter snapshotter, List<FollowerListener> listeners) {
        this.follower = follower;
        this.snapshotter = snapshotter;
        this.listeners = listeners;
        this.reads = new StateReads(follower);
        this.speculation = new Speculation(follower, listeners, () -> ledger);
        this.status = FollowerStatus.without(Phase.LOADING, follower.genesis().roster());
    }

    /// Any thread.
    FollowerStatus status() {
        return status;
    }

    StateReads reads() {
        return reads;
    }

    /// Any thread.
    List<ExecutedBlock> uncertified() {
        return List.copyOf(uncertified);
    }

    Speculation speculation() {
        return speculation;
    }

    /// Starts from a certified state.
    ///
    /// @param snapshotWork the [Work] of the snapshot that it was replayed from
    /// @param anchor proves its height, if the node can
    void restore(Ledger loaded, long snapshotWork, @Nullable Anchor anchor, long durableHeight) {
        LOG.log(INFO, "restored the state of height {0,number,#}", loaded.height());
        ledger = loaded;
        certified = loaded.commit();
        early.headMap(loaded.height(), true).clear();
        snapshotter.restored(loaded, snapshotWork);
        publish(loaded);
        var restored =
                new Restored(loaded.commit(), loaded.summary(), loaded.banks(), loaded.membership(), follower.epochs());
        listeners.forEach(listener -> listener.restored(restored));
        if (anchor != null && anchor.earlier() == null) announce(anchor.certificate());
        durable(durableHeight);
        if (anchor != null) reads.certified(anchor);
        reads.settled(loaded);
        takeKnownHandover();
    }

    /// A node that stopped at a fork tries again once a restart has chosen a branch.
    void learntHandover() {
        if (status.phase() == Phase.FOLLOWING || status.phase() == Phase.STATELESS)
            listeners.forEach(listener -> listener.learnt(follower.epochs()));
        Divergence stop = status.divergence();
        if (stop != null && stop.forkEpoch() != 0 && follower.epochs().wasRestartedSince(stop.forkEpoch())) {
            if (!isStoppedForGood) follower.departure().forgetUnstored(follower.epochs());
        } else {
            takeKnownHandover();
        }
    }

    /// A handover can be stored, or learnt from a peer, without the blocks that lead to it. It certifies them all the
    /// same, and its committee may no longer have a quorum to do that again.
    private void takeKnownHandover() {
        Commit last = ledger == null ? null : certified;
        if (last == null || follower.rehearses()) return;
        long epoch = last.endsEpoch() ? last.epoch() + 1 : last.epoch();
        if (follower.epochs().endOf(epoch) instanceof Handover.Certified(var certificate)) certified(certificate);
    }

    /// As its last block leaves them.
    Finding.Members members() {
        Ledger state = Objects.requireNonNull(ledger);
        return new Finding.Members(
                state.membership().roster(), state.membership().recordsHash(), state.summary());
    }

    void ensureSnapshot() {
        if (ledger != null) snapshotter.ensureOne(ledger);
    }

    void awaitTransfer() {
        status = FollowerStatus.without(Phase.STATELESS, status.roster());
    }

    /// Lets go of the state, so that there is room for the snapshot's, and says whether it did.
    boolean unloadFor(long snapshotHeight) {
        if (status.phase() != Phase.STATELESS && (ledger == null || ledger.height() >= snapshotHeight)) return false;
        unload();
        status = FollowerStatus.without(Phase.LOADING, status.roster());
        return true;
    }

    void finalized(Block block) {
        heldBack.addLast(block);
        executeHeldBack();
    }

    private void executeHeldBack() {
        while (!heldBack.isEmpty() && unstoredBytes.get() < maxUnstoredBytes()) execute(heldBack.removeFirst());
    }

    private void execute(Block block) {
        Ledger state = ledger;
        if (state == null
                || !isNext(state, block)
                || mayBeAbandoned(block.header().epoch())) return;
        speculation.undoRivalsOf(state, List.of(block));
        executed(state, peak.isOn() ? state.execute(block) : state.executeAndKeep(block), false);
        Certificate<Commit> certificate = early.remove(block.height());
        if (certificate != null) certified(certificate);
        if (ledger != null) reads.settled(state);
    }

    void certified(Certificate<Commit> certificate) {
        Commit commit = certificate.statement();
        if (mayBeAbandoned(commit.epoch())) return;
        if (ledger == null || commit.height() > ledger.height()) {
            early.put(commit.height(), certificate);
            if (early.size() > MAX_EARLY_CERTIFICATES) early.pollFirstEntry();
            listeners.forEach(listener -> listener.ahead(certificate));
        } else if (commit.height() > status.certifiedHeight()) {
            var stored = new ArrayList<StoredBlock>();
            if (confirm(commit, certificate, certificate, stored)) store(ledger, stored, Anchor.of(certificate));
        }
    }

    /// The word of a committee that a restart has overruled counts for nothing. Its blocks come only in runs, which are
    /// proved from the restart.
    private boolean mayBeAbandoned(long epoch) {
        return !follower.rehearses() && follower.epochs().wasRestartedSince(epoch);
    }

    void apply(ProvenRun run) {
        Ledger state = ledger;
        if (state == null || run.blocks().getFirst().height() > state.height() + 1) return;
        if (!follower.epochs().isTrusted(run.anchor()) || !joins(run)) return;
        var stored = new ArrayList<StoredBlock>();
        for (StoredBlock block : run.blocks()) {
            if (block.height() > status.certifiedHeight() && !advance(state, block, run, stored)) break;
            // A run seldom ends at a root while blocks share them.
            if (!run.partial() && reads.isRootWanted() && state.isRooted()) {
                if (!state.checkStateRoot()) break;
                reads.settled(state);
            }
        }
        if (ledger != null && !run.partial() && !state.checkStateRoot()) {
            diverge(new Divergence(state.height(), run.anchor().certificate(), null));
        }
        if (ledger == null) {
            // The watchers downstream must see the disputed blocks too, and anyone must be able to replay them.
            follower.withBlocks(store -> store.append(follower.epochs(), run.blocks()));
        } else if (!stored.isEmpty()) {
            early.headMap(stored.getLast().height(), true).clear();
            store(state, stored, run.anchor());
            if (run.partial()) reads.unsettled();
            else reads.settled(state);
        }
    }

    /// Whether the run is of the branch that this node has executed. Nothing of another is executed or stored.
    private boolean joins(ProvenRun run) {
        Commit own = requireNonNull(certified);
        if (!joins(run, own, true)) return false;
        for (ExecutedBlock executed : uncertified) {
            if (!joins(run, executed.commit(), false)) return false;
        }
        return true;
    }

    private boolean joins(ProvenRun run, Commit own, boolean isStored) {
        long index = own.height() - run.blocks().getFirst().height();
        if (index < -1 || index >= run.blocks().size()) return true;
        StoredBlock rival = run.blocks().get((int) Math.max(0, index));
        Hash block =
                index < 0 ? rival.block().header().parent() : rival.commit().block();
        if (block.equals(own.block())) return true;
        misfit(
                own.height(),
                requireNonNullElse(rival.certificate(), run.anchor().certificate()),
                own,
                isStored);
        return false;
    }

    /// Of two branches a restart has chosen the other, or else the node has met a fork.
    void misfit(long height, Certificate<Commit> voucher, @Nullable Commit own, boolean isStored) {
        EpochChain epochs = follower.epochs();
        long epoch = own == null ? epochs.committeeAt(height).epoch() : own.epoch();
        var fork = new Divergence(height, voucher, own, epoch);
        if (epochs.restartOver(height) == null && (own == null || !epochs.voids(own))) {
            diverge(fork);
            return;
        }
        unload();
        if (isStored) follower.departure().abandonStored(epochs, () -> follower.diverge(fork));
        else follower.departure().forgetUnstored(epochs);
    }

    void durable(long height) {
        if (ledger == null) return;
        long reached = Math.min(height, status.certifiedHeight());
        listeners.forEach(listener -> listener.durable(reached));
    }

    void diverge(Divergence divergence) {
        LOG.log(ERROR, divergence.describe());
        isStoppedForGood = divergence.forkEpoch() != 0 && follower.epochs().wasRestartedSince(divergence.forkEpoch());
        unload();
        status = new FollowerStatus(
                Phase.DIVERGED,
                status.executedHeight(),
                status.certified(),
                status.operationCount(),
                status.work(),
                status.roster(),
                false,
                divergence);
        listeners.forEach(listener -> listener.diverged(divergence));
    }

    static boolean isNext(Ledger state, Block block) {
        return block.height() == state.height() + 1
                && block.header().epoch() == state.roster().committee().epoch()
                && block.header().parent().equals(state.commit().block());
    }

    /// Executes one proven block unless this node's own ordering already has, and says whether the results agree.
    private boolean advance(Ledger state, StoredBlock block, ProvenRun run, List<StoredBlock> stored) {
        Certificate<Commit> own = block.certificate();
        Certificate<Commit> voucher = own == null ? run.anchor().certificate() : own;
        if (block.height() > state.height()) {
            if (!isNext(state, block.block())) {
                diverge(new Divergence(state.height(), voucher, state.commit()));
                return false;
            }
            speculation.undoRivalsOf(state, List.of(block.block()));
            ExecutedBlock executed = follower.audits()
                    ? state.audit(block.block(), block.commit())
                    : state.replay(block.block(), block.commit());
            executed(state, executed, run.partial());
        }
        boolean certifiesBlock = voucher.statement().equals(block.commit());
        return confirm(block.commit(), certifiesBlock ? voucher : null, voucher, stored);
    }

    private void executed(Ledger state, ExecutedBlock block, boolean catchingUp) {
        uncertified.addLast(block);
        peak.executed(block.block().sizeBytes(), block.commit().timeMillis());
        publish(state);
        listeners.forEach(listener -> listener.executed(block));
        snapshotter.executed(state, catchingUp || follower.defersSnapshots());
        speculation.wake();
    }

    /// Moves the executed blocks up to a proven commit into `stored`, or raises the alarm if their result differs.
    /// A commit covers all earlier ones through its history root, so only the last needs comparing.
    private boolean confirm(
            Commit proven, @Nullable Certificate<Commit> own, Certificate<Commit> voucher, List<StoredBlock> stored) {
        while (uncertified.getFirst().height() < proven.height()) stored.add(toStore(uncertified.removeFirst(), null));
        ExecutedBlock executed = uncertified.removeFirst();
        if (!executed.commit().equals(proven)) {
            long forkEpoch = executed.commit().block().equals(proven.block())
                    ? 0
                    : executed.commit().epoch();
            diverge(new Divergence(proven.height(), voucher, executed.commit(), forkEpoch));
            return false;
        }
        stored.add(toStore(executed, own));
        return true;
    }

    private static StoredBlock toStore(ExecutedBlock executed, @Nullable Certificate<Commit> certificate) {
        return new StoredBlock(executed.block(), executed.results(), certificate);
    }

    private void store(Ledger state, List<StoredBlock> blocks, Anchor last) {
        for (StoredBlock block : blocks) {
            if (block.certificate() != null) follower.adoptIfEnding(block.certificate());
        }
        certified = last.commit();
        state.forgetBelow(certified.height());
        publish(state);
        append(blocks);
        listeners.forEach(listener -> listener.storing(blocks));
        for (StoredBlock block : blocks) {
            if (block.certificate() != null) announce(block.certificate());
        }
        reads.certified(last);
    }

    private void append(List<StoredBlock> blocks) {
        long bytes =
                blocks.stream().mapToLong(stored -> stored.block().sizeBytes()).sum();
        unstoredBytes.addAndGet(bytes);
        follower.withBlocks(store -> {
            store.append(follower.epochs(), blocks);
            if (unstoredBytes.getAndAdd(-bytes) >= maxUnstoredBytes()) follower.execute(this::executeHeldBack);
        });
    }

    private long maxUnstoredBytes() {
        return (long) MAX_UNSTORED_REPLIES * follower.settings().replyBytes();
    }

    private void announce(Certificate<Commit> certificate) {
        listeners.forEach(listener -> listener.certified(certificate, follower.epochs()));
    }

    private void unload() {
        ledger = null;
        uncertified.clear();
        snapshotter.cancel();
        reads.reset();
    }

    private void publish(Ledger state) {
        status = new FollowerStatus(
                Phase.FOLLOWING,
                state.height(),
                certified,
                state.operationCount(),
                Work.of(state),
                state.roster(),
                peak.isOn(),
                null);
    }
}
