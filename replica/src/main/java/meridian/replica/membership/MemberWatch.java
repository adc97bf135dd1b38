package meridian.replica.membership;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.protocol.act.Complaint;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.replica.flow.Load;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// Decides whom this member complains of. Time counts against another member only while the ledger runs and this
/// node keeps up with it, so neither an outage nor this node's own pause or catching up makes anyone look bad. After
/// an outage a member has longer to start, for as long as the others could lose one more.
final class MemberWatch {
    private static final long RUNNING_NANOS = Duration.ofSeconds(1).toNanos();

    /// A leader makes blocks this large only while the quorum is near its limit. The members outside the quickest
    /// quorum then trail it through no fault of theirs, and a standby on a like machine would do no better.
    private static final int BURST_BLOCK_BYTES = 128 << 10;

    /// A member whose results are this far behind is of no use to a quorum.
    private static final long ABSENT_LAG_NANOS = Duration.ofSeconds(2).toNanos();

    /// Even in a burst, a member that has signed nothing this recent is absent.
    private static final long BURST_LAG_NANOS = Duration.ofSeconds(10).toNanos();

    private final SigningDomain domain;
    private final String self;
    private final long maxStepNanos;
    private final Timing timing;
    private final OwnResults own;
    private final Gait ownGait;
    private volatile SortedMap<String, Conduct> others = Collections.emptySortedMap();
    private volatile SortedMap<String, Long> lagMillis = Collections.emptySortedMap();
    private long lookedNanos;
    private long usualLatenessNanos;
    private boolean isSteady;
    private boolean isAtEase;
    private boolean hasJoinedIn;

    /// @param step the pause between two looks; a much longer gap is this node's own pause
    /// @param startedNanos when this process started
    MemberWatch(SigningDomain domain, String self, Duration step, Timing timing, long startedNanos) {
        this.timing = timing;
        this.ownGait = new Gait(step);
        this.own = new OwnResults(startedNanos);
        this.domain = domain;
        this.self = self;
        this.maxStepNanos = 2 * step.toNanos();
    }

    /// May be called from any thread.
    void received(String from, Message message, LongSupplier clock) {
        Conduct conduct = others.get(from);
        if (conduct == null) return;
        conduct.inbox().heard();
        if (message instanceof ConsensusMessage.Committed(var commit))
            conduct.inbox().add(commit);
        if (message instanceof ConsensusMessage.RestartQuery) conduct.inbox().starts();
        // View zero marks one that is not sent at the fixed rate.
        if (message instanceof ConsensusMessage.Heartbeat heartbeat && heartbeat.view() != 0)
            conduct.inbox().add(new Inbox.Beat(heartbeat, clock.getAsLong()));
    }

    /// Passes on what the network says of its connection to a node, if that is a member. May be called from any thread.
    void tell(Peer peer, Consumer<Inbox> news) {
        Conduct conduct = peer instanceof Peer.Node(String name) ? others.get(name) : null;
        if (conduct != null) news.accept(conduct.inbox());
    }

    /// Members that stay keep their record, so that a second dead member follows the first at once.
    void watch(Committee committee, long height) {
        var next = new TreeMap<String, Conduct>();
        Duration interval = Duration.ofNanos(timing.nanos(Span.HEARTBEAT_INTERVAL));
        for (Member member : committee.members()) {
            Conduct known = others.get(member.name());
            next.put(
                    member.name(),
                    known != null && known.member().equals(member) ? known : new Conduct(member, height, interval));
        }
        others = next.remove(self) == null ? Collections.emptySortedMap() : next;
    }

    /// Call from one thread, which may be any.
    void executed(Commit commit, int blockBytes, long nowNanos, long wallMillis) {
        own.follow(commit, nowNanos, wallMillis);
        if (!others.isEmpty()) own.add(commit, blockBytes, nowNanos);
    }

    /// Takes in what has arrived, and returns the complaints that this member holds now.
    ///
    /// @param ownSyncNanos how long this member's own syncs take
    List<Complaint> look(Roster roster, long ownSyncNanos, long nowNanos) {
        Parameters parameters = roster.parameters();
        long elapsedNanos = Math.clamp(nowNanos - lookedNanos, 0, maxStepNanos);
        lookedNanos = nowNanos;
        own.takeIn();
        // Until it has joined in, a process that cannot tell allows for an outage.
        long resumedHeight = Math.max(own.takeResumedHeight(), hasJoinedIn ? 0 : own.heightAfterUnseenOutage());
        if (resumedHeight != 0) others.values().forEach(conduct -> conduct.resumedAt(resumedHeight));
        others.values().forEach(conduct -> conduct.review(own, domain, parameters));
        hasJoinedIn |= others.values().stream().anyMatch(Conduct::hasSigned);
        boolean isKeepingUp = isKeepingUp(roster.committee(), nowNanos);
        boolean isBurst = own.usualBlockBytes() >= burstBlockBytes(roster);
        isAtEase = isKeepingUp && !isBurst && alongside(nowNanos) == others.size();
        long patienceNanos = patienceNanos(roster);
        compareGaits(roster, ownSyncNanos, nowNanos);
        if (isKeepingUp) {
            long usualLagNanos = usualLagNanos(roster.committee(), ownSyncNanos);
            for (Conduct conduct : others.values()) {
                conduct.chargeSilence(elapsedNanos);
                long lagNanos = conduct.lagNanos(own, nowNanos);
                conduct.chargeStart(elapsedNanos, lagNanos < RUNNING_NANOS);
                boolean isAbsent = isBurst ? lagNanos >= BURST_LAG_NANOS : lagNanos - usualLagNanos >= ABSENT_LAG_NANOS;
                conduct.chargeAbsence(elapsedNanos, isAbsent && !conduct.isFetching(), parameters);
                conduct.chargeLag(elapsedNanos, lagNanos, patienceNanos, nowNanos);
                boolean limps = !isBurst && Gait.limps(conduct.gait().latenessNanos(), usualLatenessNanos);
                conduct.chargeLimp(elapsedNanos, limps, patienceNanos, parameters);
            }
        }
        lagMillis = lagsOfSigners(nowNanos);
        own.forgetBefore(nowNanos - BURST_LAG_NANOS - Conduct.nanos(parameters, Parameter.LATENESS_MILLIS));
        boolean hasOneToSpare = hasOneToSpare(roster, nowNanos);
        boolean isUrgent = isUrgent(roster, nowNanos);
        var complaints = others.values().stream()
                .sorted(Comparator.comparingLong(conduct -> -limpingNanos(conduct, roster)))
                .filter(conduct -> !(hasOneToSpare && conduct.isStarting()))
                .flatMap(conduct -> conduct.complaint(parameters, patienceNanos, isUrgent).stream())
                .toList();
        // A slow member still votes, so it stays while a member that does not vote is waiting to be replaced.
        var urgent = complaints.stream()
                .filter(complaint -> complaint.reason() != Complaint.Reason.SLOW)
                .toList();
        return urgent.isEmpty() ? complaints : urgent;
    }

    /// How late a sound member was at the last look.
    long usualLatenessNanos() {
        return usualLatenessNanos;
    }

    /// How late each member is that has limped for long enough to go.
    Map<String, Long> limpingNanos(Roster roster) {
        var limping = new HashMap<String, Long>();
        others.forEach((name, conduct) -> limping.put(name, limpingNanos(conduct, roster)));
        limping.values().removeIf(nanos -> nanos == 0);
        return limping;
    }

    /// The members that may have failed just now.
    List<String> fallenSilent(long nowNanos) {
        return others.values().stream()
                .filter(conduct -> conduct.inbox().refuses() || conduct.gait().hasFallenSilent(nowNanos))
                .map(conduct -> conduct.member().name())
                .toList();
    }

    /// Whether this node has lately run without stalls. If not, everybody seems late to it.
    boolean isSteady() {
        return isSteady;
    }

    /// Whether every member kept up at the last look, and with room to spare.
    boolean isAtEase() {
        return isAtEase;
    }

    /// As of the last look, by member. May be called from any thread.
    SortedMap<String, Long> lagMillis() {
        return lagMillis;
    }

    /// A member is compared with the (f+1)th most punctual, which may be this node. One of those is honest, so liars
    /// can neither frame nor excuse. By withholding their votes they can make it wait for the farthest, twice.
    private void compareGaits(Roster roster, long ownSyncNanos, long nowNanos) {
        List<Gait> gaits = others.values().stream().map(Conduct::gait).toList();
        long longestTripNanos = Conduct.nanos(roster.parameters(), Parameter.LATENESS_MILLIS);
        long explainedNanos = 2 * Math.min(farthestNanos(), longestTripNanos) + timing.nanos(Span.BASE_TIMEOUT);
        gaits.forEach(gait -> gait.look(longestTripNanos, explainedNanos, nowNanos));
        ownGait.beat(nowNanos, 0);
        ownGait.look(0, 0, nowNanos);
        isSteady = !Gait.limps(ownGait.usualLatenessNanos(), 0);
        usualLatenessNanos = LongStream.concat(
                        LongStream.of(ownGait.latenessNanos() + ownSyncNanos),
                        gaits.stream().filter(Gait::isKnown).mapToLong(Gait::latenessNanos))
                .sorted()
                .limit(roster.committee().faults() + 1L)
                .max()
                .orElseThrow();
    }

    /// Where blocks are always further apart, an ordinary rate makes them larger. It goes by the (f+1)th farthest
    /// member, since liars could otherwise feign a distance and have a member that trails a burst replaced.
    private long burstBlockBytes(Roster roster) {
        long tripNanos = others.values().stream()
                .map(conduct -> conduct.gait().roundTripNanos())
                .sorted(Comparator.reverseOrder())
                .skip(roster.committee().faults())
                .findFirst()
                .orElse(0L);
        long intervalNanos =
                Load.leastIntervalNanos(timing, tripNanos, roster.banks().size());
        return BURST_BLOCK_BYTES * intervalNanos / timing.nanos(Span.BLOCK_INTERVAL);
    }

    private long farthestNanos() {
        return others.values().stream()
                .mapToLong(conduct -> conduct.gait().roundTripNanos())
                .max()
                .orElse(0);
    }

    /// It outlasts the turns of all liars, even if they come in a row.
    private long patienceNanos(Roster roster) {
        return Math.max(
                Conduct.nanos(roster.parameters(), Parameter.SLOWNESS_MILLIS) / Conduct.PATIENCE_DIVISOR,
                (roster.committee().faults() + 1) * timing.nanos(Span.TURN));
    }

    private long limpingNanos(Conduct conduct, Roster roster) {
        return conduct.limpingNanos(patienceNanos(roster), roster.parameters());
    }

    /// Whether the members that run soundly are a bare quorum. One member alone always has the time to restart, even
    /// in a committee of four, where every restart would otherwise cost a seat and an epoch.
    private boolean isUrgent(Roster roster, long nowNanos) {
        long out = others.values().stream()
                .filter(conduct -> conduct.hasStopped(roster.parameters())
                        || (!conduct.isFetching()
                                && conduct.lagNanos(own, nowNanos) >= RUNNING_NANOS + 2 * conduct.syncNanos())
                        || limpingNanos(conduct, roster) > 0)
                .count();
        return out >= Math.max(2, roster.committee().faults());
    }

    private SortedMap<String, Long> lagsOfSigners(long nowNanos) {
        var lags = new TreeMap<String, Long>();
        others.forEach((name, conduct) -> {
            if (conduct.hasSigned())
                lags.put(name, Duration.ofNanos(conduct.lagNanos(own, nowNanos)).toMillis());
        });
        return lags;
    }

    /// Among f+1 members that sign this node's latest results, one is honest, so those results are the latest.
    /// One with a slow disk signs them later, by the sync that is under way and its own.
    private boolean isKeepingUp(Committee committee, long nowNanos) {
        long signing = others.values().stream()
                .filter(conduct -> conduct.lagNanos(own, nowNanos) < RUNNING_NANOS + 2 * conduct.syncNanos())
                .count();
        return own.advancedSince(nowNanos - RUNNING_NANOS) && signing > committee.faults();
    }

    /// A result takes up to two syncs to sign. Nobody is absent for a disk that is as slow as ours, unless f+1 others
    /// have quicker ones.
    private long usualLagNanos(Committee committee, long ownSyncNanos) {
        long othersNanos = others.values().stream()
                .mapToLong(Conduct::syncNanos)
                .sorted()
                .skip(committee.faults())
                .findFirst()
                .orElse(0);
        return 2 * Math.min(ownSyncNanos, othersNanos);
    }

    /// Whether a quorum keeps up even without this node, and without any member that may not stay.
    private boolean hasOneToSpare(Roster roster, long nowNanos) {
        return others.values().stream()
                        .filter(conduct -> conduct.lagNanos(own, nowNanos) < RUNNING_NANOS)
                        .flatMap(conduct ->
                                Stream.ofNullable(roster.node(conduct.member().name())))
                        .filter(roster::mayHoldSeat)
                        .count()
                >= roster.committee().quorum();
    }

    private long alongside(long nowNanos) {
        return others.values().stream()
                .filter(conduct -> conduct.lagNanos(own, nowNanos) < RUNNING_NANOS)
                .count();
    }
}
