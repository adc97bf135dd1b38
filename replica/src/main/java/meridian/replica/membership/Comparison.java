package meridian.replica.membership;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import meridian.protocol.act.Complaint;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Roster;

/// How the standbys compare with the members, at one look of one member.
///
/// @param usualNanos how late a sound member is
/// @param limpingNanos how late each member is that has limped for long enough to go
/// @param standbyNanos how late a standby is, unless it has never answered, as those of release 5.0.0 do not
record Comparison(
        Roster roster,
        long usualNanos,
        Map<String, Long> limpingNanos,
        Function<String, OptionalLong> standbyNanos,
        Predicate<String> isOnProbation) {

    /// Leaves out each member that limps while no standby would do better. One that is later than any distance
    /// explains stays in, which raises the alarm.
    List<Complaint> worthMaking(List<Complaint> complaints) {
        return complaints.stream()
                .filter(complaint -> complaint.reason() != Complaint.Reason.SLOW
                        || isFarTooLate(complaint.member())
                        || roster.nodes().stream()
                                .anyMatch(node -> roster.isCandidate(node) && beats(node.name(), complaint.member())))
                .toList();
    }

    boolean limps(String standby) {
        return Gait.limps(standbyNanos.apply(standby).orElse(0), usualNanos);
    }

    /// Whether it would do clearly better than a member that limps. A standby has less to do, and may seem sound only
    /// for that reason. So one that has lately lost a seat is not tried again, and seats cannot go round and round.
    /// The member still votes, so however late it is, it is not worth a site whose loss would stop the ledger.
    boolean beats(String standby, String member) {
        OptionalLong nanos = standbyNanos.apply(standby);
        boolean isSound = nanos.isPresent() && !limps(standby);
        return (isSound || isFarTooLate(member))
                && Gait.limps(latenessOf(member), nanos.orElse(0))
                && !isOnProbation.test(standby)
                && !new Seating(roster).isExposedBy(new Move(member, standby));
    }

    private boolean isFarTooLate(String member) {
        return latenessOf(member) > Conduct.nanos(roster.parameters(), Parameter.LATENESS_MILLIS);
    }

    private long latenessOf(String member) {
        return limpingNanos.getOrDefault(member, 0L);
    }
}
