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

    private record Losses(long lastTicks, int strikes) {}

    private final Map<String, Long> lastHeights = new HashMap<>();
    private final Map<String, Losses> failures = new HashMap<>();
    private final long firstProbationTicks;
    private final long nowTicks;

    LostSeats(List<Enactment> enactments, Parameters parameters, Moment now) {
        firstProbationTicks = parameters.get(Parameter.ABSENCE_MILLIS);
        nowTicks = now.ticks();
        for (Enactment enactment : enactments) {
            if (enactment.deed() instanceof Enactment.Swapped swapped) add(swapped, enactment.at());
        }
    }

    /// Zero if it never lost one.
    long lastHeightOf(String node) {
        return lastHeights.getOrDefault(node, 0L);
    }

    boolean isOnProbation(String node) {
        Losses losses = failures.get(node);
        return losses != null
                && nowTicks - losses.lastTicks() < firstProbationTicks << Math.min(losses.strikes() - 1, MAX_DOUBLINGS);
    }

    private void add(Enactment.Swapped swapped, Moment at) {
        lastHeights.put(swapped.leaving(), at.height());
        Complaint complaint = swapped.complaint();
        int strikes = complaint == null ? 1 : strikesFor(complaint.reason());
        if (strikes == 0 || nowTicks - at.ticks() > REMEMBERED_TICKS) return;
        failures.merge(
                swapped.leaving(),
                new Losses(at.ticks(), strikes),
                (earlier, last) -> new Losses(last.lastTicks(), earlier.strikes() + last.strikes()));
    }

    private static int strikesFor(Complaint.Reason reason) {
        return switch (reason) {
            case SILENT, ABSENT -> 1;
            case CONTRADICTING, SLOW -> STRIKES_FOR_BAD_WORK;
            case CROWDED -> 0;
        };
    }
}
