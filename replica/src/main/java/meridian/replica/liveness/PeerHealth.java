package meridian.replica.liveness;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.jspecify.annotations.Nullable;

/// What this node has lately seen of the other members: whether they answer, and how quickly. It outlives epochs.
public final class PeerHealth {
    private static final int SAMPLES = 7;

    /// A vote waits for two syncs at most, and even an idle ledger has a block every second.
    private static final long VOTING_NANOS = 2 * Timing.HUNG_SYNC_NANOS + 1_000_000_000L;

    /// A member that falls silent does so for all at about the same time.
    private static final long SAME_SILENCE_NANOS = 500_000_000L;

    /// Another member, as this node sees it.
    ///
    /// @param certifiedHeight what it last claimed
    /// @param clockOffsetMillis how far its clock is ahead of this node's
    public record Report(
            String name,
            boolean connected,
            long silentNanos,
            long roundTripNanos,
            long certifiedHeight,
            long clockOffsetMillis) {}

    private static final class Contact {
        final Deque<Long> roundTrips = new ArrayDeque<>();
        final Map<Peer.Node, Long> unheardSinceNanos = new HashMap<>();
        long roundTripNanos;
        long syncNanos;
        long clockMillis;
        long clockOffsetMillis;
        long heardNanos;
        boolean disconnected;

        @Nullable
        Heartbeat heartbeat;

        long heartbeatNanos;

        @Nullable
        Long votedNanos;

        @Nullable
        Long reconnectedNanos;

        @Nullable
        Long demotedNanos;

        @Nullable
        Long failedNanos;
    }

    private final Timing timing;
    private final Map<Peer.Node, Contact> contacts = new HashMap<>();

    public PeerHealth(Timing timing) {
        this.timing = timing;
    }

    /// Starts the clock on those of these peers that are new, and forgets all others.
    public void watch(List<Peer.Node> peers, long nowNanos) {
        contacts.keySet().retainAll(peers);
        for (var peer : peers) {
            if (contacts.putIfAbsent(peer, new Contact()) == null) contact(peer).heardNanos = nowNanos;
        }
    }

    /// A message came at this moment, which is given by both of this node's clocks.
    public void heard(Peer.Node peer, ConsensusMessage message, long arrivedNanos, long arrivedMillis) {
        Contact contact = contacts.get(peer);
        if (contact == null) return;
        contact.heardNanos = arrivedNanos;
        if (contact.disconnected) contact.reconnectedNanos = arrivedNanos;
        contact.disconnected = false;
        if (message instanceof ConsensusMessage.Voted || message instanceof ConsensusMessage.Proposal)
            contact.votedNanos = arrivedNanos;
        if (!(message instanceof Heartbeat heartbeat)) return;
        contact.heartbeat = heartbeat;
        contact.heartbeatNanos = arrivedNanos;
        contact.syncNanos = Math.min(heartbeat.syncNanos(), Timing.HUNG_SYNC_NANOS);
        contact.clockMillis = heartbeat.wallMillis() + contact.roundTripNanos / 2 / 1_000_000;
        contact.clockOffsetMillis = Math.max(contact.clockMillis - arrivedMillis, Long.MIN_VALUE / 2);
        long roundTripNanos = arrivedNanos - heartbeat.echoNanos();
        if (heartbeat.echoNanos() == 0 || roundTripNanos < 0) return;
        contact.roundTrips.add(Math.min(roundTripNanos, timing.nanos(Span.MAX_TIMEOUT)));
        if (contact.roundTrips.size() > SAMPLES) contact.roundTrips.removeFirst();
        contact.roundTripNanos = contact.roundTrips.stream().sorted().toList().get(contact.roundTrips.size() / 2);
    }

    /// The members that this one says it does not hear.
    public void doesNotHear(Peer.Node peer, List<Peer.Node> unheard, long nowNanos) {
        Contact contact = contacts.get(peer);
        if (contact == null) return;
        contact.unheardSinceNanos.keySet().retainAll(unheard);
        for (Peer.Node other : unheard) contact.unheardSinceNanos.putIfAbsent(other, nowNanos);
    }

    public void disconnected(Peer.Node peer) {
        if (contacts.containsKey(peer)) contact(peer).disconnected = true;
    }

    /// Whether it has come back on a new connection since then, as after a restart.
    public boolean hasReconnectedSince(Peer.Node peer, long sinceNanos) {
        Long reconnectedNanos = contact(peer).reconnectedNanos;
        return reconnectedNanos != null && reconnectedNanos - sinceNanos > 0;
    }

    public boolean hasVotedSince(Peer.Node peer, long sinceNanos) {
        return hasVotedSince(contact(peer), sinceNanos);
    }

    private static boolean hasVotedSince(Contact contact, long sinceNanos) {
        return contact.votedNanos != null && contact.votedNanos - sinceNanos > 0;
    }

    /// Its turn was slow, or has failed by its own doing.
    public void demote(Peer.Node peer, long nowNanos) {
        if (contacts.containsKey(peer)) contact(peer).demotedNanos = nowNanos;
    }

    /// A view has failed in its turn, perhaps by no fault of its own. A liar always has such an excuse, so it holds
    /// once in a demotion's time.
    public void failed(Peer.Node peer, long nowNanos) {
        Contact contact = contacts.get(peer);
        if (contact == null) return;
        if (isWithinADemotion(contact.failedNanos, nowNanos)) contact.demotedNanos = nowNanos;
        contact.failedNanos = nowNanos;
    }

    public boolean isDemoted(Peer.Node peer, long nowNanos) {
        return isWithinADemotion(contact(peer).demotedNanos, nowNanos);
    }

    private boolean isWithinADemotion(@Nullable Long sinceNanos, long nowNanos) {
        return sinceNanos != null && nowNanos - sinceNanos < timing.nanos(Span.DEMOTION);
    }

    public long roundTripNanos(Peer.Node peer) {
        return contact(peer).roundTripNanos;
    }

    /// A member can feign distance, so it is believed only as far as some other is away too.
    public long credibleRoundTripNanos(Peer.Node peer) {
        long othersNanos = contacts.entrySet().stream()
                .filter(other -> !other.getKey().equals(peer))
                .mapToLong(other -> other.getValue().roundTripNanos)
                .max()
                .orElse(0);
        return Math.min(roundTripNanos(peer), othersNanos);
    }

    /// The longest round trip that is credible, which is the second longest.
    public long farRoundTripNanos() {
        long[] trips = contacts.values().stream()
                .mapToLong(contact -> contact.roundTripNanos)
                .sorted()
                .toArray();
        return trips.length < 2 ? 0 : trips[trips.length - 2];
    }

    /// Whether its connection has closed, or its heartbeat is overdue by more than the timeout.
    public boolean isGone(Peer.Node peer, long timeoutNanos, long nowNanos) {
        Contact contact = contact(peer);
        return contact.disconnected
                || nowNanos - contact.heardNanos > timing.nanos(Span.HEARTBEAT_INTERVAL) + timeoutNanos;
    }

    /// The round trip to the slowest member of the quickest quorum. Liars can stretch it only while the quorum
    /// needs them.
    public long quorumRoundTripNanos(int quorum, long nowNanos) {
        return slowestOfQuorum(quorum, contact -> contact.roundTripNanos, nowNanos);
    }

    /// The same for the time that the members say their syncs take.
    public long quorumSyncNanos(int quorum, long nowNanos) {
        return slowestOfQuorum(quorum, contact -> contact.syncNanos, nowNanos);
    }

    /// Each leader has its own quickest quorum, of the members that hear it and whose clocks let them vote for the time
    /// that it stamps. This is the slowest of those.
    private long slowestOfQuorum(int quorum, ToLongFunction<Contact> nanos, long nowNanos) {
        List<Contact> able = presentToMake(quorum, nowNanos);
        long leastOffsetMillis = latestStamp(quorum, able) - Limits.CLOCK_LEAD_MILLIS;
        List<Contact> timely = able.stream()
                .filter(contact -> contact.clockOffsetMillis >= leastOffsetMillis)
                .toList();
        int needed = leastOffsetMillis <= 0 ? quorum - 1 : quorum;
        return able.stream()
                .flatMap(contact -> contact.unheardSinceNanos.keySet().stream())
                .distinct()
                .filter(leader -> able.contains(contacts.get(leader)))
                .map(leader -> timely.stream()
                        .filter(contact -> !isCutFrom(leader, contact))
                        .toList())
                .filter(hearing -> hearing.size() >= needed)
                .mapToLong(hearing -> slowestOfQuickest(needed, hearing, nanos))
                .reduce(slowestOfQuickest(needed, timely, nanos), Math::max);
    }

    /// How far ahead of this node's clock a leader may stamp: by its own clock, but little beyond the quorum's.
    private static long latestStamp(int quorum, List<Contact> able) {
        long[] offsets =
                able.stream().mapToLong(contact -> contact.clockOffsetMillis).toArray();
        return Math.min(
                reachedBy(1, 0, LongStream.of(offsets)),
                reachedBy(quorum, 0, LongStream.of(offsets)) + Limits.CLOCK_LEAD_MILLIS / 2);
    }

    private boolean isCutFrom(Peer.Node leader, Contact contact) {
        Long sinceNanos = contact.unheardSinceNanos.get(leader);
        return sinceNanos != null && contact(leader).heardNanos - sinceNanos > SAME_SILENCE_NANOS;
    }

    /// The same members count for round trips and for syncs, since the nearest may not be those with quick disks.
    private static long slowestOfQuickest(int needed, List<Contact> others, ToLongFunction<Contact> nanos) {
        return others.stream()
                .sorted(Comparator.comparingLong(contact -> contact.roundTripNanos + 2 * contact.syncNanos))
                .limit(Math.max(1, needed))
                .mapToLong(nanos)
                .max()
                .orElse(0);
    }

    /// The time that the clocks of this many members have reached, among this node and those that it hears. The
    /// others' are carried forward by the monotonic clock, so a jump of this node's own does not take them along.
    public long timeReachedBy(int members, long ownMillis, long nowNanos) {
        LongStream others = ableToMake(members, nowNanos)
                .mapToLong(contact -> contact.clockMillis + (nowNanos - contact.heartbeatNanos) / 1_000_000);
        return reachedBy(members, ownMillis, others);
    }

    private static long reachedBy(int members, long ownMillis, LongStream others) {
        long[] clocks =
                LongStream.concat(LongStream.of(ownMillis), others).sorted().toArray();
        return clocks[Math.max(0, clocks.length - members)];
    }

    /// The peer's last heartbeat, unless a doubt in it would have lapsed.
    public @Nullable Heartbeat heartbeat(Peer.Node peer, long nowNanos) {
        Contact contact = contact(peer);
        return nowNanos - contact.heartbeatNanos < timing.nanos(Span.DOUBT) ? contact.heartbeat : null;
    }

    /// What to send back so that the peer can work out the round trip.
    public long echoNanos(Peer.Node peer, long nowNanos) {
        Contact contact = contact(peer);
        return contact.heartbeat == null ? 0 : contact.heartbeat.sentNanos() + nowNanos - contact.heartbeatNanos;
    }

    public Report report(Peer.Node peer, long nowNanos) {
        Contact contact = contact(peer);
        long height = contact.heartbeat == null ? 0 : contact.heartbeat.certifiedHeight();
        return new Report(
                peer.name(),
                !contact.disconnected,
                nowNanos - contact.heardNanos,
                contact.roundTripNanos,
                height,
                contact.clockOffsetMillis);
    }

    /// A site that has just gone dark would make the quorum seem nearer than it is, just when the backlog must
    /// drain. So a member is left out once it has been silent for a heartbeat longer than those that the quorum
    /// needs.
    private List<Contact> presentToMake(int members, long nowNanos) {
        List<Contact> able = ableToMake(members, nowNanos).toList();
        long neededNanos = able.stream()
                .mapToLong(contact -> nowNanos - contact.heardNanos)
                .sorted()
                .limit(members - 1L)
                .max()
                .orElse(0);
        long beatNanos = timing.nanos(Span.HEARTBEAT_INTERVAL);
        long silenceNanos = Math.max(neededNanos, beatNanos) + beatNanos;
        return able.stream()
                .filter(contact -> nowNanos - contact.heardNanos < silenceNanos)
                .toList();
    }

    /// Those that vote, if they are so many together with this node. A member that is only heard is in no quorum.
    private Stream<Contact> ableToMake(int members, long nowNanos) {
        List<Contact> voting = lively(nowNanos)
                .filter(contact -> hasVotedSince(contact, nowNanos - VOTING_NANOS))
                .toList();
        return voting.size() + 1 >= members ? voting.stream() : lively(nowNanos);
    }

    /// A member that is fenced is heard too, but sends no heartbeat, and its last measurements say nothing.
    private Stream<Contact> lively(long nowNanos) {
        return contacts.values().stream()
                .filter(contact -> !contact.roundTrips.isEmpty() && !contact.disconnected)
                .filter(contact -> nowNanos - contact.heartbeatNanos < timing.nanos(Span.MAX_TIMEOUT));
    }

    private Contact contact(Peer.Node peer) {
        return Objects.requireNonNull(contacts.get(peer), "the peer is not watched");
    }
}
