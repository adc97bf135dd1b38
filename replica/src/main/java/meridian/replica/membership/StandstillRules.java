package meridian.replica.membership;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import meridian.protocol.act.Act;
import meridian.protocol.act.Attestation;
import meridian.protocol.act.Moment;
import meridian.protocol.act.Wait;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.roster.Roster;

/// Allowances refill with ledger time, which stands still after clocks have been fast, until they reach it again. That
/// may take years. So the members say how long they have waited, and the allowances refill by that.
final class StandstillRules {
    /// Kept among the allowances, until every wait that began before the last refill is stale anyway.
    private static final String LAST_REFILL = "standstill";

    private StandstillRules() {}

    /// One of f+1 waits is honest, so the shortest has really passed.
    static Deadlines refilled(
            MembershipRecords records, Roster roster, Act.Standstill act, Moment now, SigningDomain domain) {
        List<Wait> waits = act.waits().stream().map(Wait.Signed::statement).toList();
        int needed = roster.committee().faults() + 1;
        require(
                waits.size() == needed
                        && waits.stream().map(Wait::node).distinct().count() == needed,
                "a standstill takes the word of f+1 members");
        require(isAnyInUse(records, now), "every allowance is full");
        require(
                act.waits().stream().allMatch(signed -> counts(signed, records, roster, now, domain)),
                "a wait is stale or forged");
        int millis = waits.stream().mapToInt(Wait::millis).min().orElseThrow();
        return records.allowances()
                .earlierBy(millis)
                .with(LAST_REFILL, now.ticks() + Attestation.FRESH_TICKS, now.ticks());
    }

    /// No time counts twice, or towards an allowance that was spent after it had passed.
    static boolean counts(
            Wait.Signed signed, MembershipRecords records, Roster roster, Moment now, SigningDomain domain) {
        long sinceTicks = signed.statement().since().ticks();
        long refilledTicks = records.allowances().byName().getOrDefault(LAST_REFILL, 0L) - Attestation.FRESH_TICKS;
        long enactedTicks = records.enactments().isEmpty()
                ? 0
                : records.enactments().getLast().at().ticks();
        return sinceTicks >= Math.max(refilledTicks, enactedTicks) && signed.holds(roster, now, domain);
    }

    static boolean isAnyInUse(MembershipRecords records, Moment now) {
        return records.allowances().byName().entrySet().stream()
                .anyMatch(entry -> !entry.getKey().equals(LAST_REFILL) && entry.getValue() > now.ticks());
    }
}
