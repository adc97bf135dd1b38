package meridian.testkit.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ProcessKind;
import meridian.testkit.load.report.Breakdown;
import meridian.testkit.load.report.Scrape;

/// Reads the metrics of every gateway, member and standby, on whatever host, before and after the measured period. A
/// process that misses either reading is left out.
final class Scraper {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final ClusterHttp http;
    private final List<Entry> gateways;
    private final List<Entry> nodes;
    private Map<Entry, CompletableFuture<Optional<Scrape>>> first = Map.of();
    private Breakdown breakdown = new Breakdown(List.of(), List.of());

    Scraper(Cluster cluster, ClusterHttp http) {
        this.http = http;
        gateways = cluster.gatewayProcesses();
        nodes = cluster.nodes().stream()
                .filter(node -> node.kind() != ProcessKind.WATCHER)
                .toList();
    }

    /// Counts from now, and does not wait.
    void begin() {
        first = scrapeAll();
    }

    void end() {
        var last = scrapeAll();
        breakdown = new Breakdown(counted(gateways, last), counted(nodes, last));
    }

    Breakdown breakdown() {
        return breakdown;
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
