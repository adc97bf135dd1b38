package meridian.server.http;

import meridian.protocol.flow.Flood;
import meridian.protocol.flow.Neighbours;
import org.jspecify.annotations.Nullable;

/// Refuses one party's writes by their heads while earlier ones wait too long, or while it [floods][Flood], so that a
/// refusal costs almost nothing. Any thread may call it.
final class Door {
    /// What a request costs beside its body, as so many more bytes of that.
    private static final long HEAD_BYTES = 256;

    /// In place of a length. Such a body is taken to be like the last, since one that is refused never shows its own.
    static final int CHUNKED = -1;

    /// One write that was let in.
    final class Pass {
        private final Backlog.Entry unread;
        private final Backlog.@Nullable Entry unanswered;
        private final boolean mayFlood;
        private final long enteredNanos;
        private long bytes;
        private boolean isHeld;
        private boolean isChunked;

        private Pass(Work write, long bytes, boolean isHeld, long now) {
            unread = Door.this.unread.enter(bytes);
            unanswered = write == Work.WRITE ? Door.this.unanswered.enter(bytes) : null;
            mayFlood = joinsTheUnanswered(write);
            enteredNanos = now;
            this.bytes = bytes;
            this.isHeld = isHeld;
        }

        /// Whether it came in what may be a [Flood].
        boolean isHeld() {
            return isHeld;
        }

        /// See [Flood#admit].
        long nanosToWait(long now) {
            long nanos = isHeld ? admit(bytes, now) : 0;
            isHeld = nanos > 0;
            return nanos;
        }

        /// See [Backlog.Entry#waits].
        void waits(long bodyBytes, long now) {
            if (isChunked) lastChunkedBytes = Math.max(RequestReader.READ_BYTES, bodyBytes);
            long unannounced = HEAD_BYTES + bodyBytes - bytes;
            if (mayFlood && unannounced > 0) flood.grew(unannounced, !isHeld, now);
            bytes = HEAD_BYTES + bodyBytes;
            unread.waits(bytes, now);
            if (unanswered != null) unanswered.waits(bytes, now);
        }

        /// Its handler has returned.
        void taken(long now) {
            unread.served(now);
        }

        void answered(long now) {
            if (unanswered == null) return;
            unanswered.served(now);
            flood.answered(bytes, now - enteredNanos, now);
        }

        void turnedAway(long now) {
            if (unanswered != null) unanswered.turnedAway(now);
        }

        void leave() {
            unread.leave();
            if (unanswered != null) unanswered.leave();
        }
    }

    private final Backlog unread;
    private final Backlog unanswered;
    private final Flood flood;
    private volatile long lastChunkedBytes = RequestReader.READ_BYTES;

    Door(Neighbours neighbours, long now) {
        flood = new Flood(neighbours.join(now), now);
        unread = new Backlog(now);
        unanswered = new Backlog(now);
    }

    boolean refusesWrites(long now) {
        return unanswered.refuses(now);
    }

    /// @throws HttpError if the write would wait too long
    Pass enter(Work write, long announcedBytes, long now) {
        boolean joinsTheUnanswered = joinsTheUnanswered(write);
        long bytes = HEAD_BYTES + (announcedBytes == CHUNKED ? lastChunkedBytes : announcedBytes);
        if (joinsTheUnanswered) flood.offered(bytes, now);
        if ((joinsTheUnanswered && refusesWrites(now)) || unread.refuses(now))
            throw Exchange.overloaded("earlier writes are more than can be served soon");
        var pass = new Pass(write, bytes, joinsTheUnanswered && admit(bytes, now) > 0, now);
        pass.isChunked = announcedBytes == CHUNKED;
        return pass;
    }

    private long admit(long bytes, long now) {
        long nanos = flood.admit(bytes, now);
        if (nanos > 0 && flood.isCertain(now))
            throw Exchange.overloaded("writes come faster than they could ever be served");
        return nanos;
    }

    private static boolean joinsTheUnanswered(Work write) {
        return write == Work.WRITE || write == Work.WRITE_IN_TURN;
    }
}
