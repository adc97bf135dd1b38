package meridian.testkit.load;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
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
import meridian.testkit.load.drive.HttpDoors;
import meridian.testkit.load.drive.SdkDoors;
import meridian.testkit.load.report.Figures;
import meridian.testkit.load.report.Report;
import meridian.testkit.load.traffic.AccountDirectory;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;
import org.jspecify.annotations.Nullable;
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
        HostLoads own;
        Transcript transcript;
        var wrongAtPayees = new ArrayList<String>();
        try (var convener = new Convener(cluster, banks());
                Doors doors = openDoors();
                Doors plain = openPlainDoors()) {
            Start start = start(before.get());
            convener.start(workload.terms(), start);
            own = loads(start, doors, plain);
            scraper.begin(); // A process's first scrape is costly, and belongs in the warm-up.
            Runnable measuring = () -> {
                scraper.begin();
                onMeasuring.run();
            };
            HostRun.Ending ending = height -> {
                scraper.end();
                lastHeight.set(convener.end(height));
                Terminal.note("checking every outcome and balance");
                inBackground(after);
                return lastHeight.get();
            };
            Transcript here = own.drive(measuring, ending);
            wrongAtPayees.addAll(doors.wrongAtPayees(own.main().traffic(), here.answers(), start.height()));
            transcript = convener.collect(here, own.figures(), wrongAtPayees);
        }
        Figures figures = own.main().figures();
        report.setAll(Report.of(figures, transcript, spellings.banks()));
        HostRun beside = own.plain();
        if (beside != null) Report.addPlain(report, beside.figures(), spellings.banks());
        scraper.breakdown().addTo(report);
        long feedsBehind = Report.addFeeds(report, transcript.feeds(), figures.credits(), lastHeight.get());
        long unfinished = own.figures().stream()
                .mapToLong(each -> each.all().unfinished() + each.unfinishedInWarmup())
                .sum();
        Findings findings = check(exports, own.traffic(), transcript, before.get(), after.get());
        wrongAtPayees.forEach(wrong -> findings.add(() -> wrong));
        if (options.via == BenchOptions.Via.MESSAGES) report.put("timed_out", findings.timedOut());
        Report.addFindings(report, findings);
        if (findings.count() > 0)
            throw new CommandFailure(
                    findings.count() + " wrong: " + findings.examples().getFirst());
        if (unfinished > 0) throw new CommandFailure(unfinished + " transfers had no certified outcome in the end");
        if (findings.timedOut() > 0)
            throw new CommandFailure(findings.timedOut() + " messages were rejected because their limit passed");
        if (feedsBehind > 0) throw new CommandFailure(feedsBehind + " banks had not read their feeds to the end");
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
                present(opening.accounts()));
        report.put("seed", start.seed());
        return start;
    }

    private static void inBackground(Runnable export) {
        Thread.ofPlatform().name("export").daemon().start(export);
    }

    private void follow(Guest guest) throws IOException, InterruptedException, ExecutionException {
        try (Doors doors = openDoors();
                Doors plain = openPlainDoors()) {
            Start start = guest.join(workload.terms());
            HostLoads own = loads(start, doors, plain);
            Transcript transcript = own.drive(onMeasuring, guest::end);
            guest.handIn(
                    transcript,
                    own.figures(),
                    doors.wrongAtPayees(own.main().traffic(), transcript.answers(), start.height()));
        }
    }

    private HostLoads loads(Start start, Doors doors, @Nullable Doors plain) throws IOException {
        var main = new HostRun(workload, start, doors.byBank());
        if (plain == null) return new HostLoads(main, null);
        var apart = new Start(start.seed() + 1, ~start.idSalt(), start.height(), start.accounts());
        return new HostLoads(main, new HostRun(new Workload(options.plain(), spellings), apart, plain.byBank()));
    }

    private @Nullable Doors openPlainDoors() throws IOException {
        if (options.plainRate == 0) return null;
        return new HttpDoors(cluster, banks(), spellings, CONNECTIONS_FOR_ARRAYS, options.await, false);
    }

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
                options.await,
                options.via == BenchOptions.Via.MESSAGES);
    }

    /// The run's own record is enough if it explains every balance. Listing all transfers takes far longer, and is
    /// needed only if someone else has paid meanwhile, or something is wrong.
    private Findings check(
            NodeExports exports, Traffic traffic, Transcript transcript, Balances opening, Balances closing)
            throws InterruptedException {
        Supplier<Checker> checkers = () -> {
            var checker = new Checker(traffic, transcript, opening, closing);
            return options.via == BenchOptions.Via.MESSAGES ? checker.withDeadlines() : checker;
        };
        Findings findings = checkers.get().finish();
        if (findings.count() == 0) return findings;
        Terminal.note("the run alone does not explain the ledger; checking again with all that a node lists");
        return exports.transfers(opening.height(), closing.height(), checkers).finish();
    }
}
