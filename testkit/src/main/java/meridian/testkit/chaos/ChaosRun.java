package meridian.testkit.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.csv.Spellings;
import meridian.testkit.chaos.fault.Episode;
import meridian.testkit.chaos.fault.Lookout;
import meridian.testkit.chaos.fault.Nemesis;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Gateways;
import meridian.testkit.chaos.history.Header;
import meridian.testkit.chaos.history.Plan;
import meridian.testkit.chaos.history.Promise;
import meridian.testkit.chaos.history.RecordFolder;
import meridian.testkit.chaos.history.Recorder;
import meridian.testkit.chaos.traffic.Crew;
import meridian.testkit.chaos.traffic.Traffic;
import meridian.testkit.load.traffic.AccountDirectory;

/// Records one run on a running cluster. It judges nothing.
///
/// @param episodes none if the faults come from outside
record ChaosRun(Cluster cluster, RecordFolder folder, long seed, List<Episode> episodes) {
    private static final Duration SETTLING = Duration.ofSeconds(90);
    private static final Duration PROGRESS = Duration.ofSeconds(10);

    /// Creating this file in the record's folder ends a run with outside faults early.
    static final String STOP_FILE = "stop";

    void record(int rate, Duration length, int nodesCompared) throws IOException, InterruptedException {
        Spellings spellings = Spellings.of(cluster.genesis());
        try (var http = new ClusterHttp(cluster)) {
            var exports = new Exports(cluster, http, folder);
            long openingHeight = exports.saveOpening();
            AccountDirectory accounts =
                    folder.balances(RecordFolder.OPENING, spellings).accounts();
            for (int bank = 0; bank < accounts.banks(); bank++) {
                if (accounts.countOf(bank) == 0) throw new CommandFailure("every bank needs an account");
            }
            try (var recorder = new Recorder(folder)) {
                Header header = header(spellings, openingHeight);
                folder.write(header);
                drive(http, new Plan(header, accounts), recorder, rate, length);
                exports.saveClosing(openingHeight, nodesCompared, recorder);
                if (!episodes.isEmpty()) searchLogs(header.banks(), recorder);
            }
        }
    }

    private void drive(ClusterHttp http, Plan plan, Recorder recorder, int rate, Duration length)
            throws IOException, InterruptedException {
        var lookout = new Lookout(cluster, http, recorder);
        var gateways = new ArrayList<Gateways>();
        // A client has one thread for all its sockets. Shared, it is the first thing to starve on a busy machine.
        var clients = new ArrayList<ClusterHttp>();
        for (String bank : plan.header().banks()) {
            clients.add(new ClusterHttp(cluster));
            gateways.add(new Gateways(gateways.size(), cluster.gatewaysOf(bank), recorder));
        }
        try (var crew = new Crew()) {
            Traffic.start(cluster, cluster.genesis(), gateways, clients, plan, recorder, rate, crew);
            lookout.start(crew);
            recorder.note("recording " + rate + " transfers a second from " + Instant.now());
            long untilMicros = length.toNanos() / 1000;
            if (episodes.isEmpty()) watch(lookout, recorder, untilMicros);
            else
                inject(
                        new Nemesis(cluster, http, plan.header().banks(), gateways, lookout, recorder),
                        recorder,
                        untilMicros);
            recorder.add(Event.End::new);
            recorder.note("settling the last calls");
            recorder.expect(Promise.RECOVERS, "the callers", Crew.FINISHED, crew.finish(SETTLING));
        } finally {
            clients.forEach(ClusterHttp::close);
        }
        if (episodes.isEmpty()) lookout.awaitCalm();
    }

    /// A process that cannot be started or drilled ends the faults, and what was recorded until then is still checked.
    private void inject(Nemesis nemesis, Recorder recorder, long untilMicros) throws IOException, InterruptedException {
        try {
            nemesis.run(seed, episodes, untilMicros);
        } catch (CommandFailure e) {
            recorder.expect(Promise.RECOVERS, "the faults", "ran to their end", Causes.describe(e));
        }
    }

    private void watch(Lookout lookout, Recorder recorder, long untilMicros) throws InterruptedException {
        Path stop = folder.dir().resolve(STOP_FILE);
        while (recorder.nowMicros() < untilMicros && !Files.exists(stop)) {
            Thread.sleep(Math.clamp((untilMicros - recorder.nowMicros()) / 1000, 0, PROGRESS.toMillis()));
            var survey = lookout.look();
            recorder.note("height " + survey.height() + ", epoch " + survey.epoch());
        }
    }

    private void searchLogs(List<String> banks, Recorder recorder) throws IOException {
        var secrets = new Secrets(Stream.concat(
                        cluster.processes().stream().map(cluster::folderOf),
                        banks.stream().map(bank -> cluster.dir().resolve(Cluster.BANKS, bank)))
                .toList());
        String kinds = "[gateway.key, governance.key, identity.key, operate.token, payment.key, read.token, token,"
                + " treasury.key, treasury.token, voting.key]";
        recorder.expect(Promise.SECRETS_KEPT, "the secrets to look for", kinds, "" + secrets.kinds());
        for (Entry process : cluster.processes()) {
            String shown = "" + secrets.shownIn(cluster.logOf(process));
            recorder.expect(Promise.SECRETS_KEPT, "the secrets in the log of " + process, "[]", shown);
        }
    }

    private Header header(Spellings spellings, long openingHeight) {
        return new Header(
                Header.VERSION,
                seed,
                new SecureRandom().nextLong(),
                System.currentTimeMillis(),
                openingHeight,
                !episodes.isEmpty(),
                spellings.banks(),
                spellings.banks().stream()
                        .map(bank -> cluster.gatewaysOf(bank).stream()
                                .map(Entry::name)
                                .toList())
                        .toList(),
                spellings.currency(),
                spellings.decimals());
    }
}
