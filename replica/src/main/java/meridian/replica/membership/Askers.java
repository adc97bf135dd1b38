package meridian.replica.membership;

import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import meridian.protocol.act.Attestation;
import meridian.protocol.act.Complaint;
import meridian.protocol.committee.Peer;
import meridian.protocol.roster.Roster;

/// The members that have lately asked this standby whether it is ready.
///
/// A swap needs 2f members that stay, and each of them asks. One is enough to pass the answer on, so a standby that
/// heard fewer could take a seat in which it is of no use.
final class Askers {
    private static final long LATELY_NANOS = Duration.ofSeconds(2).toNanos();

    private record Asked(boolean complains, long nanos) {}

    private final SortedMap<String, Asked> byMember = new TreeMap<>();
    private final SortedSet<String> unanswered = new TreeSet<>();

    /// Takes what has arrived, and returns whom to answer now.
    List<Peer.Node> toAnswer(String self, List<Attestation.Signed> received, Membership.Current now, long nowNanos) {
        Roster roster = now.roster();
        for (Attestation.Signed signed : received) {
            Attestation asked = signed.statement();
            if (wouldBePassedOver(self, asked, now)) continue;
            byMember.put(asked.node(), new Asked(!asked.complaints().isEmpty(), nowNanos));
            unanswered.add(asked.node());
        }
        byMember.keySet().removeIf(node -> !roster.isSeated(node));
        byMember.values().removeIf(asked -> nowNanos - asked.nanos() > LATELY_NANOS);
        unanswered.retainAll(byMember.keySet());
        if (!areEnough(roster)) return List.of();
        var askers = unanswered.stream().map(Peer.Node::new).toList();
        unanswered.clear();
        return askers;
    }

    /// No honest member gives a slow member's seat to a standby on probation, or lets the swap of a member that votes
    /// expose a site. But a complaint names no standby, so with its answer a liar could do that, and could pass the
    /// seat between two nodes that limp for ever.
    private static boolean wouldBePassedOver(String self, Attestation asked, Membership.Current now) {
        Roster roster = now.roster();
        return !asked.complaints().isEmpty()
                && asked.complaints().stream().allMatch(complaint -> isNoCure(self, complaint, now))
                && !now.awaitsResize()
                && roster.committee().members().stream()
                        .allMatch(member -> roster.mayHoldSeat(roster.requireNode(member.name())));
    }

    private static boolean isNoCure(String self, Complaint complaint, Membership.Current now) {
        return switch (complaint.reason()) {
            case SILENT, ABSENT, CONTRADICTING -> false;
            case CROWDED -> wouldExposeASite(self, complaint.member(), now.roster());
            case SLOW ->
                wouldExposeASite(self, complaint.member(), now.roster())
                        || now.state().lostSeats(now.next()).isOnProbation(self);
        };
    }

    private static boolean wouldExposeASite(String self, String member, Roster roster) {
        return roster.isSeated(member) && new Seating(roster).isExposedBy(new Move(member, self));
    }

    /// If nobody complains, the one that is to leave may be among them.
    private boolean areEnough(Roster roster) {
        boolean hasLeaver = byMember.values().stream().noneMatch(Asked::complains)
                && byMember.keySet().stream().anyMatch(node -> !roster.mayHoldSeat(roster.requireNode(node)));
        return byMember.size() - (hasLeaver ? 1 : 0) >= 2 * roster.committee().faults();
    }
}
