package meridian.client.core.trust;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import meridian.client.core.port.Environment;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Chooses whom to ask. A gateway stays with a node for as long as it answers, and each gateway starts at a random one.
/// Reads go to the [Quickest] standby once that is known.
public final class Nodes {
    /// A node that let a question time out is passed over for this long.
    private static final long AVOID_NANOS = 2_000_000_000L;

    /// A member that is not connected this long after the last one that was is taken to be down.
    private static final long CONNECTING_NANOS = 300_000_000;

    /// A member sends a writer a certificate, or answers its poll, twice a second.
    private static final long IN_TOUCH_NANOS = 1_200_000_000;

    private static final int TAIL_ATTEMPTS = 4;

    /// What one gateway may ask of members that a standby could prove a trip later. Members are busy with payments.
    private static final int PROOFS_AHEAD_PER_SECOND = 1000;

    public enum Route {
        /// A standby, since members are busy with payments and watchers hear of a block last. Every third attempt goes
        /// to a member in case all followers lag, and the one before it to any follower.
        FOLLOWERS,
        /// Watchers keep only a recent tail, so standbys and members take turns. Each question goes to the next
        /// one, so that a node that trickles history holds up only its share.
        ARCHIVES,
        /// The last seconds of history, when callers wait for them. Members are connected already, and after an outage
        /// they are back first. They may all have pruned a quiet bank's tail, so after a few attempts the
        /// archives are asked too. Members take turns, as archives do.
        TAIL,
        /// The quickest member first, which has a certificate one trip before any standby, and then as [#FOLLOWERS].
        AHEAD,
        /// Each standby and member in turn, to time it.
        SURVEY,
        /// They hear of a block first.
        MEMBERS
    }

    private final class Pool {
        private List<Peer.Node> peers = List.of();
        private int cursor;

        Pool(int start) {
            cursor = start;
        }

        Peer.@Nullable Node reachable() {
            for (int tried = 0; tried < peers.size(); tried++, cursor++) {
                if (isReachable(current())) return current();
            }
            return null;
        }

        Peer.Node current() {
            return peers.get(Math.floorMod(cursor, peers.size()));
        }

        void leave(Peer.Node peer) {
            if (!peers.isEmpty() && current().equals(peer)) cursor++;
        }
    }

    private final Loop loop;
    private final Map<Peer.Node, Long> slowNanos = new HashMap<>();
    private final SequencedSet<Peer.Node> gone = new LinkedHashSet<>();
    private final Set<Peer.Node> everConnected = new HashSet<>();
    private final Set<Peer.Node> forewarned = new HashSet<>();
    private final Map<Peer.Node, Long> heardNanos = new HashMap<>();
    private final Pool followers;
    private final Pool standbys;
    private final Pool members;
    private final Pool surveyed;
    private final Quickest quickest = new Quickest();
    private final Quickest quickestMember = new Quickest();
    private final TokenBucket proofsAhead;
    private long lastArrivalNanos;
    private Peer.@Nullable Node trickler;
    private long trickledNanos;

    public Nodes(Environment environment, Committee committee) {
        loop = environment.loop();
        lastArrivalNanos = loop.nanoTime();
        followers = new Pool(environment.random().nextInt());
        standbys = new Pool(environment.random().nextInt());
        proofsAhead = new TokenBucket(PROOFS_AHEAD_PER_SECOND, Duration.ofMillis(250), loop.nanoTime());
        surveyed = new Pool(standbys.cursor);
        members = new Pool(environment.random().nextInt());
        update(environment.roster(), committee);
    }

    /// The committee may be newer than the roster.
    public void update(Roster roster, Committee committee) {
        members.peers = peersOf(committee);
        var unseated = new ArrayList<Node>(roster.nodes());
        unseated.removeIf(node -> node.convicted() || committee.seatOf(node.name()) != Committee.NO_SEAT);
        followers.peers = unseated.stream().map(Node::peer).toList();
        standbys.peers = unseated.stream()
                .filter(node -> !node.isWatcher())
                .map(Node::peer)
                .toList();
        surveyed.peers =
                Stream.concat(standbys.peers.stream(), members.peers.stream()).toList();
        quickest.keepOnly(standbys.peers);
        quickestMember.keepOnly(members.peers);
    }

    static List<Peer.Node> peersOf(Committee committee) {
        return committee.members().stream()
                .map(member -> new Peer.Node(member.name()))
                .toList();
    }

    public List<Peer.Node> members() {
        return members.peers;
    }

    int surveyedCount() {
        return surveyed.peers.size();
    }

    /// For a read of that many proofs.
    ///
    /// @param isAhead it waits for a height whose COMMIT certificate has not been seen yet
    Route forRead(boolean isAhead, int proofs) {
        return isAhead && proofsAhead.tryTake(proofs, loop.nanoTime()) ? Route.AHEAD : Route.FOLLOWERS;
    }

    /// Attempts count from 0.
    Peer.Node pick(Route route, int attempt) {
        if (route == Route.TAIL && attempt >= TAIL_ATTEMPTS) return pick(Route.ARCHIVES, attempt);
        Peer.Node chosen = switch (route) {
            case FOLLOWERS -> follower(attempt);
            case ARCHIVES -> attempt % 2 == 0 ? standbys.reachable() : null;
            case AHEAD ->
                attempt == 0 && isReachable(quickestMember.chosen())
                        ? quickestMember.chosen()
                        : follower(Math.max(0, attempt - 1));
            case SURVEY -> surveyed.reachable();
            case TAIL, MEMBERS -> null;
        };
        if (chosen == null) chosen = members.reachable();
        if (chosen == null) chosen = members.current();
        if (route == Route.ARCHIVES || route == Route.TAIL) leave(chosen);
        if (route == Route.SURVEY) surveyed.leave(chosen);
        return chosen;
    }

    private Peer.@Nullable Node follower(int attempt) {
        int turn = attempt % 3;
        // Without a quorum a member's state may be above every certificate, and then only a standby can answer.
        if (turn == 0 && attempt > 0 && standbys.reachable() == null) standbys.peers.forEach(slowNanos::remove);
        if (turn == 0 && isReachable(quickest.chosen())) return quickest.chosen();
        Peer.Node standby = turn == 0 ? standbys.reachable() : null;
        return standby != null || turn == 2 ? standby : followers.reachable();
    }

    private boolean isReachable(Peer.@Nullable Node peer) {
        if (peer == null) return false;
        Long slow = slowNanos.get(peer);
        return (slow == null || loop.nanoTime() - slow >= AVOID_NANOS) && !gone.contains(peer);
    }

    void surveyed(Peer.Node peer, long tookNanos) {
        if (standbys.peers.contains(peer)) quickest.answered(peer, tookNanos);
        if (members.peers.contains(peer)) quickestMember.answered(peer, tookNanos);
    }

    /// The node was unable or wrong.
    void failed(Peer.Node peer) {
        quickest.failed(peer);
        quickestMember.failed(peer);
        leave(peer);
    }

    private void leave(Peer.Node peer) {
        followers.leave(peer);
        standbys.leave(peer);
        members.leave(peer);
    }

    /// The node's page of the feed stopped short of the end. It may be trickling, so the next page is another's.
    void cutFeedShort(Peer.Node peer) {
        trickler = peer;
        trickledNanos = loop.nanoTime();
    }

    /// Whom to ask for a page of the feed, in place of the node that was picked.
    Peer.Node forFeed(Peer.Node picked, int attempt) {
        if (!picked.equals(trickler) || loop.nanoTime() - trickledNanos > AVOID_NANOS) return picked;
        failed(picked);
        Peer.Node next = pick(Route.FOLLOWERS, attempt);
        return next.equals(picked) ? pick(Route.MEMBERS, attempt) : next;
    }

    public void timedOut(Peer.Node peer) {
        slowNanos.put(peer, loop.nanoTime());
    }

    void forgiveSlowness() {
        slowNanos.clear();
    }

    /// Whether some member has never been connected, and may be about to be. Each node prolongs this once at most.
    public boolean areMembersConnecting() {
        return loop.nanoTime() - lastArrivalNanos < CONNECTING_NANOS && !everConnected.containsAll(members.peers);
    }

    public void connected(Peer.Node peer) {
        boolean isFirst = everConnected.isEmpty();
        if (everConnected.add(peer) && (isFirst || members.peers.contains(peer))) lastArrivalNanos = loop.nanoTime();
        gone.remove(peer);
        slowNanos.remove(peer);
    }

    /// A message outranks any earlier notice of a lost connection, which may have been about the node's former process.
    public void heard(Peer.Node peer) {
        gone.remove(peer);
        heardNanos.put(peer, loop.nanoTime());
    }

    /// Each standby once, while the ledger runs without a member and so may soon seat one.
    Peer.@Nullable Node likelyNewcomer() {
        if (gone.isEmpty()
                || Collections.disjoint(gone, members.peers)
                || membersInTouch() < Committee.quorumOf(members.peers.size())) return null;
        for (Peer.Node standby : standbys.peers) {
            if (forewarned.add(standby)) return standby;
        }
        return null;
    }

    public int membersInTouch() {
        return heardWithin(IN_TOUCH_NANOS);
    }

    public boolean areHeardWithin(long nanos) {
        return 3 * heardWithin(nanos) > members.peers.size();
    }

    private int heardWithin(long nanos) {
        long now = loop.nanoTime();
        int heard = 0;
        for (Peer.Node member : members.peers) {
            Long last = heardNanos.get(member);
            if (last != null && now - last < nanos) heard++;
        }
        return heard;
    }

    public void disconnected(Peer.Node peer) {
        gone.add(peer);
    }

    /// Each node that was reported gone, in turn. The network stops dialling a node to which nothing is sent.
    public Peer.@Nullable Node nextGone() {
        if (gone.isEmpty()) return null;
        gone.addLast(gone.getFirst());
        return gone.getLast();
    }
}
