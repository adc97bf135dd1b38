package meridian.testkit.load.traffic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The rate of all banks together, over time.
public final class RateSchedule {
    private static final int RAMP_STEPS = 8;

    /// A stretch at one rate, which may be zero.
    public record Step(double perSecond, double seconds) {
        public Step {
            if (!(perSecond >= 0 && seconds >= 0.001) || Double.isInfinite(perSecond * seconds)) {
                throw new IllegalArgumentException("a rate cannot be negative, and a step lasts at least 0.001 s");
            }
        }

        /// Reads `60000x2.5`.
        public static Step parse(String text) {
            String[] parts = text.split("x", -1);
            if (parts.length != 2) throw new IllegalArgumentException("a step is RATExSECONDS, such as 60000x5");
            return new Step(Double.parseDouble(parts[0]), Double.parseDouble(parts[1]));
        }
    }

    // One element for each step that is not silent.
    private final double[] startSeconds;
    private final double[] countsBefore;
    private final double[] rates;
    private final double total;
    private final double seconds;

    public RateSchedule(List<Step> steps) {
        int busy = (int) steps.stream().filter(step -> step.perSecond > 0).count();
        startSeconds = new double[busy];
        countsBefore = new double[busy];
        rates = new double[busy];
        double elapsed = 0;
        double count = 0;
        int next = 0;
        for (Step step : steps) {
            if (step.perSecond > 0) {
                startSeconds[next] = elapsed;
                countsBefore[next] = count;
                rates[next++] = step.perSecond;
            }
            elapsed += step.seconds;
            count += step.perSecond * step.seconds;
        }
        total = count;
        seconds = elapsed;
    }

    /// A warm-up that climbs to the pattern's mean rate in its first half, and then the pattern, repeated or cut to
    /// fill `seconds`. The climb keeps code that is not yet compiled from building a backlog.
    public static RateSchedule of(double warmupSeconds, List<Step> pattern, double seconds) {
        return of(warmupSeconds, List.of(), pattern, seconds);
    }

    /// The same, with a lull between the warm-up and the pattern.
    public static RateSchedule of(double warmupSeconds, List<Step> lull, List<Step> pattern, double seconds) {
        var steps = new ArrayList<Step>();
        if (warmupSeconds > 0) {
            double rate = new RateSchedule(pattern).meanRate();
            for (int i = 1; i <= RAMP_STEPS; i++) {
                steps.add(new Step(rate * i * i / (RAMP_STEPS * RAMP_STEPS), warmupSeconds / 2 / RAMP_STEPS));
            }
            steps.add(new Step(rate, warmupSeconds / 2));
        }
        steps.addAll(lull);
        double left = seconds;
        for (int i = 0; left >= 0.001; i++) {
            Step step = pattern.get(i % pattern.size());
            steps.add(new Step(step.perSecond, Math.min(step.seconds, left)));
            left -= step.seconds;
        }
        return new RateSchedule(steps);
    }

    public double total() {
        return total;
    }

    public double meanRate() {
        return total / seconds;
    }

    /// When `count` transfers have fallen due.
    public long nanosAt(double count) {
        int found = Arrays.binarySearch(countsBefore, count);
        int step = found >= 0 ? found : -found - 2;
        return (long) ((startSeconds[step] + (count - countsBefore[step]) / rates[step]) * 1e9);
    }
}
