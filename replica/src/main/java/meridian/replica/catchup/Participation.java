package meridian.replica.catchup;

import static java.lang.System.Logger.Level.INFO;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.port.Loop;

/// Shows the [Stance] how far the ledger has come, and tells the rest of the node what it decides. On the catch-up
/// loop.
final class Participation {
    private static final System.Logger LOG = System.getLogger(Participation.class.getName());
    private static final Duration LOOK_INTERVAL = Duration.ofNanos(Stance.TRAILING_NANOS / 3);

    /// When a member's last heartbeat came, and how long after the one before.
    private record Pulse(long nanos, long gapNanos) {}

    private final Context context;
    private final Loop loop;
    private final BlockFetcher fetcher;
    private final Catchup.Voting voting;
    private final Stance stance;

    /// The certified height in each member's last heartbeat. A member's own certificates wait in its own queues.
    private final Map<Peer.Node, Long> claims = new ConcurrentHashMap<>();

    private final Map<Peer.Node, Pulse> pulses = new ConcurrentHashMap<>();
    private final AtomicBoolean isLookPlanned = new AtomicBoolean();
    private volatile boolean isAside;
    private volatile boolean listens = true;

    Participation(Context context, Loop loop, BlockFetcher fetcher, Catchup.Voting voting) {
        this.context = context;
        this.loop = loop;
        this.fetcher = fetcher;
        this.voting = voting;
        this.stance = new Stance(context::isMember, loop.nanoTime());
    }

    /// Any thread.
    boolean isAside() {
        return isAside;
    }

    /// Any thread.
    boolean listens() {
        return listens;
    }

    /// Whether it is a member that has missed a few heartbeats.
    boolean hasFallenSilent(Peer.Node peer) {
        Pulse last = pulses.get(peer);
        return last != null && loop.nanoTime() - last.nanos() > Math.max(Stance.TRAILING_NANOS, 3 * last.gapNanos());
    }

    boolean hasSlack() {
        return stance.hasSlack(loop.nanoTime());
    }

    /// Any thread. A heartbeat of no epoch only times a standby.
    void heard(Peer.Node peer, Heartbeat heartbeat) {
        if (heartbeat.epoch() == 0) return;
        int seat = context.follower().epochs().current().seatOf(peer.name());
        fetcher.spare(peer, seat != Committee.NO_SEAT && (heartbeat.skips() & (1L << seat)) != 0);
        if (seat == Committee.NO_SEAT) return;
        long certifiedHeight = heartbeat.certifiedHeight();
        claims.put(peer, certifiedHeight);
        long nowNanos = loop.nanoTime();
        pulses.compute(peer, (_, last) -> new Pulse(nowNanos, last == null ? 0 : nowNanos - last.nanos()));
        if (certifiedHeight - context.status().executedHeight() > Stance.FEW_BLOCKS && voting.isStrained()) lookSoon();
    }

    /// Call now and then. A member that may have to change its stance looks more often by itself.
    void look() {
        Target target = fetcher.target();
        var status = context.status();
        long certifiedHeight = Math.max(Math.max(target.height(), claimedHeight()), status.certifiedHeight());
        // Blocks come from one source at a bounded rate, so at a peak they would feed it more slowly than ordering
        // does.
        boolean gainsByStandingAside = voting.isStrained() && !status.isAtPeak();
        long ownHeight = context.isMember()
                ? stance.ownHeight(status.executedHeight(), voting.decidedHeight(), loop.nanoTime())
                : status.executedHeight();
        stance.look(ownHeight, certifiedHeight, target.isFarAheadOf(status), gainsByStandingAside, loop.nanoTime());
        context.follower().deferSnapshots(!hasSlack());
        listens = stance.listens();
        if (stance.isAside() != isAside) announce(stance.isAside());
        boolean follows = stance.follows(loop.nanoTime());
        fetcher.follow(follows);
        if (follows && context.isMember()) lookSoon();
    }

    private void lookSoon() {
        if (!isLookPlanned.compareAndSet(false, true)) return;
        loop.after(listens ? LOOK_INTERVAL : LOOK_INTERVAL.dividedBy(3), () -> {
            isLookPlanned.set(false);
            look();
        });
    }

    private void announce(boolean aside) {
        if (context.isMember()) LOG.log(INFO, aside ? "stands aside to catch up" : "takes part in ordering again");
        isAside = aside;
        voting.standAside(aside);
    }

    /// What f+1 members claim, of whom one is honest.
    private long claimedHeight() {
        claims.keySet().removeIf(peer -> !context.isInOffice(peer));
        pulses.keySet().retainAll(claims.keySet());
        long[] heights = claims.values().stream().mapToLong(h -> h).sorted().toArray();
        return heights.length > context.faults() ? heights[heights.length - 1 - context.faults()] : 0;
    }
}
