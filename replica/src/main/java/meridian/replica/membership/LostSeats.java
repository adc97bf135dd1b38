package meridian.replica.membership;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.Enactment;
import meridian.protocol.act.Moment;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;

/// Who has lost a seat, by the ledger's list of acts. A node that lost or gave up one is on probation, for twice as
/// long with each such loss in a day. Otherwise a good location would win a failing or lying node seat after seat.
final class LostSeats {
    private static final long REMEMBERED_TICKS = Duration.ofDays(1).toMillis();
    private static final int MAX_DOUBLINGS = 12;

    /// A restart cures an outage, but seldom slowness or wrong results.
    private static final int STRIKES_FOR_BAD_WORK = 4;

    private record Losses(long ageTicks, int strikes) {}

    private final Map<String, Long> lastHeights = new HashMap<>();
    private final Map<String, Losses> failures = new HashMap<>();
    private final long firstProbationTicks;

    LostSeats(List<Enactment> enactments, Parameters parameters, Standstills standstills, Moment now) {
        firstProbationTicks = parameters.get(Parameter.ABSENCE_MILLIS);
        for (Enactment enactment : enactments) {
            if (enactment.deed() instanceof Enactment.Swapped swapped)
                add(swapped, enactment.at(), standstills.ageTicks(enactment.at(), now));
        }
    }

    /// Zero if it never lost one.
    long lastHeightOf(String node) {
        return lastHeights.getOrDefault(node, 0L);
    }

    boolean isOnProbation(String node) {
        Losses losses = failures.get(node);
        return losses != null
                && losses.ageTicks() < firstProbationTicks << Math.min(losses.strikes() - 1, MAX_DOUBLINGS);
    }

    private void add(Enactment.Swapped swapped, Moment at, long ageTicks) {
        lastHeights.put(swapped.leaving(), at.height());
        Complaint complaint = swapped.complaint();
        int strikes = complaint == null ? 1 : strikesFor(complaint.reason());
        if (strikes == 0 || ageTicks > REMEMBERED_TICKS) return;
        failures.merge(
                swapped.leaving(),
                new Losses(ageTicks, strikes),
                (earlier, last) -> new Losses(last.ageTicks(), earlier.strikes() + last.strikes()));
    }

    private static int strikesFor(Complaint.Reason reason) {
        return switch (reason) {
            case SILENT, ABSENT -> 1;
            case CONTRADICTING, SLOW -> STRIKES_FOR_BAD_WORK;
            case CROWDED -> 0;
        };
    }
}
