package meridian.testkit.load;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import meridian.cli.Progress;
import meridian.cli.Terminal;
import meridian.testkit.load.drive.Confirmation;
import meridian.testkit.load.drive.Door;
import meridian.testkit.load.drive.Driver;
import meridian.testkit.load.drive.Feeds;
import meridian.testkit.load.report.Figures;
import meridian.testkit.load.traffic.AnswerLog;
import meridian.testkit.load.traffic.FeedRead;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;

/// One host's part of a run: the load of its own banks, and their feeds.
final class HostRun {
    /// Time for every host to hear of the start.
    private static final long LEAD_NANOS = 200_000_000;

    /// Where the hosts meet after the load.
    interface Ending {
        /// Takes the highest height that this host has seen, and returns the highest that any has.
        long agree(long height) throws InterruptedException, ExecutionException;
    }

    private final Workload workload;
    private final Start start;
    private final Map<Integer, Door> doors;
    private final Traffic traffic;
    private final Figures figures;
    private boolean isMeasuring;

    HostRun(Workload workload, Start start, Map<Integer, Door> doors) {
        this.workload = workload;
        this.start = start;
        this.doors = doors;
        traffic = workload.traffic(start);
        figures = new Figures(traffic, workload.period());
    }

    Traffic traffic() {
        return traffic;
    }

    Figures figures() {
        return figures;
    }

    Transcript drive(Runnable onMeasuring, Ending ending) throws InterruptedException, ExecutionException {
        Terminal.note("warming up");
        Traffic prelude = workload.prelude(start);
        if (prelude != null)
            new Driver(prelude, doors, workload.preludePace(), System.nanoTime())
                    .run(new AnswerLog(), _ -> {}, (_, _, _) -> {});
        long startNanos = System.nanoTime() + LEAD_NANOS;
        var terms = new Feeds.Terms(start.height(), start.accounts(), startNanos, workload.feedIntervalNanos());
        var feeds = new Feeds(workload.followsFeeds() ? doors : Map.of(), terms, traffic, figures);
        var progress = new Progress();
        Transcript load = new Driver(traffic, doors, workload.pace(), startNanos)
                .run(new AnswerLog(workload.followsFeeds()), figures::add, (nowNanos, answered, total) -> {
                    if (!isMeasuring && nowNanos >= workload.period().startNanos()) {
                        isMeasuring = true;
                        onMeasuring.run();
                    }
                    feeds.tend();
                    progress.report(
                            () -> "%d s: %,d of %,d answered".formatted(nowNanos / 1_000_000_000, answered, total));
                });
        figures.giveUp(doors.keySet(), System.nanoTime() - startNanos);
        load.readings().forEach(figures::add);
        long lastHeight =
                ending.agree(Math.max(start.height(), with(load, feeds.soFar()).highestHeight()));
        return Confirmation.of(
                with(load, feeds.finish(lastHeight, workload.pace().drainNanos())),
                traffic,
                doors,
                Duration.ofMinutes(1));
    }

    private static Transcript with(Transcript load, List<FeedRead> feeds) {
        return new Transcript(load.answers(), List.of(), 0, load.readings(), feeds, load.retried(), load.failedReads());
    }
}
