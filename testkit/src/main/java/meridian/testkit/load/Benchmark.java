package meridian.testkit.load;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.Startup;
import meridian.cli.csv.Spellings;
import meridian.testkit.load.check.Balances;
import meridian.testkit.load.check.Checker;
import meridian.testkit.load.check.Findings;
import meridian.testkit.load.check.NodeExports;
import meridian.testkit.load.drive.Doors;
import meridian.testkit.load.drive.HttpConnections;
import meridian.testkit.load.drive.HttpDoors;
import meridian.testkit.load.drive.Load;
import meridian.testkit.load.drive.SdkDoors;
import meridian.testkit.load.message.MessageLoad;
import meridian.testkit.load.report.Report;
import meridian.testkit.load.traffic.AccountDirectory;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;
import tools.jackson.databind.node.ObjectNode;

/// One run: note every balance, offer the load, and check all that came back.
public final class Benchmark {
    private static final int CONNECTIONS_FOR_ARRAYS = 64;
    private static final int CONNECTIONS_FOR_SINGLES = 2048;

    private final Cluster cluster;
    private final BenchOptions options;
    private final Runnable onMeasuring;
    private final Spellings spellings;
    private final Workload workload;
    private final ObjectNode report;

    /// The report is filled in as the run goes, so that after a failure it holds what was known by then.
    public Benchmark(Cluster cluster, BenchOptions options, ObjectNode report, Runnable onMeasuring)
            throws IOException {
        this.cluster = cluster;
        this.options = options;
        this.report = report;
        this.onMeasuring = onMeasuring;
        spellings = Spellings.of(cluster.genesis());
        workload = new Workload(options, spellings);
        if (banks().isEmpty()) throw new CommandFailure("bench runs on the hosts that have gateways, or with --alone");
    }

    /// Whether this host gets the result. The others only add their banks' load.
    public boolean reportsHere() {
        return banks().contains(cluster.gateways().getFirst());
    }

    /// Those whose load this host offers.
    private List<Entry> banks() {
        return options.alone ? cluster.gateways() : cluster.localGateways();
    }

    /// Throws [CommandFailure] if an answer was wrong or missing.
    public void run() throws IOException, InterruptedException, ExecutionException {
        try (var http = new ClusterHttp(cluster)) {
            var exports = new NodeExports(cluster, http, spellings);
            if (reportsHere()) lead(exports, new Scraper(cluster, http));
            else follow(new Guest(cluster, http));
        }
    }

    private void lead(NodeExports exports, Scraper scraper)
            throws IOException, InterruptedException, ExecutionException {
        // Exports take seconds, as do taking the gateways over and handing them back, so these overlap.
        var before = new FutureTask<>(() -> exports.balances(0));
        inBackground(before);
        var lastHeight = new AtomicLong();
        var after = new FutureTask<>(() -> exports.balances(lastHeight.get()));
        Load own;
        try (var convener = new Convener(cluster, banks());
                Doors doors = openDoors()) {
            own = load(convener.start(workload.terms(), start(before.get())), doors);
            scraper.begin(); // A process's first scrape is costly, and belongs in the warm-up.
            Runnable measuring = () -> {
                scraper.begin();
                onMeasuring.run();
            };
            own.drive(new Load.Stages(measuring, scraper::end, height -> {
                lastHeight.set(convener.end(height));
                Terminal.note("checking every outcome and balance");
                inBackground(after);
                return lastHeight.get();
            }));
            convener.collect(own);
        }
        var findings = new Findings();
        List<String> failures = own.report(report, scraper.costs(), findings);
        scraper.breakdown().addTo(report);
        // The stages are a transfer's, and a message has others too.
        if (isByMessage()) report.remove("stages_ms");
        findings.addAll(check(exports, own.traffic(), own.transcript(), before.get(), after.get()));
        Report.addFindings(report, findings);
        if (findings.count() > 0)
            throw new CommandFailure(
                    findings.count() + " wrong: " + findings.examples().getFirst());
        if (!failures.isEmpty()) throw new CommandFailure(String.join("; ", failures));
    }

    private boolean isByMessage() {
        return options.via == BenchOptions.Via.MESSAGES;
    }

    private AccountDirectory present(AccountDirectory all) throws IOException {
        String absent = options.absentBank;
        return absent == null
                ? all
                : all.without(cluster.genesis().roster().requireBank(absent).index());
    }

    private Start start(Balances opening) throws IOException {
        var random = new SecureRandom();
        var start = new Start(
                requireNonNullElse(options.seed, random.nextLong(1L << 48)),
                random.nextLong(),
                opening.height(),
                0,
                present(opening.accounts()));
        report.put("seed", start.seed());
        return start;
    }

    private static void inBackground(Runnable export) {
        Thread.ofPlatform().name("export").daemon().start(export);
    }

    private void follow(Guest guest) throws IOException, InterruptedException, ExecutionException {
        try (Doors doors = openDoors()) {
            Load own = load(guest.join(workload.terms()), doors);
            own.drive(new Load.Stages(onMeasuring, () -> {}, guest::end));
            guest.handIn(own);
        }
    }

    private Load load(Start start, Doors doors) throws IOException {
        if (!isByMessage()) return new HostRun(workload, start, doors.byBank());
        var messages = new MessageLoad(
                workload.script(start),
                spellings,
                new MessageLoad.Schedule(
                        start.nanos(),
                        start.height(),
                        workload.period(),
                        workload.pace().drainNanos()),
                banks().stream().map(Entry::bank).collect(toMap(spellings::bankIndex, cluster::gatewaysOf)),
                HttpConnections.trusting(cluster.certificateFile()));
        if (options.plainRate == 0) return messages;
        var plain = new HostRun(new Workload(options.plain(), spellings), start.apart(1), doors.byBank());
        return new SideBySide(messages, plain, start.nanos());
    }

    /// For transfers. Messages have connections of their own.
    private Doors openDoors() throws IOException, InterruptedException {
        if (options.ownConnections) System.setProperty("meridian.ownConnections", "true");
        if (options.via == BenchOptions.Via.SDK)
            return SdkDoors.open(cluster, options.batch, options.await, options.absentBank);
        new Startup(cluster).bringUp(cluster.localGatewayProcesses());
        boolean hasSingles = options.batch == 1 || options.readRate > 0;
        return new HttpDoors(
                cluster,
                banks(),
                spellings,
                hasSingles ? CONNECTIONS_FOR_SINGLES : CONNECTIONS_FOR_ARRAYS,
                options.await);
    }

    /// The run's own record is enough if it explains every balance. Listing all transfers takes far longer, and is
    /// needed only if someone else has paid meanwhile, or something is wrong. Messages always get that list, which
    /// confirms the place of each early answer.
    private Findings check(
            NodeExports exports, Traffic traffic, Transcript transcript, Balances opening, Balances closing)
            throws InterruptedException {
        Supplier<Checker> checkers = () -> new Checker(traffic, transcript, opening, closing);
        if (isByMessage())
            return exports.transfers(
                            opening.height(),
                            closing.height(),
                            () -> checkers.get().alone())
                    .finish();
        Findings findings = checkers.get().finish();
        if (findings.count() == 0) return findings;
        Terminal.note("the run alone does not explain the ledger; checking again with all that a node lists");
        return exports.transfers(opening.height(), closing.height(), checkers).finish();
    }
}
