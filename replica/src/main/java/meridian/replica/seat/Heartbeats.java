package meridian.replica.seat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ClockReading;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.Doubt;
import meridian.replica.consensus.BlockTree;
import meridian.replica.consensus.Consensus;
import meridian.replica.liveness.Steadiness;
import meridian.replica.liveness.Turns;
import meridian.replica.liveness.Understudies;
import meridian.replica.signing.SigningGuard;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.jspecify.annotations.Nullable;

/// This node's heartbeats, and what it makes of the others': who is there, and who should get no turn.
final class Heartbeats {
    private final Seat seat;
    private final NodeState node;
    private final Consensus consensus;
    private final BlockTree tree;
    private final SigningGuard guard;
    private final Rejoining rejoining;
    private final Turns turns;
    private final Steadiness steadiness;
    private final long seatedNanos;
    private Doubt doubt = Doubt.NONE;
    private long doubtView;
    private @Nullable Long trailedNanos;
    private @Nullable Long asideNanos;
    private @Nullable Long fetchedNanos;

    Heartbeats(
            Seat seat, NodeState node, Consensus consensus, BlockTree tree, SigningGuard guard, Rejoining rejoining) {
        this.seat = seat;
        this.node = node;
        this.consensus = consensus;
        this.tree = tree;
        this.guard = guard;
        this.rejoining = rejoining;
        seatedNanos = seat.now();
        turns = new Turns(node.timing(), seat.committee());
        steadiness = new Steadiness(
                node.timing(), seat.committee().size(), seat.committee().quorum());
    }

    /// Repeats, at a fixed rate, whatever a member needs to reach this view or to end it.
    void resend() {
        send();
        ConsensusMessage proof = consensus.proofOfView();
        latest().forEach((member, heartbeat) -> {
            if (proof != null && heartbeat.view() < consensus.view()) seat.send(member, proof);
        });
        consensus.resend();
    }

    /// A doubt that is raised or withdrawn does not wait for the next heartbeat.
    void say(Doubt own) {
        boolean wasDoubting = doubt != Doubt.NONE && doubtView == consensus.view();
        doubt = own;
        doubtView = consensus.view();
        if (wasDoubting != (own != Doubt.NONE)) send();
    }

    private void send() {
        long nowNanos = seat.now();
        if (tree.isAside()) asideNanos = nowNanos;
        steadiness.beat(seat.index(), nowNanos);
        long skips =
                Understudies.of(seat.committee(), tree.root().roster(), consensus.view(), seat.index(), this::isGone);
        long unheard = isHeldUpByFetching(nowNanos) ? Heartbeat.FETCHES : 0;
        for (int member = 0; member < seat.committee().size(); member++) {
            if (shouldBeSkipped(member, nowNanos)) skips |= 1L << member;
            if (member != seat.index() && isGone(member)) unheard |= 1L << member;
        }
        turns.heard(seat.index(), skips, nowNanos);
        ClockReading reading = consensus.readClock();
        // Where all ask to be skipped, the turn goes to any that can lead.
        int windowBytes = canLead() && hearsAQuorum() ? node.pace().windowBytes() : 0;
        // The sync under way shows at once that a disk has become slow, which the average takes many views to learn.
        long syncNanos = Math.max(guard.syncs().usualNanos(), guard.syncs().runningNanos(nowNanos));
        // A vote waits in this node's queues as it does for its disk, and no other leader would get it sooner.
        syncNanos += node.load().queuedNanos() / 2;
        for (int member = 0; member < seat.committee().size(); member++) {
            if (member == seat.index()) continue;
            seat.send(
                    member,
                    new Heartbeat(
                            seat.epoch(),
                            consensus.view(),
                            doubt,
                            skips,
                            unheard,
                            windowBytes,
                            tree.certifiedHeight(),
                            nowNanos,
                            node.health().echoNanos(seat.peer(member), nowNanos),
                            seat.wallMillis(),
                            syncNanos,
                            reading));
        }
    }

    private boolean shouldBeSkipped(int member, long nowNanos) {
        if (member == seat.index()) {
            boolean trails = trailedNanos != null
                    && nowNanos - trailedNanos < node.timing().nanos(Span.DOUBT);
            // One that has just returned may soon stand aside again, and would take the turn with it.
            boolean isJustBack =
                    asideNanos != null && nowNanos - asideNanos < node.timing().nanos(Span.TURN);
            return !canLead()
                    || node.leaving().hasBegun()
                    || isJustBack
                    || trails
                    || steadiness.stumbles(member, other -> !isGone(other))
                    || !hearsAQuorum()
                    || guard.syncs().runningNanos(nowNanos) > Timing.HUNG_SYNC_NANOS
                    || node.load().lagNanos(nowNanos) > node.timing().nanos(Span.SILENCE);
        }
        Heartbeat last = node.health().heartbeat(seat.peer(member), nowNanos);
        return last == null
                || last.epoch() != seat.epoch()
                || (last.skips() >> member & 1) != 0
                || isGone(member)
                || node.health().roundTripNanos(seat.peer(member))
                        > node.timeouts().promptNanos(nowNanos)
                || node.health().isDemoted(seat.peer(member), nowNanos)
                || node.cheats().contains(seat.committee().member(member).votingKey());
    }

    /// One that hears too few is behind without knowing it, and its heartbeats may still reach the others.
    private boolean hearsAQuorum() {
        return IntStream.range(0, seat.committee().size())
                        .filter(member -> member == seat.index() || !isGone(member))
                        .count()
                >= seat.committee().quorum();
    }

    /// A block became final before it was whole here, so a turn of this node's would begin with a wait.
    void trails() {
        trailedNanos = seat.now();
    }

    /// This node has had to ask for a block's batches. That is its own doing if it has only just taken its seat, or if
    /// it is strained, and they may be waiting in its queues.
    void fetches() {
        long nowNanos = seat.now();
        if (nowNanos - seatedNanos >= node.timing().nanos(Span.MAX_TIMEOUT)
                && !node.load().isStrained(nowNanos)) fetchedNanos = nowNanos;
    }

    /// Any bank can bring that about, so the others are not to count the lag. One that has fallen far behind fetches no
    /// batches until it has caught up. One that executes late would lag in any case.
    private boolean isHeldUpByFetching(long nowNanos) {
        if (!node.load().executesPromptly()) fetchedNanos = null;
        return fetchedNanos != null
                && nowNanos - fetchedNanos < node.timing().nanos(tree.isFarBehind() ? Span.MEMORY : Span.DOUBT);
    }

    void heard(int member, Heartbeat heartbeat, long arrivedNanos) {
        turns.heard(member, heartbeat.skips(), arrivedNanos);
        steadiness.beat(member, heartbeat.sentNanos());
        List<Peer.Node> unheard = IntStream.range(0, seat.committee().size())
                .filter(other -> (heartbeat.unheard() >> other & 1) != 0)
                .mapToObj(seat::peer)
                .toList();
        node.health().doesNotHear(seat.peer(member), unheard, arrivedNanos);
    }

    void executed(BlockHeader block) {
        if (block.version() > 1) turns.led(block.descent().proposer());
    }

    /// Who proposes after the block that this node is about to. It gives way early if a quorum would rather have
    /// another, and at once if it is leaving or urged.
    int nextProposer(boolean isUrged) {
        int self = seat.index();
        long nowNanos = seat.now();
        boolean usedUp = isUrged || node.turns().isUsedUp(seat.peer(self));
        if (node.leaving().hasBegun()) {
            int heir = turns.successor(self, consensus.view(), this::couldLead, nowNanos);
            if (couldLead(heir)) return heir;
        }
        if (!usedUp && !(node.turns().isUnderWay(seat.peer(self)) && turns.isSkipped(self, nowNanos))) return self;
        int successor = turns.successor(self, consensus.view(), this::couldLead, nowNanos);
        return usedUp || !turns.isSkipped(successor, nowNanos) ? successor : self;
    }

    /// Whether a member that is leaving may go. Without a quorum there is nobody to keep waiting.
    boolean mayLeave(boolean hasTurn) {
        long nowNanos = seat.now();
        boolean isFree = !hasTurn && !leavesTooFewVoters() && turns.isSkipped(seat.index(), nowNanos);
        return !hearsAQuorum() || node.leaving().isOver(isFree, node.timeouts().roundTripNanos(), nowNanos);
    }

    /// Whether this node has a reason of its own to want another view, though the leader has done no wrong. It never
    /// passes on another member's wish, so the [Doubts] that end a view are those of f+1 distinct members.
    boolean wantsAnotherView(long enteredNanos) {
        return (rejoining.hasLostTheChain() && !tree.isFarBehind())
                || leavesTooFewVoters()
                || (seat.now() - enteredNanos > node.timing().nanos(Span.VIEW) && !doAllTakePart(enteredNanos));
    }

    /// A view outlasts its term only while this holds. A member that has restarted in it votes, but takes no turn.
    private boolean doAllTakePart(long enteredNanos) {
        return canLead()
                && unableToLead()
                        .noneMatch(peer -> !votes(peer) || node.health().hasReconnectedSince(peer, enteredNanos));
    }

    /// Whether this node is leaving, and the rest could form a quorum only in another view. That view is quicker to
    /// open while this node is there.
    private boolean leavesTooFewVoters() {
        return node.leaving().mayEndAView()
                && unableToLead().filter(peer -> !votes(peer)).count()
                        >= Math.max(1, seat.committee().faults());
    }

    /// The others that say so. It counts only beside what this node sees for itself.
    private Stream<Peer.Node> unableToLead() {
        return latest().entrySet().stream()
                .filter(last -> last.getValue().view() == consensus.view()
                        && last.getValue().windowBytes() == 0)
                .map(last -> seat.peer(last.getKey()));
    }

    private boolean votes(Peer.Node peer) {
        return node.health().hasVotedSince(peer, seat.now() - node.timing().nanos(Span.TURN));
    }

    private boolean couldLead(int member) {
        Heartbeat last = node.health().heartbeat(seat.peer(member), seat.now());
        return last != null && last.windowBytes() > 0 && !isGone(member);
    }

    boolean acceptsSuccessor(int leader, int successor) {
        return turns.accepts(leader, successor, consensus.view(), seat.now());
    }

    /// The last leader may lie, so its word cannot narrow the window below what the distances need.
    void inheritWindow(int lastLeader) {
        Heartbeat last = node.health().heartbeat(seat.peer(lastLeader), seat.now());
        if (last != null && last.windowBytes() > 0)
            node.pace().inherit(Math.max(last.windowBytes(), node.load().carriedBytes()));
    }

    /// Not if its key's chain has fallen below what is executed, since it cannot back a block that hands it the
    /// turn.
    boolean canLead() {
        return guard.mayLead() && !tree.isFarBehind() && !rejoining.hasLostTheChain();
    }

    /// One that has sent no heartbeat yet is still loading its state, and not merely cold.
    boolean isGone(int member) {
        long nowNanos = seat.now();
        boolean beats = node.health().echoNanos(seat.peer(member), nowNanos) != 0;
        long timeoutNanos =
                node.timeouts().answerNanos(nowNanos) - (beats ? 0 : node.load().coldNanos(nowNanos));
        return node.health().isGone(seat.peer(member), timeoutNanos, nowNanos);
    }

    /// The other members' recent heartbeats of this epoch, by seat.
    Map<Integer, Heartbeat> latest() {
        var latest = new TreeMap<Integer, Heartbeat>();
        for (int member = 0; member < seat.committee().size(); member++) {
            Heartbeat last = member == seat.index() ? null : node.health().heartbeat(seat.peer(member), seat.now());
            if (last != null && last.epoch() == seat.epoch()) latest.put(member, last);
        }
        return latest;
    }
}
