package meridian.cli.cluster;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.cli.CommandFailure;
import meridian.cli.Progress;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.protocol.json.Json;

/// Starts processes and watches them come up. One that exits instead is reported with its own reason.
public final class Startup {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(100);

    /// Counted from the last process that came up, so a large cluster on a small machine has the time it needs.
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Cluster cluster;
    private final Processes processes;
    private final Map<Entry, Process> started = new LinkedHashMap<>();

    public Startup(Cluster cluster) {
        this.cluster = cluster;
        this.processes = new Processes(cluster);
    }

    /// Starts those that are not running, and returns once all are serving. On failure it stops what it started.
    public void bringUp(List<Entry> wanted) throws IOException, InterruptedException {
        try {
            start(wanted, true);
        } catch (IOException | RuntimeException e) {
            started.values().forEach(Process::destroyForcibly);
            for (Process process : started.values()) process.waitFor();
            throw e;
        }
    }

    /// Starts those that are not running, and returns once all take calls, however far behind they are.
    public void startListening(List<Entry> wanted) throws IOException, InterruptedException {
        start(wanted, false);
    }

    /// Returns once all are serving, whoever started them.
    public void awaitServing(List<Entry> wanted) throws IOException, InterruptedException {
        await(wanted, true);
    }

    private void start(List<Entry> wanted, boolean untilServing) throws IOException, InterruptedException {
        Optional<StartupCache> cache = StartupCache.ofThisBuild();
        boolean isFirstStart = cluster.processes().stream().map(cluster::logOf).noneMatch(Files::exists);
        if (cache.isPresent() && isFirstStart) cache.get().makeIfPossible();
        for (Entry process : wanted) {
            if (processes.find(process).isEmpty()) started.put(process, processes.start(process));
        }
        await(wanted, untilServing);
        if (cache.isPresent() && !isFirstStart) cache.get().makeInBackground();
    }

    private void await(List<Entry> wanted, boolean untilServing) throws IOException, InterruptedException {
        var progress = new Progress();
        var waiting = new ArrayList<>(wanted);
        long lastArrivalNanos = System.nanoTime();
        try (var http = new ClusterHttp(cluster)) {
            while (true) {
                if (waiting.removeAll(ready(http, waiting, untilServing))) lastArrivalNanos = System.nanoTime();
                requireAlive();
                started.forEach(
                        (process, child) -> Priority.applyToSession(Priority.niceness(cluster, process), child.pid()));
                if (waiting.isEmpty()) return;
                if (System.nanoTime() - lastArrivalNanos > PATIENCE.toNanos()) throw stuck(waiting.getFirst());
                progress.report(() -> (wanted.size() - waiting.size()) + " of " + wanted.size() + " processes are up");
                Thread.sleep(POLL);
            }
        }
    }

    private static List<Entry> ready(ClusterHttp http, List<Entry> waiting, boolean untilServing) {
        var probes = waiting.stream()
                .map(process -> http.probe(process, "/health", PROBE_TIMEOUT))
                .toList();
        var ready = new ArrayList<Entry>();
        for (int i = 0; i < probes.size(); i++) {
            Entry process = waiting.get(i);
            probes.get(i)
                    .join()
                    .filter(health -> health.statusCode() == 200 || (!untilServing && takesCalls(process, health)))
                    .ifPresent(_ -> ready.add(process));
        }
        return ready;
    }

    /// A gateway listens while it is still opening its data, and turns callers away until that is done.
    private static boolean takesCalls(Entry process, HttpResponse<byte[]> health) {
        if (health.statusCode() != 503) return false;
        return process.kind() != ProcessKind.GATEWAY
                || !Json.text(Json.parse(health.body()), "error").equals("starting");
    }

    private void requireAlive() throws IOException {
        for (Map.Entry<Entry, Process> child : started.entrySet()) {
            if (child.getValue().isAlive()) continue;
            throw new CommandFailure(child.getKey() + " could not start: " + processes.lastWords(child.getKey()));
        }
    }

    private CommandFailure stuck(Entry process) {
        return new CommandFailure(
                process + " is not serving after " + PATIENCE.toSeconds() + " s; see " + cluster.logOf(process));
    }
}
