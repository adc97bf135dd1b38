package meridian.replica.archive;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.Loop;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.proof.EpochChain;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.ChainView;
import meridian.replica.storage.DiskLoop;
import meridian.replica.storage.HeightRange;
import org.jspecify.annotations.Nullable;

/// A node's sealed blocks, for those who read them. Such reads have a loop of their own, so neither unpacking nor a
/// slow object store holds up the recent blocks. [Upkeep] is what changes them.
public final class Archive {
    private final Platform platform;
    private final BlockStore store;
    private final StoreHealth reads;
    private volatile @Nullable Segments segments;
    private volatile @Nullable OldBlocks reader;

    public Archive(Platform platform, BlockStore store) {
        this.platform = platform;
        this.store = store;
        this.reads = new StoreHealth(store.loop()::nanoTime);
    }

    /// Makes a copy of another node's data forget the segments that are only in that node's store, and says whether
    /// there were any. The list in its new owner's store supplies those that the owner has.
    public static boolean adopt(Disk data, @Nullable ObjectStore own, Hash ledger) {
        return new Segments(data, own, ledger).keepOnlyShown();
    }

    /// Opens the sealed segments and the block log. Must be the storage loop's first task.
    public void open(EpochChain founding) {
        var opened = new Segments(
                platform.disk(), platform.objectStore(), founding.domain().ledger());
        segments = opened;
        ObjectStore objects = opened.store();
        if (objects != null && opened.catalogue().total().storedBytes() > 0) objects.expectObjects();
        store.include(opened.catalogue());
        store.open(founding);
        reader = new OldBlocks(store.log(), opened, reads);
    }

    /// Whether reading the chain from this height on may need a sealed segment. On the storage loop.
    public boolean isOld(long height) {
        List<HeightRange> sealed = segments().catalogue().ranges();
        long lastSealed = sealed.isEmpty() ? -1 : sealed.getLast().last();
        return height <= lastSealed
                && store.log()
                        .rangeAround(Math.max(1, height))
                        .filter(held -> held.last() > lastSealed)
                        .isEmpty();
    }

    /// Runs a task that reads the chain from this height on: on the storage loop if the log has all of that, and
    /// otherwise on [#loop]. Any thread.
    public void read(long height, Consumer<ChainView> task) {
        store.loop().post(() -> {
            if (isOld(height)) loop().post(() -> task.accept(chain()));
            else task.accept(store.recent());
        });
    }

    /// The loop for reading old blocks. A node that never reads one has no thread for it.
    public Loop loop() {
        return new DiskLoop(platform, "old-blocks");
    }

    /// On [#loop].
    public OldBlocks blocks() {
        return requireNonNull(reader);
    }

    /// On [#loop].
    public ChainView chain() {
        return new ChainView(blocks(), store.holdings().newest());
    }

    /// Reads every sealed segment on the node's own disk now. What fails counts as damage in the holdings.
    public void checkLocalSegments() {
        segments().checkLocal();
    }

    /// Why the last read from the object store failed, if it did. Any thread.
    public @Nullable String readFailure() {
        return reads.failure();
    }

    StoreHealth reads() {
        return reads;
    }

    Segments segments() {
        return requireNonNull(segments);
    }
}
