package meridian.replica.membership;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import meridian.protocol.act.Complaint;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;

/// Decides whom this member complains of. Time counts against another member only while the ledger runs and this
/// node keeps up with it, so neither an outage nor this node's own pause or catching up makes anyone look bad. After
/// an outage a member has longer to start, for as long as the others could lose one more.
final class MemberWatch {
    private static final long RUNNING_NANOS = Duration.ofSeconds(1).toNanos();

    /// A leader makes blocks this large only while the quorum is near its limit. The members outside the quickest
    /// quorum then trail it through no fault of theirs, and a standby on a like machine would do no better.
    private static final int BURST_BLOCK_BYTES = 128 << 10;

    /// Even in a burst, a member that has signed nothing this recent is absent.
    private static final long BURST_LAG_NANOS = Duration.ofSeconds(10).toNanos();

    private final SigningDomain domain;
    private final String self;
    private final long maxStepNanos;
    private final OwnResults own;
    private volatile SortedMap<String, Conduct> others = Collections.emptySortedMap();
    private volatile SortedMap<String, Long> lagMillis = Collections.emptySortedMap();
    private long lookedNanos;
    private boolean isAtEase;
    private boolean hasJoinedIn;

    /// @param maxStep the most that one look may count; a longer gap is this node's own pause
    /// @param startedNanos when this process started
    MemberWatch(SigningDomain domain, String self, Duration maxStep, long startedNanos) {
        this.own = new OwnResults(startedNanos);
        this.domain = domain;
        this.self = self;
        this.maxStepNanos = maxStep.toNanos();
    }

    /// May be called from any thread.
    void received(String from, Message message) {
        Conduct conduct = others.get(from);
        if (conduct == null) return;
        conduct.inbox().heard();
        if (message instanceof ConsensusMessage.Committed(var commit))
            conduct.inbox().add(commit);
        if (!(message instanceof ConsensusMessage.Heartbeat heartbeat)) return;
        conduct.inbox().syncsTake(heartbeat.syncNanos());
        if (heartbeat.suspects()) conduct.inbox().blamesLeader();
    }

    /// Members that stay keep their record, so that a second dead member follows the first at once.
    void watch(Committee committee, long height) {
        var next = new TreeMap<String, Conduct>();
        for (Member member : committee.members()) {
            Conduct known = others.get(member.name());
            next.put(
                    member.name(),
                    known != null && known.member().equals(member) ? known : new Conduct(member, height));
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
        others.values().forEach(conduct -> conduct.review(own, domain));
        hasJoinedIn |= others.values().stream().anyMatch(Conduct::hasSigned);
        boolean isKeepingUp = isKeepingUp(roster.committee(), nowNanos);
        boolean isBurst = own.usualBlockBytes() >= BURST_BLOCK_BYTES;
        isAtEase = isKeepingUp && !isBurst && alongside(nowNanos) == others.size();
        if (isKeepingUp) {
            long usualLagNanos = usualLagNanos(roster.committee(), ownSyncNanos);
            for (Conduct conduct : others.values()) {
                conduct.chargeSilence(elapsedNanos);
                long lagNanos = conduct.lagNanos(own, nowNanos);
                conduct.chargeStart(elapsedNanos, lagNanos < RUNNING_NANOS);
                if (isBurst) conduct.chargeAbsence(elapsedNanos, lagNanos >= BURST_LAG_NANOS, parameters);
                else conduct.chargeLag(elapsedNanos, lagNanos - usualLagNanos, parameters);
            }
        }
        lagMillis = lagsOfSigners(nowNanos);
        own.forgetBefore(nowNanos - BURST_LAG_NANOS - Conduct.nanos(parameters, Parameter.LATENESS_MILLIS));
        boolean hasOneToSpare = hasOneToSpare(roster, nowNanos);
        var complaints = others.values().stream()
                .filter(conduct -> !(hasOneToSpare && conduct.isStarting()))
                .flatMap(conduct -> conduct.complaint(parameters).stream())
                .toList();
        // A slow member still votes, so it stays while a member that does not vote is waiting to be replaced.
        var urgent = complaints.stream()
                .filter(complaint -> complaint.reason() != Complaint.Reason.SLOW)
                .toList();
        return urgent.isEmpty() ? complaints : urgent;
    }

    /// Whether every member kept up at the last look, and with room to spare.
    boolean isAtEase() {
        return isAtEase;
    }

    /// As of the last look, by member. May be called from any thread.
    SortedMap<String, Long> lagMillis() {
        return lagMillis;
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
                .filter(conduct -> conduct.lagNanos(own, nowNanos)
                        < RUNNING_NANOS + 2 * conduct.inbox().syncNanos())
                .count();
        return own.advancedSince(nowNanos - RUNNING_NANOS) && signing > committee.faults();
    }

    /// A result takes up to two syncs to sign. Nobody is late for a disk that is as slow as ours, unless f+1 others
    /// have quicker ones. One of those is honest, so liars can neither frame nor excuse.
    private long usualLagNanos(Committee committee, long ownSyncNanos) {
        long othersNanos = others.values().stream()
                .mapToLong(conduct -> conduct.inbox().syncNanos())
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
