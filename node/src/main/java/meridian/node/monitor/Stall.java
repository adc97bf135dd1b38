package meridian.node.monitor;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Predicate;
import meridian.protocol.act.Reseating;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.roster.Node;
import meridian.replica.catchup.CatchupStatus;
import meridian.replica.follower.Divergence;
import meridian.replica.follower.FollowerStatus;
import meridian.replica.seat.OrderingReport;
import org.jspecify.annotations.Nullable;

/// Why a node sees no progress, as far as it can tell.
///
/// @param reason a stable code; `docs/monitoring.md` says what to do about each
/// @param call the banks that can mend it
public record Stall(String reason, String detail, List<String> call) {
    /// An idle ledger still certifies several blocks a second.
    static final long AFTER_MILLIS = 2000;

    /// Null while certificates flow and the node is up to date. The node's own faults come first, since they hide
    /// whatever else is wrong.
    public static @Nullable Stall diagnose(Observation seen) {
        Stall own = ofThisNode(seen);
        if (own != null) return own;
        boolean flowing = seen.certificateAgeMillis() < AFTER_MILLIS;
        if (flowing && seen.catchup().current()) return null;
        if (seen.hasHungDisk()) {
            String detail = "the disk of " + seen.name() + " has not answered for " + Speed.time(seen.diskWaitMicros());
            return own("disk_hung", detail, seen);
        }
        if (flowing || seen.catchup().transfer() != null) return catchingUp(seen);
        return ofTheCommittee(seen);
    }

    private static @Nullable Stall ofThisNode(Observation seen) {
        if (seen.abstains())
            return own("restart_signed", seen.name() + " stays out, since its bank has signed a restart", seen);
        if (seen.audit().halt() != null) return new Stall("halted", seen.audit().halt(), List.of());
        Divergence divergence = seen.follower().divergence();
        if (divergence != null) return own("diverged", divergence.describe(), seen);
        if (seen.follower().phase() != FollowerStatus.Phase.LOADING) return null;
        return new Stall("loading", seen.name() + " is loading its state", List.of());
    }

    private static Stall catchingUp(Observation seen) {
        CatchupStatus.Transfer transfer = seen.catchup().transfer();
        if (transfer != null && transfer.awaitsProof()) {
            String detail = "%s has fetched the state at height %d, and waits for an archive to prove that this"
                            .formatted(seen.name(), transfer.height())
                    + " follows on its own blocks";
            return new Stall("awaiting_archive", detail, List.of());
        }
        String progress = transfer == null
                ? "is at height " + seen.follower().certifiedHeight() + " of "
                        + seen.catchup().targetHeight()
                : "has " + transfer.chunksDone() + " of " + transfer.chunks() + " chunks of the state";
        return new Stall("catching_up", seen.name() + " " + progress, List.of());
    }

    private static Stall ofTheCommittee(Observation seen) {
        Committee committee = seen.committee();
        List<Member> absent = seen.absentMembers();
        int others = committee.size() - (committee.seatOf(seen.name()) == Committee.NO_SEAT ? 0 : 1);
        Predicate<Member> unheard = member ->
                seen.unreachable().containsKey(member.name()) || seen.silent().contains(member.name());
        if (others > 0 && absent.stream().filter(unheard).count() == others) {
            return own(
                    "isolated",
                    seen.name() + " reaches no member: " + explain(absent, seen) + whereToListen(absent, seen),
                    seen);
        }
        if (absent.size() > committee.faults()) {
            String count = "%d of %d members take part and %d are needed; missing: "
                    .formatted(committee.size() - absent.size(), committee.size(), committee.quorum());
            Predicate<Member> explained = unheard.or(member -> seen.speed().hasHungDisk(member.name()));
            String advice = absent.stream().filter(explained.negate()).count() > committee.faults()
                    ? "; if those that are not voting are fenced, only the restart ceremony ('meridian restart') helps"
                    : "";
            return new Stall(
                    "no_quorum",
                    count + explain(absent, seen) + whoEndsTheSwap(absent, seen) + advice,
                    banksOf(absent));
        }
        if (seen.catchup().targetHeight() > seen.follower().certifiedHeight()) return catchingUp(seen);
        if (seen.ordering().fenced())
            return own("fenced", seen.name() + " lost its voting record and needs a quorum without it", seen);
        return withQuorum(seen, absent);
    }

    /// Inside a swap it takes a quorum of each committee.
    private static String whoEndsTheSwap(List<Member> absent, Observation seen) {
        Reseating seats = seen.swapUnderWay();
        if (seats == null) return "";
        if (!seats.keepsSize() || seats.joining().size() != 1) {
            List<String> next = seats.appliedTo(seen.committee());
            return "; the seats are changing, so %d of %s must be up as well"
                    .formatted(Committee.quorumOf(next.size()), String.join(", ", next));
        }
        String leaving = seats.leaving().getFirst();
        String joining = seats.joining().getFirst();
        List<String> staying = absent.stream()
                .map(Member::name)
                .filter(name -> !name.equals(leaving))
                .toList();
        int lacking = staying.size() + 1 - seen.committee().faults();
        return "; %s is taking the seat of %s, so %d of %s must return, or %s if %s and %s are both up"
                .formatted(
                        joining,
                        leaving,
                        lacking,
                        String.join(", ", staying),
                        lacking == 1 ? "none" : lacking - 1,
                        leaving,
                        joining);
    }

    /// A member answers only on a connection of its own, so a node at the wrong address can call and hears nothing.
    private static String whereToListen(List<Member> absent, Observation seen) {
        Node self = seen.roster().node(seen.name());
        boolean allTakeCalls =
                absent.stream().noneMatch(member -> seen.unreachable().containsKey(member.name()));
        return self != null && allTakeCalls
                ? "; they take its calls, so check that they can reach it at " + self.address()
                : "";
    }

    private static Stall withQuorum(Observation seen, List<Member> absent) {
        OrderingReport.TermReport term = seen.ordering().term();
        String missing = absent.isEmpty() ? "" : "; missing: " + explain(absent, seen);
        if (term == null) {
            return new Stall(
                    "no_certificates",
                    "a quorum answers and certifies nothing; ask a member" + missing,
                    banksOf(absent));
        }
        Committee committee = seen.roster().committee();
        var suspects = committee.members().stream()
                .filter(member -> member.name().equals(term.leader()) || absent.contains(member))
                .toList();
        return new Stall(
                "leader_stuck",
                term.leader() + " leads view " + term.view() + " without progress" + missing,
                banksOf(suspects));
    }

    private static Stall own(String reason, String detail, Observation seen) {
        Node self = seen.roster().node(seen.name());
        return new Stall(
                reason,
                detail,
                self == null
                        ? List.of()
                        : List.of(seen.roster().bank(self.bank()).name()));
    }

    private static String explain(List<Member> absent, Observation seen) {
        return absent.stream()
                .map(member -> member.name() + " (" + cause(member.name(), seen) + ")")
                .collect(joining(", "));
    }

    private static String cause(String member, Observation seen) {
        String problem = seen.unreachable().get(member);
        if (problem == null && seen.speed().hasHungDisk(member)) return "disk hung";
        if (problem == null) return seen.silent().contains(member) ? "silent" : "not voting";
        return problem.startsWith("refused") ? problem : problem.split(":", 2)[0];
    }

    private static List<String> banksOf(List<Member> members) {
        return members.stream().map(Member::bankName).sorted().toList();
    }
}
