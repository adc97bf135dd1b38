package meridian.server.http;

import org.jspecify.annotations.Nullable;

/// Refuses one party's writes by their heads while earlier ones wait too long, so that a refusal costs almost nothing.
/// Any thread may call it.
final class Door {
    /// What a request costs beside its body, as so many more bytes of that.
    private static final long HEAD_BYTES = 256;

    /// One write that was let in.
    record Pass(Backlog.Entry unread, Backlog.@Nullable Entry unanswered) {
        /// See [Backlog.Entry#waits].
        void waits(long bodyBytes, long now) {
            unread.waits(HEAD_BYTES + bodyBytes, now);
            if (unanswered != null) unanswered.waits(HEAD_BYTES + bodyBytes, now);
        }

        /// Its handler has returned.
        void taken(long now) {
            unread.served(now);
        }

        void answered(long now) {
            if (unanswered != null) unanswered.served(now);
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

    Door(long now) {
        unread = new Backlog(now);
        unanswered = new Backlog(now);
    }

    boolean refusesWrites(long now) {
        return unanswered.refuses(now);
    }

    /// @throws HttpError if the write would wait too long
    Pass enter(Work write, long announcedBytes, long now) {
        boolean joinsTheUnanswered = write == Work.WRITE || write == Work.WRITE_IN_TURN;
        if ((joinsTheUnanswered && refusesWrites(now)) || unread.refuses(now))
            throw Exchange.overloaded("earlier writes are more than can be served soon");
        long bytes = HEAD_BYTES + announcedBytes;
        return new Pass(unread.enter(bytes), write == Work.WRITE ? unanswered.enter(bytes) : null);
    }
}
