package meridian.replica.membership;

import java.util.ArrayDeque;
import java.util.List;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.replica.timing.Timing;

/// What has come from one member since the last look. Network threads fill it and the membership loop empties it a
/// few times a second, so that watching the members never wakes that loop.
final class Inbox {
    private static final int MAX_COMMITS = 512;
    private static final int MAX_BEATS = 64;

    record Beat(Heartbeat heartbeat, long arrivedNanos) {
        long syncNanos() {
            return Math.clamp(heartbeat.syncNanos(), 0, Timing.HUNG_SYNC_NANOS);
        }
    }

    /// @param isStarting whether it has asked what it signed before, as each new life does
    record Mail(
            boolean heard, boolean disconnected, boolean isStarting, List<Beat> beats, List<Signed<Commit>> commits) {}

    private final ArrayDeque<Signed<Commit>> commits = new ArrayDeque<>();
    private final ArrayDeque<Beat> beats = new ArrayDeque<>();
    private volatile boolean heard;
    private volatile boolean refuses;
    private boolean disconnected;
    private boolean isStarting;

    void heard() {
        if (!heard) heard = true;
    }

    synchronized void disconnected() {
        disconnected = true;
    }

    synchronized void starts() {
        isStarting = true;
    }

    void refuses(boolean isRefusing) {
        refuses = isRefusing;
    }

    /// Whether its port has refused a connection since the last one was open.
    boolean refuses() {
        return refuses;
    }

    synchronized void add(Beat beat) {
        if (beats.size() == MAX_BEATS) beats.removeFirst();
        beats.add(beat);
    }

    synchronized void add(Signed<Commit> commit) {
        if (commits.size() == MAX_COMMITS) commits.removeFirst();
        commits.add(commit);
    }

    synchronized Mail take() {
        var mail = new Mail(heard, disconnected, isStarting, List.copyOf(beats), List.copyOf(commits));
        heard = false;
        disconnected = false;
        isStarting = false;
        beats.clear();
        commits.clear();
        return mail;
    }
}
