package meridian.replica.membership;

import java.util.ArrayDeque;
import java.util.List;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.replica.timing.Timing;

/// What has come from one member since the last look. Network threads fill it and the membership loop empties it a
/// few times a second, so that watching the members never wakes that loop.
final class Inbox {
    private static final int MAX_COMMITS = 512;

    record Mail(boolean heard, boolean blamesLeader, List<Signed<Commit>> commits) {}

    private final ArrayDeque<Signed<Commit>> commits = new ArrayDeque<>();
    private volatile boolean heard;
    private volatile boolean blamesLeader;
    private volatile long syncNanos;

    void heard() {
        if (!heard) heard = true;
    }

    void syncsTake(long nanos) {
        syncNanos = Math.clamp(nanos, 0, Timing.HUNG_SYNC_NANOS);
    }

    /// What the member last said of its disk.
    long syncNanos() {
        return syncNanos;
    }

    void blamesLeader() {
        blamesLeader = true;
    }

    synchronized void add(Signed<Commit> commit) {
        if (commits.size() == MAX_COMMITS) commits.removeFirst();
        commits.add(commit);
    }

    synchronized Mail take() {
        var mail = new Mail(heard, blamesLeader, List.copyOf(commits));
        heard = false;
        blamesLeader = false;
        commits.clear();
        return mail;
    }
}
