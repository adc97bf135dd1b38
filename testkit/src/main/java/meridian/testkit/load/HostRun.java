package meridian.testkit.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import meridian.cli.Progress;
import meridian.cli.Terminal;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.testkit.load.check.Findings;
import meridian.testkit.load.drive.Confirmation;
import meridian.testkit.load.drive.Door;
import meridian.testkit.load.drive.Driver;
import meridian.testkit.load.drive.Feeds;
import meridian.testkit.load.drive.Load;
import meridian.testkit.load.report.Figures;
import meridian.testkit.load.report.GatewayCosts;
import meridian.testkit.load.report.Report;
import meridian.testkit.load.traffic.AnswerLog;
import meridian.testkit.load.traffic.FeedRead;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;
import tools.jackson.databind.node.ObjectNode;

/// One host's part of a run of transfers: the load of its own banks, and their feeds.
final class HostRun implements Load {
    /// Time for every host to hear of the start.
    static final long LEAD_NANOS = 200_000_000;

    private final Workload workload;
    private final Start start;
    private final Map<Integer, Door> doors;
    private final Traffic traffic;
    private final Figures figures;
    private final List<Transcript> transcripts = new ArrayList<>();
    private boolean isMeasuring;
    private long lastHeight;

    HostRun(Workload workload, Start start, Map<Integer, Door> doors) {
        this.workload = workload;
        this.start = start;
        this.doors = doors;
        traffic = workload.traffic(start);
        figures = new Figures(traffic, workload.period());
    }

    @Override
    public void drive(Stages stages) throws InterruptedException, ExecutionException {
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
                        stages.measuring().run();
                    }
                    feeds.tend();
                    progress.report(
                            () -> "%d s: %,d of %,d answered".formatted(nowNanos / 1_000_000_000, answered, total));
                });
        figures.giveUp(doors.keySet(), System.nanoTime() - startNanos);
        load.readings().forEach(figures::add);
        stages.measured().run();
        lastHeight = stages.end()
                .agree(Math.max(start.height(), with(load, feeds.soFar()).highestHeight()));
        transcripts.add(Confirmation.of(
                with(load, feeds.finish(lastHeight, workload.pace().drainNanos())),
                traffic,
                doors,
                Duration.ofMinutes(1)));
    }

    @Override
    public void write(Writer out) {
        out.put(figures).put(transcript());
    }

    @Override
    public void addAll(Reader other) {
        figures.addAll(other);
        transcripts.add(Transcript.read(other));
    }

    @Override
    public Traffic traffic() {
        return traffic;
    }

    @Override
    public Transcript transcript() {
        if (transcripts.size() > 1) {
            Transcript merged = Transcript.merge(transcripts);
            transcripts.clear();
            transcripts.add(merged);
        }
        return transcripts.getFirst();
    }

    @Override
    public List<String> report(ObjectNode json, GatewayCosts costs, Findings findings) {
        json.setAll(Report.of(figures, transcript(), workload.banks()));
        long feedsBehind = Report.addFeeds(json, transcript().feeds(), figures.credits(), lastHeight);
        long unfinished = figures.all().unfinished() + figures.unfinishedInWarmup();
        var failures = new ArrayList<String>();
        if (unfinished > 0) failures.add(unfinished + " transfers had no certified outcome in the end");
        if (feedsBehind > 0) failures.add(feedsBehind + " banks had not read their feeds to the end");
        return failures;
    }

    private static Transcript with(Transcript load, List<FeedRead> feeds) {
        return new Transcript(load.answers(), List.of(), 0, load.readings(), feeds, load.retried(), load.failedReads());
    }
}
