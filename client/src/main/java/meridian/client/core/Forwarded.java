package meridian.client.core;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import meridian.protocol.operation.OperationCursor;
import org.jspecify.annotations.Nullable;

/// The ids that a spare has forwarded and that its index may lack: those still open, and those paid a moment ago. If it
/// is cut off it must not refuse these. They are kept as they came, and looked at only then.
final class Forwarded {
    /// About 200,000 transfers. The oldest are forgotten first.
    private static final int MAX_BYTES = 8 << 20;

    private static final int OVERHEAD_BYTES = 64;

    static final class Entry {
        private final byte[] operations;
        private long height = Long.MAX_VALUE;

        private Entry(byte[] operations) {
            this.operations = operations;
        }

        /// None of it is open, and all that applied did so by this height.
        void settled(long highest) {
            height = highest;
        }
    }

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private long bytes;
    private @Nullable Set<UUID> ids;

    Entry add(byte[] operations) {
        while (bytes > MAX_BYTES) bytes -= bytesOf(entries.remove());
        entries.add(new Entry(operations));
        bytes += bytesOf(entries.getLast());
        ids = null;
        return entries.getLast();
    }

    /// The bank's chain is here up to this height.
    void forgetThrough(long height) {
        entries.removeIf(entry -> {
            if (entry.height > height) return false;
            bytes -= bytesOf(entry);
            ids = null;
            return true;
        });
    }

    boolean hasAnyOf(byte[] operations) {
        if (ids == null) {
            var all = new HashSet<UUID>();
            for (Entry entry : entries) {
                for (var cursor = new OperationCursor(0, entry.operations); cursor.next(); ) all.add(cursor.id());
            }
            ids = all;
        }
        for (var cursor = new OperationCursor(0, operations); cursor.next(); ) {
            if (ids.contains(cursor.id())) return true;
        }
        return false;
    }

    private static int bytesOf(Entry entry) {
        return OVERHEAD_BYTES + entry.operations.length;
    }
}
