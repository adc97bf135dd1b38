package meridian.protocol.flow;

import org.jspecify.annotations.Nullable;

/// The bytes of heap that all the work in a process may hold. Each holder has a [Share], and each piece of its work a
/// [Claim]. A share grows only while it leaves more free than it holds, so the largest is refused first, and a smaller
/// one still finds room. Safe on any thread.
public final class Budget {
    /// What any share may hold whatever the others do: a few single payments.
    private static final long ASSURED_BYTES = 64 << 10;

    private final SharedRoom room;
    private final @Nullable Budget upstream;
    private long all;

    public Budget(long bytes) {
        this(new SharedRoom(bytes, ASSURED_BYTES), null);
    }

    private Budget(SharedRoom room, @Nullable Budget upstream) {
        this.room = room;
        this.upstream = upstream;
    }

    public static Budget unbounded() {
        return new Budget(Long.MAX_VALUE);
    }

    /// For a later stage of the same work. What that holds counts here too, but it is refused only for what its own
    /// stage holds, so work is not turned away for the room that it was let in with.
    public Budget downstream() {
        return new Budget(room, this);
    }

    public long totalBytes() {
        return room.total();
    }

    public synchronized long heldBytes() {
        return all;
    }

    public Share newShare() {
        return new Share();
    }

    private synchronized void add(long bytes) {
        all += bytes;
        if (upstream != null) upstream.add(bytes);
    }

    /// All that one holder has.
    public final class Share implements AutoCloseable {
        private long held;
        private boolean isClosed;

        private Share() {}

        public Claim newClaim() {
            return new Claim(this);
        }

        public long totalBytes() {
            return room.total();
        }

        /// What no holder has. It may be negative.
        public long freeBytes() {
            return totalBytes() - heldBytes();
        }

        public boolean hasRoomFor(long bytes) {
            synchronized (Budget.this) {
                return fits(0, bytes);
            }
        }

        /// Whether one claim may go from this size to that. None is judged as over a quarter of the budget, so a small
        /// heap
        /// still takes the largest request when it has little else to do.
        private boolean fits(long before, long after) {
            long more = Math.min(after, room.total() / 4) - before;
            return room.admits(0, held + more, all + more);
        }

        /// Gives back all that it holds, for a holder that has ended and will release nothing.
        @Override
        public void close() {
            synchronized (Budget.this) {
                add(-held);
                held = 0;
                isClosed = true;
            }
        }
    }

    /// What one piece of work holds.
    public final class Claim {
        private final Share share;
        private long size;
        private boolean hasEnded;

        private Claim(Share share) {
            this.share = share;
        }

        public Share share() {
            return share;
        }

        public boolean tryGrow(long bytes) {
            synchronized (Budget.this) {
                boolean fits = share.fits(size, size + bytes);
                if (fits) resize(size + bytes);
                return fits;
            }
        }

        /// For what exists already, so it is never refused.
        public void growTo(long bytes) {
            synchronized (Budget.this) {
                resize(Math.max(size, bytes));
            }
        }

        /// Likewise.
        public void resize(long bytes) {
            synchronized (Budget.this) {
                if (hasEnded || share.isClosed) return;
                share.held += bytes - size;
                add(bytes - size);
                size = bytes;
            }
        }

        public void release() {
            resize(0);
        }

        /// Releases it for good, whatever another thread may still ask.
        public void end() {
            synchronized (Budget.this) {
                release();
                hasEnded = true;
            }
        }
    }
}
