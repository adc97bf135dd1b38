package meridian.replica.storage;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.replica.port.Platform;
import org.jspecify.annotations.Nullable;

/// The block log and the handovers, on the storage loop. Only [#loop] and [#holdings] may be called from elsewhere.
///
/// No client waits for these syncs: a member's journal keeps a block until it is reported durable here, and any other
/// node can fetch it again. So they are grouped, except at the end of an epoch, where the next committee is waiting.
public final class BlockStore {
    private static final Duration SYNC_DELAY = Duration.ofMillis(200);

    private final Platform platform;
    private final Loop loop;
    private final StorageSettings settings;
    private final LongConsumer onDurable;
    private final Annals annals;
    private final List<Runnable> appendListeners = new ArrayList<>();
    private SealedHeights sealed = SealedHeights.NONE;
    private @Nullable BlockLog log;
    private @Nullable EpochLog epochLog;
    private @Nullable Certificate<Commit> newest;
    private long appendedHeight;
    private long durableHeight;
    private boolean syncScheduled;
    private volatile boolean isOpen;
    private volatile long roomBytes = Long.MAX_VALUE;
    private volatile Holdings holdings = Holdings.NONE;

    /// Makes a store that is not open yet.
    ///
    /// @param onDurable told each new [Holdings#durableHeight], on the storage loop
    public BlockStore(Platform platform, StorageSettings settings, LongConsumer onDurable) {
        this.platform = platform;
        this.loop = new DiskLoop(platform, "storage");
        this.settings = settings;
        this.onDurable = onDurable;
        this.annals = new Annals(platform.disk(), platform.random());
    }

    public Loop loop() {
        return loop;
    }

    /// Any thread.
    public Annals annals() {
        return annals;
    }

    public Holdings holdings() {
        return holdings;
    }

    /// What was free beyond the reserve after the last block. Any thread.
    public long roomBytes() {
        return roomBytes;
    }

    /// Whether [#holdings] says anything yet. Any thread.
    public boolean isOpen() {
        return isOpen;
    }

    /// Counts these among its holdings. Call before [#open].
    public void include(SealedHeights older) {
        sealed = older;
    }

    /// Must be the loop's first task.
    public void open(EpochChain founding) {
        epochLog = new EpochLog(platform.disk(), founding, platform.random());
        log = new BlockLog(platform.disk(), settings.segmentBytes(), platform.random());
        List<HeightRange> ranges = log.ranges();
        if (!ranges.isEmpty())
            newest = Anchors.newest(log, ranges.getLast().last()).orElse(null);
        durableHeight = newestHeight();
        publish();
        watchIfFailed("handovers", epochLog.folder());
        log.folders().forEach(folder -> watchIfFailed("blocks", folder));
        isOpen = true;
    }

    private void watchIfFailed(String what, RepairableFolder folder) {
        if (folder.hasFailed())
            loop.every(BetterStart.PAUSE, new BetterStart(what, folder::hasRecovered, log()::appendedBytes)::look);
    }

    /// Whether the disk may hold handovers that it could not read.
    public boolean hasUnreadHandovers() {
        return requireNonNull(epochLog).folder().hasFailed();
    }

    /// Registers a task to run after each append. Call before the start.
    public void afterAppend(Runnable listener) {
        appendListeners.add(listener);
    }

    public BlockLog log() {
        return requireNonNull(log);
    }

    public EpochChain epochs() {
        return requireNonNull(epochLog).chain();
    }

    /// The height of the highest stored certificate. Nothing above it can be proved to anyone.
    public long newestHeight() {
        return newest == null ? 0 : newest.statement().height();
    }

    /// The chain as far as the log holds it, which is without the sealed blocks that it has dropped.
    public ChainView recent() {
        return new ChainView(log(), newest);
    }

    public Optional<Anchor> anchor(long height) {
        return recent().anchor(height);
    }

    /// The decoded block of a height, if the log holds it.
    public Optional<StoredBlock> block(long height) {
        return recent().block(height);
    }

    public void learn(EpochChain epochs) {
        requireNonNull(epochLog).extend(epochs);
    }

    /// Stores the chain's next certified blocks, after the handovers that lead to them.
    public void append(EpochChain epochs, List<StoredBlock> blocks) {
        learn(epochs);
        annals.keepOpenings(blocks);
        for (StoredBlock block : blocks) {
            log().append(block.encoded());
            noteCertificate(block);
            if (block.certificate() != null) appendedHeight = Math.max(appendedHeight, block.height());
        }
        // A restart ceremony builds on a stored certificate, so the first does not wait.
        if (blocks.stream().anyMatch(block -> block.commit().endsEpoch() || block.height() == 1)) sync();
        else scheduleSync();
        roomBytes = Math.max(0, platform.disk().freeBytes() - settings.reserveBytes());
        publish();
        appendListeners.forEach(Runnable::run);
    }

    /// Whether these consecutive blocks are of one history with the held blocks just below and above them.
    public boolean fitsBetweenNeighbours(List<StoredBlock> blocks) {
        BlockResults first = blocks.getFirst().results();
        BlockResults last = blocks.getLast().results();
        Optional<Hash> below = recent().resultsAt(first.height() - 1)
                .map(StoredBlock::historyAfter)
                .or(() -> sealed.historyAfter(first.height() - 1));
        Optional<Hash> above = recent().resultsAt(last.height() + 1)
                .map(results -> results.history().root())
                .or(() -> sealed.historyBefore(last.height() + 1));
        return below.map(first.history().root()::equals).orElse(true)
                && above.map(StoredBlock.historyAfter(last)::equals).orElse(true);
    }

    /// Stores old blocks that were missing, durably.
    public void backfill(List<StoredBlock> blocks) {
        annals.keepOpenings(blocks);
        for (StoredBlock block : blocks) log().backfill(block.encoded());
        log().sync();
        publish();
    }

    /// Refreshes [#holdings], after the log was changed directly.
    public void publish() {
        holdings = new Holdings(
                HeightRange.union(Stream.concat(log().ranges().stream(), sealed.ranges().stream())),
                newest,
                durableHeight,
                log().sizeBytes() + sealed.localBytes(),
                log().damageCount() + sealed.damageCount());
    }

    private void noteCertificate(StoredBlock block) {
        if (block.certificate() != null && block.height() > newestHeight()) newest = block.certificate();
    }

    private void scheduleSync() {
        if (syncScheduled) return;
        syncScheduled = true;
        loop.after(SYNC_DELAY, () -> {
            syncScheduled = false;
            sync();
            publish();
        });
    }

    /// Makes every stored block durable now.
    public void sync() {
        log().sync();
        durableHeight = newestHeight();
        onDurable.accept(appendedHeight);
        long freeBytes = platform.disk().freeBytes();
        if (freeBytes < settings.reserveBytes()) {
            platform.stop("the data disk is full: " + freeBytes + " bytes are free, and the node keeps "
                    + settings.reserveBytes() + " in reserve");
        }
    }
}
