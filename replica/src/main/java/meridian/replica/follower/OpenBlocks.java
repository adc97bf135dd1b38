package meridian.replica.follower;

import java.time.Duration;
import java.util.TreeMap;
import meridian.replica.storage.BlockReader;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.ChainView;
import meridian.replica.storage.OpenBlock;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// The log as gateways' questions read it. When the ledger is late, every bank asks about the same last blocks at once,
/// so those are read once for all. Nothing is kept while nobody asks. Confined to the storage loop.
final class OpenBlocks implements BlockReader {
    /// Of records, which are nearly three seconds at 200,000 transfers a second. Picked apart, they take up to four
    /// times that.
    private static final long MAX_BYTES = 48L << 20;

    /// A walk through older history would only fill the heap.
    private static final int NEWEST_HEIGHTS = 4096;

    private static final Duration MEMORY = Duration.ofSeconds(5);

    private final BlockStore store;
    private final TreeMap<Long, OpenBlock> byHeight = new TreeMap<>();
    private long bytes;

    OpenBlocks(BlockStore store) {
        this.store = store;
    }

    ChainView chain() {
        return new ChainView(this, store.recent().newest());
    }

    /// @param record has just been read here
    OpenBlock open(byte[] record) {
        OpenBlock kept = byHeight.get(StoredBlock.heightIn(record));
        return kept == null ? new OpenBlock(record) : kept;
    }

    @Override
    public byte @Nullable [] read(long height) {
        OpenBlock kept = byHeight.get(height);
        if (kept != null) return kept.record();
        ChainView log = store.recent();
        byte[] record = log.blocks().read(height);
        if (record != null && height > log.newestHeight() - NEWEST_HEIGHTS) keep(height, record);
        return record;
    }

    @Override
    public long nextAbout(int topic, long height) {
        return store.recent().blocks().nextAbout(topic, height);
    }

    private void keep(long height, byte[] record) {
        if (byHeight.isEmpty()) store.loop().after(MEMORY.toNanos(), this::forget);
        byHeight.put(height, new OpenBlock(record));
        bytes += record.length;
        while (bytes > MAX_BYTES) bytes -= byHeight.pollFirstEntry().getValue().record().length;
    }

    private void forget() {
        byHeight.clear();
        bytes = 0;
    }
}
