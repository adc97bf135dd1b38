package meridian.testkit.load;

import java.io.IOException;
import java.util.List;
import meridian.cli.csv.Spellings;
import meridian.testkit.load.drive.Pace;
import meridian.testkit.load.message.Script;
import meridian.testkit.load.report.Period;
import meridian.testkit.load.traffic.RateSchedule;
import meridian.testkit.load.traffic.RateSchedule.Step;
import meridian.testkit.load.traffic.ReplayTraffic;
import meridian.testkit.load.traffic.Shape;
import meridian.testkit.load.traffic.SyntheticTraffic;
import meridian.testkit.load.traffic.Traffic;
import org.jspecify.annotations.Nullable;

/// What the options come to: the traffic, its timing and the period that is measured.
final class Workload {
    private final BenchOptions options;
    private final List<String> banks;
    private final @Nullable ReplayTraffic replay;
    private final double seconds;
    private final double meanRate;
    private final double warmupSeconds;

    Workload(BenchOptions options, Spellings spellings) throws IOException {
        options.validate();
        this.options = options;
        banks = spellings.banks();
        long limitNanos = options.seconds > 0 ? nanos(options.seconds) : Long.MAX_VALUE;
        replay = options.replay == null ? null : new ReplayTraffic(options.replay, spellings, limitNanos);
        seconds =
                replay == null ? options.seconds : Math.max(options.seconds, (replay.lastDueNanos() + 1_000_000) / 1e9);
        meanRate = replay == null
                ? RateSchedule.of(0, options.pattern(), seconds).meanRate()
                : replay.total() / Math.max(1, seconds);
        warmupSeconds = options.warmupSecondsAt(meanRate);
    }

    Traffic traffic(Start start) {
        if (replay != null) return replay;
        var schedule = RateSchedule.of(warmupSeconds, options.lull(), options.pattern(), seconds);
        return new SyntheticTraffic(start.accounts(), schedule, options.shape(), start.seed(), start.idSalt());
    }

    /// The lines of files go at a steady rate, whatever the single payments do.
    Script script(Start start) {
        Start apart = start.apart(2);
        var steady = List.of(new Step(options.linesRate, period().endNanos() / 1e9));
        var schedule = RateSchedule.of(warmupSeconds, steady, period().endNanos() / 1e9 - warmupSeconds);
        Traffic lines = new SyntheticTraffic(
                start.accounts(), schedule, options.shape().withoutTinyBank(), apart.seed(), apart.idSalt());
        return new Script(traffic(start), lines, options.habits(), start.seed(), start.idSalt());
    }

    /// Their names, by index.
    List<String> banks() {
        return banks;
    }

    /// A replay's outcomes must depend on its file alone, so it is warmed up apart, by transfers that move no money.
    @Nullable
    Traffic prelude(Start start) {
        if (replay == null || warmupSeconds == 0) return null;
        var schedule = RateSchedule.of(warmupSeconds, List.of(new Step(meanRate, 1)), 0);
        return new SyntheticTraffic(start.accounts(), schedule, Shape.ALL_DECLINED, start.seed(), start.idSalt());
    }

    Pace preludePace() {
        return new Pace(options.batch, false, 0, nanos(warmupSeconds), nanos(options.drainSeconds));
    }

    Period period() {
        double lullSeconds = options.lull().stream().mapToDouble(Step::seconds).sum();
        return new Period(
                replay == null ? nanos(warmupSeconds + lullSeconds) : 0,
                nanos(seconds),
                options.stepMillis * 1_000_000L);
    }

    Pace pace() {
        double readsPerTransfer = meanRate > 0 ? options.readRate / meanRate : 0;
        return new Pace(
                options.batch, !options.noRetry, readsPerTransfer, period().endNanos(), nanos(options.drainSeconds));
    }

    boolean followsFeeds() {
        return options.feeds;
    }

    long feedIntervalNanos() {
        return options.feedMillis * 1_000_000L;
    }

    /// Equal on two hosts if they would make the same traffic.
    String terms() {
        return List.of(
                        options.pattern(),
                        options.lull(),
                        options.shape(),
                        period(),
                        meanRate,
                        options.plainRate,
                        options.linesRate,
                        options.habits(),
                        options.via == BenchOptions.Via.MESSAGES,
                        options.feeds)
                .toString();
    }

    private static long nanos(double seconds) {
        return Math.round(seconds * 1e9);
    }
}
