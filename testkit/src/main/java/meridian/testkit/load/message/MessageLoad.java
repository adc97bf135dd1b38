package meridian.testkit.load.message;

import com.sun.management.OperatingSystemMXBean;
import io.netty.handler.ssl.SslContext;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import meridian.cli.Progress;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.csv.Spellings;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.testkit.load.check.Findings;
import meridian.testkit.load.drive.Load;
import meridian.testkit.load.message.Trace.Fact;
import meridian.testkit.load.report.GatewayCosts;
import meridian.testkit.load.report.Period;
import meridian.testkit.load.report.Waits;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/// One host's part of a run of payments by message.
public final class MessageLoad implements Load {
    /// The generator was late if it held up one payment in a hundred for longer than this.
    private static final double LATE_MS = 10;

    private static final Duration LOOK_EVERY = Duration.ofMillis(5);

    /// A payee needs this long after the last payer has given up, to hear of what had just been paid.
    private static final long LAST_CREDITS_NANOS = 1_000_000_000;

    /// When the run takes place.
    ///
    /// @param startNanos the `System.nanoTime` at which the run starts
    /// @param startHeight the run's payments lie above it
    /// @param drainNanos how long after the period it waits for payments to end
    public record Schedule(long startNanos, long startHeight, Period period, long drainNanos) {}

    private final Scene scene;
    private final Schedule schedule;
    private final Map<Integer, List<Entry>> gateways;
    private final @Nullable SslContext tls;
    private final Audit audit;
    private final Progress progress = new Progress();
    private long cpuNanos;
    private long stoppedNanos;

    /// @param gateways those of this host's banks, by bank index and with the writer first
    public MessageLoad(
            Script script,
            Spellings spellings,
            Schedule schedule,
            Map<Integer, List<Entry>> gateways,
            @Nullable SslContext tls) {
        this.schedule = schedule;
        this.gateways = gateways;
        this.tls = tls;
        var trace = new Trace(script.total());
        scene = new Scene(
                script, spellings, trace, new Findings(), new Causes(), schedule.startNanos, schedule.startHeight);
        audit = new Audit(scene);
    }

    @Override
    public void drive(Stages stages) throws InterruptedException, ExecutionException {
        Period period = schedule.period;
        long lastNanos = period.endNanos() + schedule.drainNanos;
        Terminal.note("warming up");
        try (var systems = new Systems(scene, period, gateways, tls)) {
            sleepUntil(period.startNanos());
            long cpuBefore = processCpuNanos();
            stages.measuring().run();
            sleepUntil(period.endNanos());
            cpuNanos = processCpuNanos() - cpuBefore;
            stages.measured().run();
            finish(systems, Payer.class, lastNanos);
            // The payees serve the other hosts' payers until all of those have stopped too.
            stages.end().agree(highestHeight());
            finish(systems, Payee.class, Math.max(lastNanos, scene.nowNanos() + LAST_CREDITS_NANOS));
            stoppedNanos = scene.nowNanos();
        }
    }

    private void sleepUntil(long nanos) throws InterruptedException {
        while (scene.nowNanos() < nanos) pause();
    }

    private void finish(Systems systems, Class<? extends BankSystem> kind, long lastNanos)
            throws InterruptedException, ExecutionException {
        while (!systems.areDone(kind) && scene.nowNanos() < lastNanos) pause();
        systems.stop(kind);
    }

    private void pause() throws InterruptedException {
        Thread.sleep(LOOK_EVERY);
        progress.report(() ->
                "%d s of %d".formatted(scene.nowNanos() / 1_000_000_000, schedule.period.endNanos() / 1_000_000_000));
    }

    private long highestHeight() {
        long highest = schedule.startHeight;
        for (int payment = 0; payment < scene.script().total(); payment++)
            highest = Math.max(highest, Trace.heightOf(scene.trace().get(payment, Fact.STATUS_PLACE)));
        return highest;
    }

    private static long processCpuNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    }

    @Override
    public void write(Writer out) {
        out.u64(cpuNanos).put(scene.findings()).put(scene.troubles()).put(scene.trace());
    }

    @Override
    public void addAll(Reader other) {
        cpuNanos += other.u64();
        scene.findings().addAll(other);
        scene.troubles().addAll(other);
        scene.trace().addAll(other);
    }

    @Override
    public Traffic traffic() {
        return audit;
    }

    @Override
    public Transcript transcript() {
        return new Transcript(audit.answers(), List.of(), 0, List.of(), List.of(), 0, 0);
    }

    @Override
    public List<String> report(ObjectNode json, GatewayCosts costs, Findings findings) {
        Script script = scene.script();
        List<String> banks = scene.spellings().banks();
        var singles = new Tally(script, scene.trace(), schedule.period, stoppedNanos);
        var lines = new Tally(script, scene.trace(), schedule.period, stoppedNanos);
        for (int bank = 0; bank < script.banks(); bank++) {
            singles.add(script.singlesOf(bank));
            lines.add(script.linesOf(bank));
        }
        json.setAll(singles.toJson(banks));
        if (lines.offered() > 0) json.set("lines", lines.toJson(banks));
        scene.troubles().addTo(json.putObject("troubles"));
        json.put("tls", tls != null);
        putGenerator(json.putObject("generator"), singles, lines);
        costs.addTo(json, banks, bank -> singles.servedAt(bank) + lines.servedAt(bank));
        audit.compareBothSides();
        findings.addAll(scene.findings());

        var failures = new ArrayList<String>();
        long unfinished = singles.unfinished() + lines.unfinished();
        long timedOut = singles.timedOut() + lines.timedOut();
        long openOffers = singles.openOffers() + lines.openOffers();
        if (unfinished > 0) failures.add(unfinished + " payments had no status or no credit in the end");
        if (timedOut > 0) failures.add(timedOut + " payments were rejected because their limit passed");
        if (openOffers > 0) failures.add(openOffers + " payments were rejected, and their payees never heard so");
        return failures;
    }

    private void putGenerator(ObjectNode json, Tally singles, Tally lines) {
        List<Waits> late = List.of(singles.late(), lines.late());
        List<Waits> held = List.of(singles.held(), lines.held());
        json.put("was_late", highestP99(late) > LATE_MS)
                .put("late_p99_ms", highestP99(late))
                .put("late_max_ms", longest(late))
                .put("held_p99_ms", highestP99(held))
                .put("held_max_ms", longest(held));
        GatewayCosts.putCpu(
                json, cpuNanos / 1e9, schedule.period.seconds(), (double) (singles.offered() + lines.offered()));
    }

    private static double highestP99(List<Waits> kinds) {
        return kinds.stream().mapToDouble(waits -> waits.percentileMs(99)).max().orElseThrow();
    }

    private static double longest(List<Waits> kinds) {
        return kinds.stream().mapToDouble(Waits::maxMs).max().orElseThrow();
    }
}
