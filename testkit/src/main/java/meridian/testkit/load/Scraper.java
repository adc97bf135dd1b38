package meridian.testkit.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ProcessKind;
import meridian.testkit.load.report.Breakdown;
import meridian.testkit.load.report.GatewayCosts;
import meridian.testkit.load.report.Scrape;

/// Reads the metrics of every gateway, member and standby, on whatever host, before and after the measured period. A
/// process that misses either reading is left out.
final class Scraper {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final Cluster cluster;
    private final ClusterHttp http;
    private final List<Entry> gateways;
    private final List<Entry> nodes;
    private Map<Entry, CompletableFuture<Optional<Scrape>>> first = Map.of();
    private long beganNanos;
    private double seconds;
    private Breakdown breakdown = new Breakdown(List.of(), List.of());

    Scraper(Cluster cluster, ClusterHttp http) {
        this.cluster = cluster;
        this.http = http;
        gateways = cluster.gatewayProcesses();
        nodes = cluster.nodes().stream()
                .filter(node -> node.kind() != ProcessKind.WATCHER)
                .toList();
    }

    /// Counts from now, and does not wait.
    void begin() {
        beganNanos = System.nanoTime();
        first = scrapeAll();
    }

    void end() {
        seconds = (System.nanoTime() - beganNanos) / 1e9;
        var last = scrapeAll();
        breakdown = new Breakdown(counted(gateways, last), counted(nodes, last));
    }

    Breakdown breakdown() {
        return breakdown;
    }

    GatewayCosts costs() {
        List<Scrape> read = breakdown.gateways();
        if (read.size() < gateways.size()) return GatewayCosts.UNKNOWN;
        return new GatewayCosts(
                IntStream.range(0, read.size())
                        .mapToObj(i -> new GatewayCosts.Usage(
                                Stream.concat(cluster.gateways().stream(), cluster.file().spares().stream())
                                        .filter(entry -> entry.name()
                                                .equals(gateways.get(i).name()))
                                        .map(Entry::bank)
                                        .collect(toSet()),
                                read.get(i).cpuSeconds(),
                                read.get(i).allocatedBytes()))
                        .toList(),
                seconds);
    }

    private List<Scrape> counted(List<Entry> processes, Map<Entry, CompletableFuture<Optional<Scrape>>> last) {
        return processes.stream()
                .flatMap(process ->
                        await(first, process)
                                .flatMap(before -> await(last, process).map(after -> after.since(before)))
                                .stream())
                .toList();
    }

    private static Optional<Scrape> await(Map<Entry, CompletableFuture<Optional<Scrape>>> reading, Entry process) {
        return Optional.ofNullable(reading.get(process)).flatMap(CompletableFuture::join);
    }

    private Map<Entry, CompletableFuture<Optional<Scrape>>> scrapeAll() {
        var reading = new HashMap<Entry, CompletableFuture<Optional<Scrape>>>();
        Stream.concat(gateways.stream(), nodes.stream()).forEach(process -> reading.put(process, scrape(process)));
        return reading;
    }

    private CompletableFuture<Optional<Scrape>> scrape(Entry process) {
        return http.probe(process, "/metrics", PATIENCE)
                .thenApply(answer -> answer.filter(response -> response.statusCode() == 200)
                        .map(response -> Scrape.parse(new String(response.body(), UTF_8))));
    }
}
