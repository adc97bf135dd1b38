package meridian.client.store;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// The memory of a process's [IdFilter]s. Filters are on the heap while all of those are small together. The others
/// lie outside it and share one allowance, so they grow with their banks' history whatever the heap's size.
final class FilterMemory {
    private static final int MOST_ON_HEAP = 1 << 25;

    /// For RocksDB's cache, the network's buffers and the JVM itself.
    private static final long OTHER_BYTES = 1L << 30;

    private final int mostOnHeap;
    private final LongSupplier allowance;

    // Guarded by this.
    private long taken;
    private long takenOfHeap;

    /// Both are in words.
    FilterMemory(int mostOnHeap, LongSupplier allowance) {
        this.mostOnHeap = mostOnHeap;
        this.allowance = allowance;
    }

    /// On the heap, 256 MB or an eighth. Outside it, a third of what the machine or container has left:
    /// a filter and its successor exist together for a while, and RocksDB needs the page cache.
    static FilterMemory ofThisProcess() {
        long heap = Runtime.getRuntime().maxMemory();
        return new FilterMemory(
                Math.clamp(heap / 8 / Long.BYTES, IdFilter.LEAST_WORDS, MOST_ON_HEAP),
                () -> (Machine.BYTES - heap - OTHER_BYTES) / 3 / Long.BYTES);
    }

    /// Asked only once a filter is large, since loading these classes slows a start.
    private static final class Machine {
        static final long BYTES =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    /// How many of the wanted words there is room for, once `replaced` is closed.
    synchronized long room(long wanted, @Nullable Words replaced) {
        long onHeap = roomOnHeap(replaced);
        if (wanted <= onHeap) return wanted;
        long freed = replaced == null || replaced.arena == null ? 0 : replaced.count;
        return Math.clamp(allowance.getAsLong() - taken + freed, onHeap, wanted);
    }

    private long roomOnHeap(@Nullable Words replaced) {
        long freed = replaced == null || replaced.arena != null ? 0 : replaced.count;
        return Math.max(IdFilter.LEAST_WORDS, mostOnHeap - takenOfHeap + freed);
    }

    /// As many zeroed words as there is [#room] for.
    @SuppressWarnings("MustBeClosedChecker") // The words close their arena.
    Words take(long wanted, @Nullable Words replaced) {
        long count;
        boolean isOnHeap;
        synchronized (this) {
            count = room(wanted, replaced);
            isOnHeap = count <= roomOnHeap(replaced);
            count(isOnHeap, count);
        }
        if (isOnHeap) return new Words(new long[(int) count]);
        try {
            return new Words(Arena.ofShared(), count);
        } catch (OutOfMemoryError e) {
            count(false, -count);
            throw e;
        }
    }

    private synchronized void count(boolean isOnHeap, long words) {
        if (isOnHeap) takenOfHeap += words;
        else taken += words;
    }

    /// Once words outside the heap are closed, using them throws [IllegalStateException].
    final class Words implements AutoCloseable {
        final long count;

        /// An array is quick even without the optimising compiler, which a small machine leaves off.
        private final long @Nullable [] onHeap;

        private final @Nullable MemorySegment outside;
        private final @Nullable Arena arena;
        private final AtomicBoolean isClosed = new AtomicBoolean();

        private Words(long[] words) {
            count = words.length;
            outside = null;
            onHeap = words;
            arena = null;
        }

        private Words(Arena arena, long count) {
            this.count = count;
            outside = arena.allocate(count * Long.BYTES, 64);
            onHeap = null;
            this.arena = arena;
        }

        MemorySegment segment() {
            return outside != null ? outside : MemorySegment.ofArray(requireNonNull(onHeap));
        }

        long get(long at) {
            if (onHeap != null) return onHeap[(int) at];
            try {
                return segment().getAtIndex(JAVA_LONG, at);
            } catch (IllegalStateException e) {
                // The JVM also interrupts a reader that it finds inside the memory, and nobody meant that one to stop.
                Thread.interrupted();
                throw e;
            }
        }

        void setBits(long at, long bits) {
            if (onHeap != null) onHeap[(int) at] |= bits;
            else segment().setAtIndex(JAVA_LONG, at, segment().getAtIndex(JAVA_LONG, at) | bits);
        }

        @Override
        public void close() {
            if (isClosed.getAndSet(true)) return;
            if (arena != null) arena.close();
            count(arena == null, -count);
        }
    }
}
