package meridian.replica.catchup;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.FollowMessage.Blocks;
import meridian.protocol.message.FollowMessage.NoBlocks;
import meridian.protocol.message.FollowMessage.WantBlocks;
import meridian.protocol.port.Loop;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.replica.follower.FollowerStatus;
import meridian.replica.follower.ProvenRun;
import org.jspecify.annotations.Nullable;

/// Pulls the chain's next blocks from one source at a time, and changes source when that one leaves it behind a known
/// certificate. A member pulls only while its own ordering is not keeping it current. On the catch-up loop.
final class BlockFetcher {
    /// How many messages may be waiting for execution and the disk, which bounds memory.
    private static final int MAX_RUNS_IN_FLIGHT = 3;
    /// A member often sees a certificate a moment before it has finalized the block itself.
    private static final Duration MEMBER_GRACE = Duration.ofMillis(100);
    /// A source that replays ledger time at least this much faster than it passes is worth keeping.
    private static final int BRISK_SPEED = 3;
    /// A watcher's source is often a watcher that is catching up itself, and checks every signature on the way.
    private static final double WATCHER_BRISK_SPEED = 1.1;
    /// A pace is hard to judge from a few large messages, and each change of source wastes one.
    private static final int LAGGING_WATCHER_PATIENCES = 6;
    /// After this long, the core and standby nodes that have not answered a probe are taken to be down.
    private static final int CANVASS_PATIENCES = 6;

    /// A height that was known to be certified at some time, and this node's height and ledger time then.
    private record Due(long height, long sinceNanos, long ownHeight, long ownTimeMillis) {}

    private final Context context;
    private final Loop loop;
    private final Sources sources;
    private final RunVerifier verifier;
    private final Timeouts timeouts;
    /// The first height of the last request that each peer has yet to answer.
    private final Map<Peer.Node, Long> asked = new HashMap<>();

    private final Set<Peer.Node> lackingNext = new HashSet<>();
    private final Set<Peer.Node> struggling = ConcurrentHashMap.newKeySet();
    private volatile Target target = Target.NONE;
    private volatile Peer.@Nullable Node source;
    private volatile boolean nextBlockIsGone;
    private volatile boolean yieldsToTransfer;
    private @Nullable Due due;
    private Peer.@Nullable Node lostNeighbour;
    private Target earlier = Target.NONE;
    private long earlierNanos;
    private long firstLackNanos;
    private long fetchedHeight;
    private long askedNanos;
    private long progressNanos;
    private long seenHeight;
    private int runsInFlight;
    private boolean graceScheduled;
    private boolean sourceHasMore;
    private boolean follows;

    BlockFetcher(Context context, Loop loop, Sources sources) {
        this.context = context;
        this.loop = loop;
        this.sources = sources;
        this.verifier = new RunVerifier(context);
        this.timeouts = new Timeouts(context);
        this.progressNanos = loop.nanoTime();
        this.earlierNanos = progressNanos;
    }

    /// Any thread.
    Target target() {
        return target;
    }

    /// Any thread.
    Peer.@Nullable Node source() {
        return source;
    }

    /// Whether the peers no longer hold the block that this node needs next. Any thread.
    boolean nextBlockIsGone() {
        return nextBlockIsGone;
    }

    /// Whether nothing was certified here for longer than an idle ledger explains.
    boolean isStalled() {
        return quietNanos() > context.patienceNanos();
    }

    /// Whether blocks are arriving. If so, this node is behind only because it or its source is slow.
    boolean isFed() {
        return source != null && (runsInFlight > 0 || !isStalled());
    }

    List<Peer.Node> candidates() {
        var last = Set.copyOf(struggling);
        return context.sources(target.isFarAheadOf(context.status())).stream()
                .sorted(Comparator.comparing(
                        peer -> (last.contains(peer) || mayBeDark(peer)) && context.isInOffice(peer)))
                .toList();
    }

    /// A node that prefers its own site would otherwise wait for each of that site's members in turn.
    private boolean mayBeDark(Peer.Node peer) {
        return lostNeighbour != null
                && sources.shunned().contains(lostNeighbour)
                && context.tree().shareASite(lostNeighbour, peer);
    }

    /// A member that asks for no turn would pass its stalls on, so it is drawn on last. Any thread.
    void spare(Peer.Node member, boolean isStruggling) {
        if (isStruggling) struggling.add(member);
        else struggling.remove(member);
    }

    /// Stops pulling while a state is on its way that will make the blocks pointless. Any thread.
    void yieldToTransfer(boolean yields) {
        yieldsToTransfer = yields;
    }

    /// While this holds, a member takes every certified block as a standby does: see [Stance#follows].
    void follow(boolean always) {
        if (follows == always) return;
        follows = always;
        pull();
    }

    /// Takes a commit whose certificate has been verified.
    void aimAt(Commit certified) {
        target = target.raisedTo(certified);
        if (!ordersBlocks() || graceScheduled) return;
        graceScheduled = true;
        quietNanos();
        loop.after(MEMBER_GRACE, () -> {
            graceScheduled = false;
            pull();
        });
    }

    /// The state was loaded anew, so whatever was handed over before is void.
    void onRestored() {
        fetchedHeight = 0;
        due = null;
        forgetDeclines();
        asked.clear();
        pull();
    }

    void onOffer(Peer.Node from, long height) {
        Peer.Node current = source;
        boolean isOverdue = runsInFlight == 0 && isStalled() && loop.nanoTime() - askedNanos > timeouts.patienceNanos();
        boolean unanswered = current != null && asked.containsKey(current) && isOverdue;
        if (current != null && unanswered && height > reachedHeight() && !from.equals(current)) timeOut(current);
        if (isWanted()) choose();
        pull();
    }

    void onBlocks(Peer.Node from, Blocks message) {
        // If the answer to an earlier request counted, one repeated request would have all later blocks sent twice.
        if (!asked.remove(from, message.first()) || !context.status().isFollowing()) return;
        long last = message.last();
        long next = reachedHeight() + 1;
        if (message.first() <= next && last >= next) accept(from, withoutBlocksBelow(next, message), last);
        pull();
    }

    void onDeclined(Peer.Node from, NoBlocks message) {
        if (message.first() != reachedHeight() + 1 || asked.remove(from) == null) return;
        if (!message.busy() && context.mayHoldSeat(from)) countLack(from);
        giveUpOn(from);
        pull();
    }

    /// A state transfer skips the next block once f+1 core or standby nodes lack it, or all that can be reached, so
    /// that no liars can force one. Any number of watchers may lie, and honest ones keep only a tail.
    private void countLack(Peer.Node peer) {
        if (lackingNext.isEmpty()) firstLackNanos = loop.nanoTime();
        lackingNext.add(peer);
        boolean isCanvassed = loop.nanoTime() - firstLackNanos > CANVASS_PATIENCES * context.patienceNanos();
        nextBlockIsGone = lackingNext.size() > context.faults()
                || (isCanvassed && lackingNext.size() >= sources.answering(context::mayHoldSeat));
    }

    void onDisconnected(Peer.Node peer) {
        if (!peer.equals(source)) return;
        giveUpOn(peer);
        pull();
    }

    void tick() {
        if (loop.nanoTime() - earlierNanos >= Target.FAR.toNanos()) {
            target = target.after(earlier);
            earlier = target;
            earlierNanos = loop.nanoTime();
        }
        if (!target.isFarAheadOf(context.status()) && !isStalled()) timeouts.reset();
        judgeSource();
        Peer.Node current = source;
        boolean mayBeLost = loop.nanoTime() - askedNanos > 2 * timeouts.patienceNanos();
        if (current != null && mayBeLost) asked.remove(current);
        if (ordersBlocks() && !isWanted()) source = null;
        pull();
    }

    /// After a change of source, its first answer may overlap the old one's last.
    private static Blocks withoutBlocksBelow(long height, Blocks message) {
        var rest = message.records()
                .subList((int) (height - message.first()), message.records().size());
        return new Blocks(height, message.follows(), message.partial(), message.handovers(), rest, message.anchor());
    }

    private void accept(Peer.Node from, Blocks message, long last) {
        long before = fetchedHeight;
        fetchedHeight = last;
        runsInFlight++;
        sourceHasMore = message.partial();
        // Asking first lets the next blocks travel while these are checked.
        if (message.partial()) pull();
        try {
            // The sender's word alone must not keep this node from hashing its state, and so from serving reads.
            boolean farBehind =
                    message.partial() && target.isFarAheadOf(message.anchor().commit());
            ProvenRun run = verifier.toExecute(message, farBehind);
            // Blocks without any certificate are true, but this node could not prove them to anyone.
            if (!farBehind && run.blocks().stream().allMatch(block -> block.certificate() == null)) giveUpOn(from);
            target = target.raisedTo(run.anchor().certificate().statement());
            forgetDeclines();
            context.follower().apply(run, () -> loop.post(this::onRunStored));
            if (run.anchor().certificate().statement().height() > last)
                context.follower().certified(run.anchor().certificate());
        } catch (MalformedException e) {
            fetchedHeight = before;
            runsInFlight--;
            sources.shunned().forLie(from, e);
            giveUpOn(from);
        }
    }

    private void onRunStored() {
        if (--runsInFlight == 0)
            fetchedHeight = Math.min(fetchedHeight, context.status().certifiedHeight());
        pull();
    }

    private void pull() {
        if (!isWanted() || runsInFlight >= MAX_RUNS_IN_FLIGHT) return;
        if (source == null) choose();
        Peer.Node current = source;
        if (current == null) {
            sources.probeSome(candidates(), Catchup.WIDE_PROBES);
        } else if (asked.putIfAbsent(current, reachedHeight() + 1) == null) {
            askedNanos = loop.nanoTime();
            context.send(current, WantBlocks.following(context.epoch(), reachedHeight() + 1));
        }
    }

    private boolean isWanted() {
        FollowerStatus status = context.status();
        if (!status.isFollowing() || yieldsToTransfer) return false;
        if (!ordersBlocks()) return true;
        // A member signs only what its own ordering has decided, so at the tip that gets its turn again.
        boolean orderingLags = sourceHasMore || quietNanos() >= MEMBER_GRACE.toNanos();
        return target.height() > reachedHeight() && orderingLags;
    }

    private void choose() {
        if (isWatcher() && isFed() && target.isFarAheadOf(context.status())) return;
        long minHeight = target.isFarAheadOf(context.status()) ? (reachedHeight() + target.height() + 1) / 2 : 0;
        if (ordersBlocks()) minHeight = Math.max(minHeight, reachedHeight() + 1);
        Peer.Node chosen = sources.best(candidates(), source, minHeight);
        // When many watchers lag, the few nodes that are well ahead have no room for them, so they draw on each other.
        if (chosen == null && isWatcher()) chosen = sources.best(candidates(), source, reachedHeight() + 1);
        if (chosen == null || chosen.equals(source)) return;
        source = chosen;
        asked.remove(chosen);
        due = null;
    }

    /// A source fails by stalling, by trickling, or by lagging itself. All three leave a known height unreached.
    private void judgeSource() {
        FollowerStatus status = context.status();
        if (due != null && (due.height() <= reachedHeight() || runsInFlight > 1 || yieldsToTransfer)) due = null;
        Peer.Node current = source;
        if (due != null && current != null && loop.nanoTime() - due.sinceNanos() >= allowanceNanos()) {
            long gainedMillis = Target.millisFor(
                    status.certifiedHeight() - due.ownHeight(), status.certifiedTimeMillis() - due.ownTimeMillis());
            long gainedNanos =
                    Duration.ofMillis(Math.min(gainedMillis, 1 << 30)).toNanos();
            double speed = isWatcher() ? WATCHER_BRISK_SPEED : BRISK_SPEED;
            if (gainedNanos < speed * (loop.nanoTime() - due.sinceNanos())) timeOut(current);
            due = null;
        }
        if (due == null && target.height() > reachedHeight()) {
            due = new Due(target.height(), loop.nanoTime(), status.certifiedHeight(), status.certifiedTimeMillis());
        }
    }

    private long allowanceNanos() {
        if (!target.isFarAheadOf(context.status())) return timeouts.patienceNanos();
        long watcherNanos = isWatcher() && isFed() ? LAGGING_WATCHER_PATIENCES * context.patienceNanos() : 0;
        return Math.max(2 * timeouts.patienceNanos(), watcherNanos);
    }

    private boolean ordersBlocks() {
        return context.isMember() && !follows;
    }

    private boolean isWatcher() {
        return context.follower().audits();
    }

    private void timeOut(Peer.Node peer) {
        if (context.mayHoldSeat(peer)) timeouts.expired();
        giveUpOn(peer);
    }

    private void giveUpOn(Peer.Node peer) {
        sources.shunned().forLapse(peer);
        if (context.tree().shareASite(context.self(), peer)) lostNeighbour = peer;
        if (peer.equals(source)) source = null;
    }

    private void forgetDeclines() {
        lackingNext.clear();
        nextBlockIsGone = false;
    }

    private long reachedHeight() {
        return Math.max(fetchedHeight, context.status().certifiedHeight());
    }

    /// How long the certified height has been seen to stand still.
    private long quietNanos() {
        long height = context.status().certifiedHeight();
        if (height != seenHeight) {
            seenHeight = height;
            progressNanos = loop.nanoTime();
        }
        return loop.nanoTime() - progressNanos;
    }
}
