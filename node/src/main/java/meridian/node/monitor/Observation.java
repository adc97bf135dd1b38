package meridian.node.monitor;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import meridian.protocol.act.Reseating;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.replica.audit.AuditReport;
import meridian.replica.catchup.CatchupStatus;
import meridian.replica.follower.FollowerStatus;
import meridian.replica.liveness.PeerHealth;
import meridian.replica.membership.Membership;
import meridian.replica.membership.SeatReport;
import meridian.replica.seat.OrderingReport;
import org.jspecify.annotations.Nullable;

/// What each part of a node reported at about one moment.
///
/// @param wallMillis the time that it goes by
/// @param clockStepMillis how far its machine's clock is ahead of that, by a step that it has not followed
/// @param certificateAgeMillis since this node last reached a new certified height, by its own monotonic clock
/// @param certifiedCommittee the newest that a handover names
/// @param abstains whether it waits for a restart that its bank has signed
/// @param membership missing while the node loads its state
/// @param unreachable the transport's reason for each node that it cannot reach
/// @param silent the nodes that have left a question unanswered
/// @param voting the members whose heartbeats show that they vote, which only another voter hears
/// @param totals null until a block has been executed
/// @param diskWaitMicros the age of its oldest call to the disk that has not returned
public record Observation(
        @Nullable Totals totals,
        String name,
        long wallMillis,
        long clockStepMillis,
        long certificateAgeMillis,
        FollowerStatus follower,
        Committee certifiedCommittee,
        CatchupStatus catchup,
        boolean abstains,
        OrderingReport ordering,
        Membership.@Nullable Current membership,
        SeatReport seats,
        AuditReport audit,
        Map<String, String> unreachable,
        Set<String> silent,
        Set<String> voting,
        long diskWaitMicros,
        Speed speed) {
    /// Heartbeats come many times a second.
    private static final long SILENT_NANOS = 1_500_000_000;

    public Roster roster() {
        return follower.roster();
    }

    /// The committee whose quorum is needed next. A swap that is executed still needs the old one to certify it.
    public Committee committee() {
        Committee executed = roster().committee();
        return executed.epoch() > certifiedCommittee.epoch() ? certifiedCommittee : executed;
    }

    /// A change of seats that has begun and has no handover yet.
    @Nullable
    Reseating swapUnderWay() {
        Committee next = roster().committee();
        if (next.epoch() < certifiedCommittee.epoch()) return null;
        if (next.epoch() == certifiedCommittee.epoch()) return ordering.interruptedSwap();
        Reseating seats = Reseating.between(certifiedCommittee, next);
        return seats.isEmpty() ? null : seats;
    }

    /// The members that this node does not hear from. If it votes, that includes those that are up and do not vote.
    /// One whose disk hangs can sign nothing, so it counts too.
    public List<Member> absentMembers() {
        return committee().members().stream()
                .filter(member -> !member.name().equals(name) && isAbsent(member.name()))
                .toList();
    }

    /// How many more members may fail before writes stop. Negative without a quorum.
    public int quorumMargin() {
        int selfOut = roster().isSeated(name) && (ordering.term() == null || hasHungDisk()) ? 1 : 0;
        return roster().committee().faults() - absentMembers().size() - selfOut;
    }

    boolean hasHungDisk() {
        return diskWaitMicros >= Speed.HUNG_MICROS;
    }

    /// Whether the rules would let this standby replace a member that fails.
    boolean couldTakeASeat(Node standby) {
        return roster().mayHoldSeat(standby)
                && (membership == null
                        || !membership
                                .state()
                                .hasUsedUpItsEpochs(roster().bank(standby.bank()), membership.executed()));
    }

    /// What heartbeats say of the other members. Empty unless this node votes.
    private List<PeerHealth.Report> fellows() {
        return ordering.term() == null ? List.of() : ordering.term().others();
    }

    /// How far this node's clock is ahead of the middle one of the members that it hears, itself included.
    public long clockSkewMillis() {
        long[] offsets = LongStream.concat(
                        LongStream.of(0),
                        fellows().stream()
                                .filter(fellow -> fellow.silentNanos() < SILENT_NANOS)
                                .mapToLong(PeerHealth.Report::clockOffsetMillis))
                .sorted()
                .toArray();
        return -offsets[offsets.length / 2];
    }

    /// How far the audit lane is behind in ledger time, or null if it has not begun or this is no watcher.
    public @Nullable Long auditLagMillis() {
        Commit checked = audit.checked();
        return checked == null ? null : Math.max(0, wallMillis - checked.timeMillis());
    }

    private boolean isAbsent(String member) {
        if (unreachable.containsKey(member) || speed.hasHungDisk(member)) return true;
        return ordering.term() == null ? silent.contains(member) : !voting.contains(member);
    }
}
