package meridian.cli.consortium;

import static meridian.protocol.wire.MalformedException.require;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;

/// A switch of the rules by delay. The ledger takes only a height, since that is all that the release before can read,
/// and nobody knows what the height will be once the banks have approved. So they approve many, ever further apart,
/// and `enact` takes the first that is far enough ahead.
final class Ladder {
    private static final long SMALLEST_STEP = 10;

    /// A step is this part of the way up from the bottom, so a switch is late by at most that part of the blocks since
    /// it was proposed.
    private static final long STEP_DIVISOR = 25;

    /// Faster than any ledger makes them.
    private static final long BLOCKS_A_SECOND = 1000;

    private static final Duration SHORTEST_DELAY = Duration.ofSeconds(2);
    private static final Duration LONGEST_DELAY = Duration.ofDays(1);
    private static final Pattern DELAY = Pattern.compile("([0-9]{1,9})([smh])");

    private Ladder() {}

    /// From above `height`, as far as a ledger can get in that time.
    static List<Change.SwitchRules> rungs(int version, long height, Duration life) {
        var rungs = new ArrayList<Change.SwitchRules>();
        long top = life.plus(LONGEST_DELAY).toSeconds() * BLOCKS_A_SECOND;
        for (long up = SMALLEST_STEP; up < top; up += Math.max(SMALLEST_STEP, up / STEP_DIVISOR))
            rungs.add(new Change.SwitchRules(version, height + up));
        return rungs;
    }

    static Optional<Proposal> firstFrom(long height, List<Proposal> rungs) {
        return rungs.stream().filter(rung -> heightOf(rung) >= height).min(Comparator.comparingLong(Ladder::heightOf));
    }

    static long heightOf(Proposal rung) {
        return ((Change.SwitchRules) rung.change()).fromHeight();
    }

    static Duration parseDelay(String text) {
        Matcher parts = DELAY.matcher(text);
        require(parts.matches(), "a delay is written like 30s, 10m or 2h");
        ChronoUnit unit = switch (parts.group(2)) {
            case "s" -> ChronoUnit.SECONDS;
            case "m" -> ChronoUnit.MINUTES;
            default -> ChronoUnit.HOURS;
        };
        return requireDelay(Duration.of(Long.parseLong(parts.group(1)), unit));
    }

    static Duration requireDelay(Duration delay) {
        require(
                delay.compareTo(SHORTEST_DELAY) >= 0 && delay.compareTo(LONGEST_DELAY) <= 0,
                "a delay is from 2s to 24h");
        return delay;
    }
}
