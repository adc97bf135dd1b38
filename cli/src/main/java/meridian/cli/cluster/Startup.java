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
import java.util.function.UnaryOperator;
import meridian.cli.CommandFailure;
import meridian.cli.Progress;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.gateway.api.Api;
import meridian.gateway.store.SandboxFile;
import org.jspecify.annotations.Nullable;

/// Starts processes and watches them come up. One that exits instead is reported with its own reason.
public final class Startup {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration WARMING_POLL = Duration.ofMillis(500);

    /// Counted from the last process or bank that came up, so a large cluster on a small machine has the time it needs.
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /// For this long nodes are asked only once the gateways serve. Their answers would take the CPU from their loading.
    private static final Duration GATEWAYS_FIRST = Duration.ofSeconds(10);

    /// From so many on they take longer to open than the nodes, and progress is shown in banks too.
    private static final int MANY_BANKS = 50;

    private final Cluster cluster;
    private final Processes processes;
    private final Optional<StartupCache> cache = StartupCache.ofThisBuild();
    private boolean isFirstStart;
    private final Map<Entry, Process> started = new LinkedHashMap<>();

    public Startup(Cluster cluster) {
        this.cluster = cluster;
        this.processes = new Processes(cluster);
        this.isFirstStart = cluster.processes().stream().map(cluster::logOf).noneMatch(Files::exists);
    }

    /// Starts those that are not running, and returns once all are serving. A failure stops nothing: a node that waits
    /// for a quorum is part of it.
    public void bringUp(List<Entry> wanted) throws IOException, InterruptedException {
        bringUp(wanted, _ -> List.of());
    }

    /// The same, where `hopeless` picks, among those that keep it waiting, any that it should not wait for.
    public void bringUp(List<Entry> wanted, UnaryOperator<List<Entry>> hopeless)
            throws IOException, InterruptedException {
        List<Entry> launched = launch(wanted);
        try (var http = new ClusterHttp(cluster)) {
            var banks = cluster.gateways().size() >= MANY_BANKS ? new ServingBanks(cluster, wanted, http) : null;
            await(wanted, banks, this::listening);
            long listeningNanos = System.nanoTime();
            await(wanted, banks, waiting -> {
                boolean isEarly = System.nanoTime() - listeningNanos < GATEWAYS_FIRST.toNanos();
                List<Entry> healthy = healthy(http, isEarly ? gatewaysIfAny(waiting) : waiting);
                return healthy.isEmpty() ? hopeless.apply(waiting) : healthy;
            });
            if (launched.stream().allMatch(process -> process.kind() == ProcessKind.GATEWAY)) awaitWarm(http, launched);
        }
        makeCacheInBackground();
    }

    /// Gateways that are started by themselves are being replaced in turn, so their writers may be stopped next. A cold
    /// spare needs several times the CPU for the load that it then gets.
    private void awaitWarm(ClusterHttp http, List<Entry> gateways) throws IOException, InterruptedException {
        for (Entry gateway : gateways) {
            if (!mayBeWarming(http, gateway)) continue;
            Terminal.note(gateway + " serves as a spare, and is warming up to take over");
            long endNanos = System.nanoTime() + PATIENCE.toNanos();
            while (System.nanoTime() - endNanos < 0 && mayBeWarming(http, gateway)) {
                tend();
                Thread.sleep(WARMING_POLL);
            }
        }
    }

    private static boolean mayBeWarming(ClusterHttp http, Entry gateway) {
        return http.probe(gateway, "/health", PROBE_TIMEOUT)
                .join()
                .map(health -> health.headers().firstValue(Api.WARMING_HEADER).isPresent())
                .orElse(true);
    }

    /// Starts those that are not running, and returns once all take calls, however far behind they are.
    public void startListening(List<Entry> wanted) throws IOException, InterruptedException {
        launch(wanted);
        await(wanted, null, this::listening);
        makeCacheInBackground();
    }

    /// Returns once all are serving, whoever started them.
    public void awaitServing(List<Entry> wanted) throws IOException, InterruptedException {
        awaitHealthy(wanted);
    }

    /// Does all that a start does for a process that is not running, except to launch it.
    ///
    /// @param leavesALog without one every start looks like the first, which waits for the cache
    void prepareForSupervisor(Entry process, boolean leavesALog) throws IOException, InterruptedException {
        isFirstStart &= leavesALog;
        prepare(List.of(process));
        makeCacheInBackground();
    }

    private List<Entry> launch(List<Entry> wanted) throws IOException, InterruptedException {
        List<Entry> stopped = wanted.stream()
                .filter(process -> processes.find(process).isEmpty())
                .toList();

        declareSandbox();
        prepare(stopped);
        for (Entry process : stopped) {
            if (Unit.of(cluster, process).isEmpty()) started.put(process, processes.spawn(process));
        }
        Unit.start(Unit.of(cluster, stopped));
        return stopped;
    }

    private void prepare(List<Entry> stopped) throws IOException, InterruptedException {
        for (Entry process : stopped) {
            if (process.kind() == ProcessKind.GATEWAY) BankTokens.upgrade(cluster, process);
        }
        if (cache.isPresent() && isFirstStart) cache.get().makeIfPossible();
    }

    /// A real bank's folder has no other bank's nodes.
    private void declareSandbox() throws IOException {
        List<Entry> nodes = cluster.nodes().stream()
                .filter(node -> node.host().equals(cluster.file().thisHost()))
                .toList();
        if (nodes.stream().map(Entry::bank).distinct().count() < 2) return;
        SandboxFile.write(
                cluster.dir(),
                nodes.stream()
                        .map(node -> cluster.dir().relativize(cluster.settingsOf(node)))
                        .toList());
    }

    private void makeCacheInBackground() throws IOException, InterruptedException {
        if (cache.isPresent() && !isFirstStart) cache.get().makeInBackground();
    }

    private void awaitHealthy(List<Entry> wanted) throws IOException, InterruptedException {
        try (var http = new ClusterHttp(cluster)) {
            await(wanted, null, waiting -> healthy(http, waiting));
        }
    }

    /// Waits until `ready` has picked each of them.
    private void await(List<Entry> wanted, @Nullable ServingBanks banks, UnaryOperator<List<Entry>> ready)
            throws IOException, InterruptedException {
        var progress = new Progress();
        var waiting = new ArrayList<>(wanted);
        long lastArrivalNanos = System.nanoTime();
        int paidBefore = 0;
        while (true) {
            if (waiting.removeAll(ready.apply(waiting))) lastArrivalNanos = System.nanoTime();
            tend();
            if (waiting.isEmpty()) return;
            if (System.nanoTime() - lastArrivalNanos > PATIENCE.toNanos()) throw stuck(waiting.getFirst());
            String up = (wanted.size() - waiting.size()) + " of " + wanted.size() + " processes are up";
            int paying = banks == null ? 0 : banks.count();
            if (paying > paidBefore) lastArrivalNanos = System.nanoTime();
            paidBefore = paying;
            progress.report(
                    () -> banks == null ? up : up + ", and " + paying + " of " + banks.all() + " banks can pay");
            Thread.sleep(POLL);
        }
    }

    /// Asking over HTTP would cost this JVM and theirs two CPU-seconds, just when a restarting host is short of them.
    private List<Entry> listening(List<Entry> waiting) {
        return waiting.stream()
                .filter(process -> Files.exists(cluster.listeningFileOf(process)))
                .toList();
    }

    private static List<Entry> gatewaysIfAny(List<Entry> waiting) {
        List<Entry> gateways = waiting.stream()
                .filter(process -> process.kind() == ProcessKind.GATEWAY)
                .toList();
        return gateways.isEmpty() ? waiting : gateways;
    }

    private List<Entry> healthy(ClusterHttp http, List<Entry> waiting) {
        var probes = waiting.stream()
                .map(process -> http.probe(process, "/health", PROBE_TIMEOUT))
                .toList();
        var healthy = new ArrayList<Entry>();
        for (int i = 0; i < probes.size(); i++) {
            Entry process = waiting.get(i);
            var health = probes.get(i).join();
            if (health.filter(answer -> isAsWellAsItGets(http, process, answer)).isPresent()) healthy.add(process);
        }
        return healthy;
    }

    /// A gateway's code is only its first bank's, so each of them is asked.
    private boolean isAsWellAsItGets(ClusterHttp http, Entry process, HttpResponse<byte[]> health) {
        if (health.statusCode() == 200) return true;
        if (!isBarredFromPaying(process, health)) return false;
        boolean isSettled = cluster.gateways().stream()
                .flatMap(writer -> cluster.gatewaysOf(writer.bank()).stream())
                .filter(gateway -> gateway.name().equals(process.name()))
                .allMatch(gateway -> http.probe(gateway, "/health/" + gateway.bank(), PROBE_TIMEOUT)
                        .join()
                        .filter(own -> own.statusCode() == 200 || isBarredFromPaying(process, own))
                        .isPresent());
        if (isSettled) Terminal.note(Survey.errorIn(health, "message"));
        return isSettled;
    }

    /// Waiting does not help a gateway whose bank the ledger will not let pay, and the cure may need it running.
    ///
    /// @throws CommandFailure if the bank's folder cannot be opened
    private boolean isBarredFromPaying(Entry process, HttpResponse<byte[]> health) {
        if (Survey.errorIn(health, "error").equals(Api.CANNOT_OPEN))
            throw new CommandFailure(Survey.errorIn(health, "message") + "; see " + cluster.logOf(process));
        return List.of("bank_suspended", "key_not_in_force", "key_unavailable", "unknown_rules", "share_used_up")
                .contains(Survey.errorIn(health, "error"));
    }

    private void tend() throws IOException {
        requireAlive();
        started.forEach((process, child) -> Priority.applyToSession(Priority.niceness(cluster, process), child.pid()));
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
