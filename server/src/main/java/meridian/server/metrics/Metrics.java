package meridian.server.metrics;

import com.sun.management.ThreadMXBean;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import meridian.protocol.crypto.Signer;
import meridian.protocol.json.Json;
import meridian.protocol.message.Lane;
import meridian.protocol.stage.Stage;
import meridian.protocol.stage.StageTotals;
import meridian.server.http.Response;
import meridian.server.process.JsonLog;
import meridian.transport.network.TlsNetwork;
import meridian.transport.network.Traffic;

/// A process's metrics. Nearly all are read from their source when Prometheus asks, so they cost nothing in between.
/// Names are given without the `meridian.` in front.
public final class Metrics {
    private static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";
    private static final Duration[] LATENCY_BUCKETS = LongStream.of(
                    5, 10, 25, 50, 75, 100, 150, 250, 500, 1000, 2500, 10_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    /// Micrometer holds the source of a counter weakly.
    private final Map<Meter.Id, DoubleSupplier> sources = new ConcurrentHashMap<>();

    /// Starts with the JVM's own metrics, and those of the device that holds `data`.
    public Metrics(Path data) {
        List.of(new JvmMemoryMetrics(), new ProcessorMetrics(), new FileDescriptorMetrics(), new UptimeMetrics())
                .forEach(binder -> binder.bindTo(registry));
        Tags build = Tags.of("build", Build.THIS.release(), "rules_known", Integer.toString(Build.THIS.rulesKnown()));
        gauge("build.info", "Always 1. Its labels name the release, and the last rules that it knows", build, () -> 1);
        File folder = data.toFile();
        gauge("disk.free.bytes", "Space left for the data folder", Tags.empty(), folder::getUsableSpace);
        gauge("disk.size.bytes", "Size of the data folder's device", Tags.empty(), folder::getTotalSpace);
        counter(
                "heap.allocated.bytes",
                "All that its threads have taken of the heap",
                Tags.empty(),
                () -> ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getTotalThreadAllocatedBytes());
        counter(
                "log.dropped.lines",
                "Lines that the log's reader was too slow for",
                Tags.empty(),
                JsonLog::droppedLines);
    }

    public MeterRegistry registry() {
        return registry;
    }

    public void gauge(String name, String help, Tags tags, DoubleSupplier value) {
        Gauge.builder("meridian." + name, value::getAsDouble)
                .description(help)
                .tags(tags)
                .register(registry);
    }

    /// The same, unless that series is there already.
    public void gaugeIfAbsent(String name, String help, Tags tags, DoubleSupplier value) {
        var id = new Meter.Id("meridian." + name, tags, null, null, Meter.Type.GAUGE);
        if (sources.putIfAbsent(id, value) == null) gauge(name, help, tags, value);
    }

    public void counter(String name, String help, Tags tags, DoubleSupplier total) {
        var counter = FunctionCounter.builder("meridian." + name, total, DoubleSupplier::getAsDouble)
                .description(help)
                .tags(tags)
                .register(registry);
        sources.putIfAbsent(counter.getId(), total);
    }

    public void forgetCounter(String name, Tags tags) {
        var id = new Meter.Id("meridian." + name, tags, null, null, Meter.Type.COUNTER);
        registry.remove(id);
        sources.remove(id);
    }

    /// Drops every series with this value for a tag, so that another source can take its place.
    public void forget(String tag, String value) {
        for (Meter meter : registry.getMeters()) {
            if (!value.equals(meter.getId().getTag(tag))) continue;
            registry.remove(meter);
            sources.remove(meter.getId());
        }
    }

    public Timer latency(String name, String help, Tags tags) {
        return Timer.builder("meridian." + name)
                .description(help)
                .tags(tags)
                .serviceLevelObjectives(LATENCY_BUCKETS)
                .register(registry);
    }

    /// The counters `NAME.seconds`, for each `stage`, and `NAME.operations`. The ratio of their rates is a mean.
    public void stages(String name, List<Stage> stages, Tags tags, Supplier<StageTotals> totals) {
        counter(
                name + ".operations",
                "Operations whose stages were timed",
                tags,
                () -> totals.get().operations());
        for (Stage stage : stages) {
            counter(
                    name + ".seconds",
                    "The time that all operations together spent in the stage",
                    tags.and("stage", Json.nameOf(stage)),
                    () -> totals.get().secondsIn(stage));
        }
    }

    /// Gauges whose tags come and go.
    public MultiGauge gauges(String name, String help) {
        return MultiGauge.builder("meridian." + name).description(help).register(registry);
    }

    public void watchKey(Supplier<Signer> key, Tags tags) {
        gauge(
                "key.available",
                "0 while the key's device does not sign",
                tags,
                () -> key.get().isAvailable() ? 1 : 0);
    }

    public void watch(TlsNetwork network, Tags tags) {
        gauge("network.connections", "Open connections", tags, network::connectionCount);
        gauge(
                "network.unreachable",
                "Nodes that cannot be reached",
                tags,
                () -> network.problems().size());
        counter("network.refusals", "Callers that were turned away", tags, network::refusals);
        for (Lane lane : Lane.values()) {
            Traffic traffic = network.traffic(lane);
            Tags ofLane = tags.and("lane", Json.nameOf(lane));
            counter("network.sent.messages", "Messages sent", ofLane, traffic::sentMessages);
            counter("network.sent.bytes", "Bytes sent, before TLS", ofLane, traffic::sentBytes);
            counter("network.received.messages", "Messages received", ofLane, traffic::receivedMessages);
            counter("network.received.bytes", "Bytes received, after TLS", ofLane, traffic::receivedBytes);
            counter(
                    "network.dropped.messages",
                    "Messages not sent: queue full or no peer",
                    ofLane,
                    traffic::droppedMessages);
        }
    }

    /// The answer to `GET /metrics`.
    public Response scrape() {
        return Response.text(200, CONTENT_TYPE, registry.scrape());
    }

    /// The same, without the series that have another value for this tag.
    public Response scrapeOnly(String tag, String value) {
        var others = Pattern.compile("[{,]" + Pattern.quote(tag) + "=\"(?!" + Pattern.quote(value) + "\")");
        String kept = registry.scrape()
                .lines()
                .filter(others.asPredicate().negate())
                .collect(Collectors.joining("\n", "", "\n"));
        return Response.text(200, CONTENT_TYPE, kept);
    }
}
