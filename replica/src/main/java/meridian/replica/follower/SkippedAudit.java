package meridian.replica.follower;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.Parallel;
import meridian.replica.port.Platform;
import meridian.replica.storage.DiskLoop;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.SnapshotStore;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// Has a watcher execute the blocks that a fetched state skipped, on a second state and a loop of their own. It keeps
/// none of them. Any thread may call the public methods.
public final class SkippedAudit implements FollowerListener {
    private static final System.Logger LOG = System.getLogger(SkippedAudit.class.getName());
    private static final Duration RETRY = Duration.ofSeconds(30);
    /// Two states, each with its hashes and room for a snapshot.
    private static final int HEAP_IN_STATES = 4;

    /// As many as lie between a watcher's own snapshots.
    private static final int SNAPSHOT_PERIODS_PER_CHECKPOINT = 6;

    private final Platform platform;
    private final Follower follower;
    private final AtomicBoolean isStarted = new AtomicBoolean();
    private volatile @Nullable Unaudited record;

    /// Up to here all is audited.
    private volatile long reachedHeight;

    private volatile boolean isReady;
    private volatile @Nullable String obstacle;

    /// Belongs to the execution loop.
    private boolean hasBegun;

    /// This and the next belong to its own loop.
    private @Nullable Ledger ledger;

    private long savedWork;

    public SkippedAudit(Platform platform, Follower follower) {
        this.platform = platform;
        this.follower = follower;
    }

    @Override
    public void restored(Restored state) {
        begin(state.commit().height());
    }

    /// A node that joined after the genesis learns only from some block that it is a watcher.
    @Override
    public void executed(ExecutedBlock block) {
        if (!hasBegun) begin(block.height());
    }

    private void begin(long height) {
        if (!follower.audits()) return;
        hasBegun = true;
        follower.snapshots().loop().post(() -> record().beginAt(height));
    }

    /// Call on the snapshot loop, before a fetched snapshot of this height is published.
    public void beforeSkipTo(long height) {
        record().skipTo(height, follower.snapshots(), follower.audits());
        if (!isReady) reachedHeight = record().checkpoint().height();
    }

    /// Null if there are none.
    public @Nullable HeightRange unaudited() {
        Unaudited known = record;
        long last = known == null ? 0 : known.lastHeight();
        long reached = reachedHeight;
        return last > reached ? new HeightRange(reached + 1, last) : null;
    }

    /// Why it cannot go on, if it cannot.
    public @Nullable String obstacle() {
        return obstacle;
    }

    /// The blocks to fetch for it, or null. The first call that finds any has it load its state.
    public @Nullable HeightRange wanted() {
        Unaudited known = record;
        if (known == null || known.lastHeight() == 0 || !follower.audits()) return null;
        if (isStarted.compareAndSet(false, true)) start();
        return isReady ? unaudited() : null;
    }

    /// Takes the first of the wanted blocks. It then rests for as long as they took, and runs `done`.
    public void check(ProvenRun run, Runnable done) {
        Loop loop = loop();
        loop.post(() -> {
            long startNanos = loop.nanoTime();
            Ledger state = ledger;
            if (state != null && run.blocks().getFirst().height() == state.height() + 1) check(state, run);
            loop.after(loop.nanoTime() - startNanos, done);
        });
    }

    private void check(Ledger state, ProvenRun run) {
        for (StoredBlock block : run.blocks()) {
            if (!agrees(
                    state,
                    block,
                    requireNonNullElse(block.certificate(), run.anchor().certificate()))) {
                isReady = false;
                ledger = null;
                return;
            }
            reachedHeight = block.height();
            if (block.certificate() != null) saveIfDue(state, block.certificate());
        }
        finishIfDone(state);
    }

    private boolean agrees(Ledger state, StoredBlock block, Certificate<Commit> voucher) {
        if (!Pipeline.isNext(state, block.block())) {
            follower.misfit(state.height(), voucher, state.commit());
            return false;
        }
        Commit own = state.audit(block.block(), block.commit()).commit();
        if (!own.equals(block.commit())) follower.diverge(new Divergence(block.height(), voucher, own));
        return own.equals(block.commit());
    }

    private void saveIfDue(Ledger state, Certificate<Commit> certificate) {
        long period = SNAPSHOT_PERIODS_PER_CHECKPOINT * follower.settings().snapshotWork();
        if (Work.of(state) - savedWork < period || !state.isRooted()) return;
        savedWork = Work.of(state);
        long room =
                platform.disk().freeBytes() - 2 * follower.settings().storage().reserveBytes();
        record().checkpoint().saveWithin(room, state, Anchor.of(certificate));
    }

    private void finishIfDone(Ledger state) {
        if (!record().reached(state.height())) return;
        LOG.log(INFO, "audited the skipped blocks up to height {0,number,#}", state.height());
        isReady = false;
        ledger = null;
        isStarted.set(false);
    }

    private void start() {
        SnapshotStore snapshots = follower.snapshots();
        snapshots.loop().post(() -> {
            long stateBytes = snapshots
                    .newest()
                    .map(state -> state.manifest().stateBytes())
                    .orElse(0L);
            loop().post(() -> load(stateBytes));
        });
    }

    private void load(long stateBytes) {
        try {
            MalformedException.require(
                    platform.heapBytes() / HEAP_IN_STATES >= stateBytes,
                    "a second state needs a heap of " + ((HEAP_IN_STATES * stateBytes) >> 20) + " MiB");
            Ledger state = firstState();
            obstacle = null;
            ledger = state;
            savedWork = Work.of(state);
            reachedHeight = state.height();
            isReady = true;
            finishIfDone(state);
        } catch (MalformedException e) {
            if (obstacle == null) LOG.log(WARNING, "cannot audit the skipped blocks: " + e.getMessage());
            obstacle = e.getMessage();
            loop().after(RETRY, this::start);
        }
    }

    private Ledger firstState() {
        Checkpoint checkpoint = record().checkpoint();
        try {
            Ledger saved = checkpoint.load(follower.epochs(), Parallel.ONE_THREAD);
            if (saved != null) return saved;
        } catch (MalformedException e) {
            LOG.log(WARNING, "the audit of skipped blocks begins again at the genesis: " + e.getMessage());
            checkpoint.delete();
        }
        reachedHeight = 0;
        Ledger opened = follower.openAtGenesis();
        if (opened == null) throw new MalformedException("this node lacks the opening balances");
        return opened;
    }

    /// First called on the snapshot loop.
    private Unaudited record() {
        Unaudited known = record;
        if (known != null) return known;
        known = new Unaudited(platform.disk().folder(SnapshotStore.FOLDER));
        reachedHeight = known.checkpoint().height();
        record = known;
        return known;
    }

    private Loop loop() {
        return new DiskLoop(platform, "audit");
    }
}
