package meridian.client.core;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import meridian.protocol.operation.OperationCursor;
import org.jspecify.annotations.Nullable;

/// The ids that a spare has forwarded and that its index may lack: those still open, and those paid a moment ago. If it
/// is cut off it must not refuse these. They are kept as they came, and looked at only then.
final class Forwarded {
    /// About 200,000 transfers. Beyond that the oldest are *folded* into a bit for each id, which other ids may share.
    /// So a spare may then leave open a write that it could have refused, but never the reverse.
    static final int MAX_BYTES = 8 << 20;

    private static final int FOLDED_BITS = 1 << 24;

    private static final int OVERHEAD_BYTES = 64;

    private static final long OPEN = Long.MAX_VALUE;

    final class Entry {
        private final byte[] operations;
        private long height = OPEN;
        private boolean isFolded;

        private Entry(byte[] operations) {
            this.operations = operations;
        }

        /// None of it is open, and all that applied did so by this height.
        void settled(long highest) {
            height = highest;
            if (!isFolded) return;
            openFolded--;
            foldedHeight = Math.max(foldedHeight, highest);
        }
    }

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private final BitSet folded = new BitSet(0);
    private long openFolded;
    private long foldedHeight;
    private long bytes;
    private @Nullable Set<UUID> ids;

    Entry add(byte[] operations) {
        while (bytes > MAX_BYTES) fold(entries.remove());
        entries.add(new Entry(operations));
        bytes += bytesOf(entries.getLast());
        ids = null;
        return entries.getLast();
    }

    /// The bank's chain is here up to this height.
    void forgetThrough(long height) {
        if (openFolded == 0 && foldedHeight <= height) folded.clear();
        entries.removeIf(entry -> {
            if (entry.height > height) return false;
            bytes -= bytesOf(entry);
            ids = null;
            return true;
        });
    }

    boolean mayHaveAnyOf(byte[] operations) {
        if (ids == null) {
            var all = new HashSet<UUID>();
            for (Entry entry : entries) {
                for (var cursor = new OperationCursor(0, entry.operations); cursor.next(); ) all.add(cursor.id());
            }
            ids = all;
        }
        for (var cursor = new OperationCursor(0, operations); cursor.next(); ) {
            if (ids.contains(cursor.id()) || folded.get(bitOf(cursor))) return true;
        }
        return false;
    }

    private void fold(Entry entry) {
        bytes -= bytesOf(entry);
        for (var cursor = new OperationCursor(0, entry.operations); cursor.next(); ) folded.set(bitOf(cursor));
        entry.isFolded = true;
        if (entry.height == OPEN) openFolded++;
        else foldedHeight = Math.max(foldedHeight, entry.height);
    }

    private static int bitOf(OperationCursor cursor) {
        return Math.floorMod(cursor.id().hashCode(), FOLDED_BITS);
    }

    private static int bytesOf(Entry entry) {
        return OVERHEAD_BYTES + entry.operations.length;
    }
}
