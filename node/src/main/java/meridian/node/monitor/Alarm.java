package meridian.node.monitor;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.committee.Member;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.replica.catchup.CatchupStatus;
import meridian.replica.follower.Divergence;
import meridian.replica.membership.Membership;
import meridian.replica.membership.RulesVersion;

/// Something that needs a person, whether or not certificates still flow. The status, the health check, the page and
/// the metrics all show this one list.
///
/// @param detail reads the same on every node that sees the same thing, so that their lists can be merged
public record Alarm(Code code, String detail) {
    private static final long AHEAD_MILLIS = 10_000;

    /// The gravest first. `docs/monitoring.md` says what to do about each.
    public enum Code {
        HALTED,
        WRONG_RESULT,
        DISK_HUNG,
        NO_MARGIN,
        SEAT_UNFILLED,
        FENCED,
        CLOCK_STEPPED,
        TIME_AHEAD,
        HEAP_TOO_SMALL,
        AUDIT_STUCK,
        STORE_FAILING,
        BANK_SUSPENDED,
        NO_KEY_IN_FORCE,
        BANK_BARRED,
        EPOCHS_USED_UP,
        OLD_RULES
    }

    public static List<Alarm> raisedBy(Observation seen) {
        var alarms = new ArrayList<Alarm>();
        if (seen.audit().halt() != null)
            alarms.add(new Alarm(Code.HALTED, seen.audit().halt()));
        Divergence divergence = seen.follower().divergence();
        if (seen.audit().alarm() != null)
            alarms.add(new Alarm(Code.WRONG_RESULT, seen.audit().alarm().describe()));
        else if (divergence != null)
            alarms.add(new Alarm(Code.WRONG_RESULT, seen.name() + ": " + divergence.describe()));
        if (seen.hasHungDisk())
            alarms.add(new Alarm(Code.DISK_HUNG, "the disk of " + seen.name() + " does not answer"));
        if (seen.ordering().term() != null && seen.quorumMargin() <= 0)
            alarms.add(new Alarm(Code.NO_MARGIN, margin(seen)));
        seen.seats().alarm().ifPresent(detail -> alarms.add(new Alarm(Code.SEAT_UNFILLED, detail)));
        if (seen.ordering().fenced()) alarms.add(new Alarm(Code.FENCED, seen.name() + " waits for a new voting key"));
        alarms.addAll(ofStep(seen.name(), seen.clockStepMillis()));
        alarms.addAll(ofTime(seen.follower().certifiedTimeMillis(), seen.wallMillis()));
        Totals totals = seen.totals();
        long heap = Runtime.getRuntime().maxMemory() >> 20;
        if (totals != null && totals.heapNeededMebibytes() > heap) {
            alarms.add(new Alarm(
                    Code.HEAP_TOO_SMALL,
                    seen.name() + " has a heap of " + heap + " MiB, and the banks may grow the state until it needs "
                            + totals.heapNeededMebibytes() + "; restart it"));
        }
        alarms.addAll(ofAudit(seen.name(), seen.catchup()));
        String storeFailure = seen.catchup().storage().storeFailure();
        if (storeFailure != null)
            alarms.add(new Alarm(Code.STORE_FAILING, "the object store of " + seen.name() + ": " + storeFailure));
        // A node that is catching up passes through old rosters, whose troubles may be long over.
        if (seen.membership() != null && seen.catchup().current()) alarms.addAll(inState(seen.membership()));
        return List.copyOf(alarms);
    }

    public static List<Alarm> ofAudit(String name, CatchupStatus catchup) {
        String obstacle = catchup.auditObstacle();
        if (obstacle == null) return List.of();
        return List.of(new Alarm(Code.AUDIT_STUCK, name + " cannot audit the blocks that it skipped: " + obstacle));
    }

    static List<Alarm> ofStep(String name, long stepMillis) {
        if (stepMillis == 0) return List.of();
        return List.of(new Alarm(
                Code.CLOCK_STEPPED,
                "the clock of " + name + " has stepped " + (stepMillis > 0 ? "forward" : "back") + " by "
                        + Math.round(Math.abs(stepMillis) / 1000.0) + " s, and the node does not follow it: set the"
                        + " clock right, or restart the node if it is right now"));
    }

    /// A node cannot tell whether the ledger is ahead or its own clock is behind, and either needs a person.
    static List<Alarm> ofTime(long ledgerMillis, long wallMillis) {
        if (ledgerMillis - AHEAD_MILLIS <= wallMillis) return List.of();
        return List.of(new Alarm(
                Code.TIME_AHEAD,
                "ledger time is ahead of this node's clock: deadlines and holds go by the ledger's, which stands still"
                        + " until the members' clocks reach it"));
    }

    /// What the ledger's own state shows.
    static List<Alarm> inState(Membership.Current now) {
        var alarms = new ArrayList<Alarm>();
        Roster roster = now.state().roster();
        for (Bank bank : roster.banks()) {
            String name = bank.name();
            if (bank.suspended()) alarms.add(new Alarm(Code.BANK_SUSPENDED, name + " is suspended, and cannot pay"));
            if (bank.paymentKeys().isEmpty() || bank.gatewayKeys().isEmpty()) {
                String kind = bank.paymentKeys().isEmpty() ? "payment" : "gateway";
                alarms.add(new Alarm(Code.NO_KEY_IN_FORCE, name + " has no " + kind + " key in force, and cannot pay"));
            }
            if (bank.barred()) alarms.add(new Alarm(Code.BANK_BARRED, name + " is barred from the seats for cheating"));
            if (now.state().hasUsedUpItsEpochs(bank, now.executed()))
                alarms.add(new Alarm(
                        Code.EPOCHS_USED_UP, name + " has ended too many epochs to take a seat or a new key for one"));
        }
        RulesVersion rules = now.state().rules();
        int version = rules.at(now.executed().height());
        if (version < Genesis.LATEST_RULES) {
            String risk = switch (version) {
                case 1 -> "a few banks can exhaust the nodes";
                case 2 -> "a pacs.008 can be paid twice";
                case 3 -> "a suspended bank can pay through its holds";
                default -> "a transfer that a restart ceremony has voided can still pay";
            };
            String next = rules.version() > version
                    ? "version " + rules.version() + " begins at height " + rules.fromHeight()
                    : "switch with 'meridian propose rules " + Genesis.LATEST_RULES + "'";
            alarms.add(new Alarm(
                    Code.OLD_RULES,
                    "the ledger is on version " + version + " of the rules, under which " + risk + "; " + next));
        }
        return alarms;
    }

    private static String margin(Observation seen) {
        List<String> absent = seen.roster().committee().members().stream()
                .filter(member -> member.name().equals(seen.name())
                        ? seen.hasHungDisk()
                        : seen.absentMembers().contains(member))
                .map(Member::name)
                .toList();
        return (seen.quorumMargin() == 0 ? "one more failure stops payments" : "there is no quorum")
                + (absent.isEmpty() ? "" : "; missing: " + String.join(", ", absent));
    }
}
