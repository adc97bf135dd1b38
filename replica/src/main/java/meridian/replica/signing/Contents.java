package meridian.replica.signing;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;

/// The headers that the journal holds or is about to write, and which of them it may let go. Thread-safe.
final class Contents {
    private static final class Entry {
        final BlockHeader header;
        boolean hasBatches;

        /// The annals have the header, or the block log will by the time that it reaches this height.
        boolean isElsewhere;

        Entry(BlockHeader header) {
            this.header = header;
        }
    }

    private final Map<Hash, Entry> entries = new LinkedHashMap<>();

    synchronized void add(BlockHeader header, boolean withBatches) {
        entries.computeIfAbsent(header.hash(), _ -> new Entry(header)).hasBatches |= withBatches;
    }

    synchronized @Nullable BlockHeader header(Hash block) {
        Entry entry = entries.get(block);
        return entry == null ? null : entry.header;
    }

    /// Its header, if the journal has its batches too.
    synchronized @Nullable BlockHeader whole(Hash block) {
        Entry entry = entries.get(block);
        return entry == null || !entry.hasBatches ? null : entry.header;
    }

    synchronized List<BlockHeader> headers() {
        return entries.values().stream().map(entry -> entry.header).toList();
    }

    /// The block was executed as final, or its header was put in the annals.
    synchronized void isElsewhere(Hash block) {
        Entry entry = entries.get(block);
        if (entry != null) entry.isElsewhere = true;
    }

    /// The state was replaced by the one after this block. What was executed on another branch will not be logged.
    synchronized void restored(Hash block) {
        entries.values().forEach(entry -> entry.isElsewhere = false);
        for (Entry entry = entries.get(block); entry != null; entry = entries.get(entry.header.parent())) {
            entry.isElsewhere = true;
        }
    }

    /// The headers up to this height that only the journal has.
    synchronized List<BlockHeader> undoneUpTo(long height) {
        return entries.values().stream()
                .filter(entry -> !entry.isElsewhere && entry.header.height() <= height)
                .map(entry -> entry.header)
                .toList();
    }

    /// Forgets the block unless only the journal has its header, and says whether it did.
    synchronized boolean release(Hash block) {
        Entry entry = entries.get(block);
        if (entry != null && !entry.isElsewhere) return false;
        entries.remove(block);
        return true;
    }

    synchronized void clear() {
        entries.clear();
    }
}
