package meridian.testkit.demo;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.Main;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ProcessKind;
import meridian.cli.cluster.Processes;
import meridian.cli.cluster.Survey;
import meridian.cli.message.OverHttp;
import meridian.cli.payment.BankGateway;
import meridian.gateway.iso.Drafts;
import meridian.gateway.sdk.Messages;
import meridian.testkit.load.BenchOptions;
import meridian.testkit.load.Benchmark;
import meridian.testkit.load.report.Report;
import tools.jackson.databind.node.ObjectNode;

/// The demo's scenes. Each runs real commands, and fails if one does not do what the scene says.
final class Story {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration PROOF_PROMISE = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(250);
    private static final Duration LOAD_BEFORE_KILL = Duration.ofSeconds(2);
    private static final int LOAD_SECONDS = 8;
    private static final int WARMUP_SECONDS = 8;

    private final Path dir;
    private final Scale scale;
    private final int basePort;
    private final UUID id = UUID.randomUUID();
    private int scene;

    Story(Path dir, Scale scale, int basePort) {
        this.dir = dir;
        this.scale = scale;
        this.basePort = basePort;
    }

    void tell() throws IOException, InterruptedException, ExecutionException {
        start();
        Cluster cluster = Cluster.open(dir);
        try (var http = new ClusterHttp(cluster)) {
            payAndVerify(cluster);
            overdrawAndRetry(new BankGateway(cluster, http, "B01"));
            payByMessage(cluster, http);
            killUnderLoad(cluster, http);
            catchCheat(cluster, http);
        }
        scene("The receipt from the first committee still holds. Stop the cluster");
        verify(cluster, dir.resolve("receipt.json"));
        onCluster(true, "down");
        say("\nThe demo is complete. './meridian up' starts a cluster of your own.");
    }

    private void start() {
        scene("Start 7 core nodes, %d standbys and %d %s for 30 banks"
                .formatted(scale.standbys(), scale.watchers(), scale.watchers() == 1 ? "watcher" : "watchers"));
        String size = "--accounts %d --standbys %d --watchers %d --base-port %d"
                .formatted(scale.accounts(), scale.standbys(), scale.watchers(), basePort);
        onCluster(true, "up --drill " + size);
    }

    private void payAndVerify(Cluster cluster) throws IOException {
        Path receipt = dir.resolve("receipt.json");
        scene("Pay, and check the receipt with nothing but the genesis");
        onCluster(true, "pay B01-1 B07-42 1250.00 --id " + id + " --receipt", receipt);
        verify(cluster, receipt);

        scene("The same receipt with another amount proves nothing");
        Path forged = dir.resolve("forged.json");
        Files.writeString(forged, Files.readString(receipt).replace("1250.00", "9250.00"));
        run(false, "verify", forged, "--genesis", cluster.genesisFile());
    }

    private void overdrawAndRetry(BankGateway payersBank) throws InterruptedException {
        scene("An overdraft is declined, and that is certified too");
        onCluster(false, "pay B01-1 B07-42 5000000.00");

        scene("A retry of the first payment gets its first outcome, and pays nothing twice");
        onCluster(true, "pay B01-1 B07-42 1250.00 --id " + id);
        onCluster(true, "balance B01-1");
        String balance =
                payersBank.balance("B01-1", 0, false, false).path("balance").asString();
        if (!balance.equals("98750.00")) throw new CommandFailure("B01-1 holds " + balance + ", not 98750.00");
    }

    private void payByMessage(Cluster cluster, ClusterHttp http) throws IOException, InterruptedException {
        Path proofs = dir.resolve("proofs");
        var payees = new Messages(new OverHttp(http, cluster.gatewaysOf("B02")));
        try (var _ = new PayeeSystem(payees, "B02", "B02-2")) {
            scene("A pacs.008 goes to the payee's bank, which accepts it. The payer can prove that");
            UUID accepted = UUID.randomUUID();
            run(true, "message", "send", "B03", draft(cluster, accepted, "B02-1"), "--proofs", proofs, "--dir", dir);
            verify(cluster, proofs.resolve(accepted + ".json"));

            scene("The payee's bank rejects another, and no money moves");
            UUID rejected = UUID.randomUUID();
            run(false, "message", "send", "B03", draft(cluster, rejected, "B02-2"), "--proofs", proofs, "--dir", dir);
            verify(cluster, proofs.resolve(rejected + ".json"));

            scene("The payee's bank returns a part of the first, and can never return more than it got");
            onCluster(true, "message return B02 " + accepted + " 50.00 --id R-1 --reason FOCR");
            onCluster(false, "message return B02 " + accepted + " 50.00 --id R-2 --reason FOCR");
            onCluster(true, "day report B03-1");
        }
    }

    /// Its stamp lies ahead, so that a slow machine does not run out of the scheme's 7 s.
    private Path draft(Cluster cluster, UUID uetr, String to) throws IOException {
        return Files.write(
                dir.resolve(uetr + ".xml"),
                Drafts.payment(
                        uetr,
                        "B03-1",
                        to,
                        new BigDecimal("80.00"),
                        cluster.genesis().currency(),
                        Instant.now().plusSeconds(20)));
    }

    private void killUnderLoad(Cluster cluster, ClusterHttp http)
            throws IOException, InterruptedException, ExecutionException {
        scene("Kill the leader under %,d transfers a second, with every answer checked".formatted(scale.rate()));
        ObjectNode report = Report.empty();
        var measuring = new CompletableFuture<Boolean>();
        var options = BenchOptions.overHttp(scale.rate(), LOAD_SECONDS, WARMUP_SECONDS);
        var benchmark = new Benchmark(cluster, options, report, () -> measuring.complete(true));
        var load = new FutureTask<>(() -> {
            try {
                benchmark.run();
                return report;
            } finally {
                measuring.complete(false);
            }
        });
        Thread.ofPlatform().daemon().start(load);
        if (!measuring.get()) load.get();

        Thread.sleep(LOAD_BEFORE_KILL);
        String victim = Survey.patient(cluster, http).leader();
        new Processes(cluster).kill(cluster.node(victim));
        Instant killedAt = Instant.now();
        say("Killed " + victim + " with SIGKILL");
        awaitReplaced(cluster, http, victim, killedAt);
        Report.printSummary(load.get(), Terminal.out());
    }

    private void catchCheat(Cluster cluster, ClusterHttp http) throws IOException, InterruptedException {
        scene("Make the new leader sign two conflicting blocks");
        String cheat = Survey.patient(cluster, http).leader();
        onCluster(true, "drill " + cheat + " equivocate");
        Instant cheatedAt = Instant.now();
        Entry watcher = cluster.node(ProcessKind.WATCHER.nameOf(1));
        await(
                cluster,
                http,
                survey -> holdsProof(survey, watcher),
                cheatedAt,
                PROOF_PROMISE,
                watcher + " had no proof");
        await(
                cluster,
                http,
                survey -> survey.roleOf(cluster.node(cheat)).equals("convicted"),
                cheat + " was not convicted");
        awaitReplaced(cluster, http, cheat, cheatedAt);

        scene("The watchers hold a proof that anyone can check, and payments go on");
        Path proofs = dir.resolve("evidence");
        onCluster(true, "evidence --out", proofs);
        try (Stream<Path> files = Files.list(proofs)) {
            verify(cluster, files.findFirst().orElseThrow(() -> new CommandFailure("the watchers hold no proof")));
        }
        onCluster(true, "pay B07-42 B01-1 0.01");
    }

    private static boolean holdsProof(Survey survey, Entry node) {
        return survey.reportOf(node)
                .filter(report -> report.path("proofs").asInt(0) > 0)
                .isPresent();
    }

    private static void awaitReplaced(Cluster cluster, ClusterHttp http, String member, Instant since)
            throws InterruptedException {
        Survey survey = await(
                cluster, http, now -> now.epoch() > 1 && !now.committee().contains(member), member + " kept its seat");
        double seconds = Duration.between(since, Instant.now()).toMillis() / 1000.0;
        say("After %.1f s a standby has its seat: %s".formatted(seconds, String.join(", ", survey.committee())));
    }

    private static Survey await(Cluster cluster, ClusterHttp http, Predicate<Survey> condition, String otherwise)
            throws InterruptedException {
        return await(cluster, http, condition, Instant.now(), PATIENCE, otherwise);
    }

    private static Survey await(
            Cluster cluster,
            ClusterHttp http,
            Predicate<Survey> condition,
            Instant since,
            Duration limit,
            String otherwise)
            throws InterruptedException {
        for (; Instant.now().isBefore(since.plus(limit)); Thread.sleep(POLL)) {
            var survey = new Survey(cluster, http);
            if (condition.test(survey)) return survey;
        }
        throw new CommandFailure(otherwise + " within " + limit.toSeconds() + " s");
    }

    private static void verify(Cluster cluster, Path file) {
        run(true, "verify", file, "--genesis", cluster.genesisFile());
    }

    private void onCluster(boolean shouldSucceed, String words, Path... files) {
        var arguments = new ArrayList<Object>(List.of(words.split(" ", -1)));
        arguments.addAll(List.of(files));
        arguments.addAll(List.of("--dir", dir));
        run(shouldSucceed, arguments.toArray());
    }

    private static void run(boolean shouldSucceed, Object... arguments) {
        String[] words = Arrays.stream(arguments).map(Object::toString).toArray(String[]::new);
        say("$ meridian " + String.join(" ", words));
        if ((Main.run(words) == 0) == shouldSucceed) return;
        throw new CommandFailure("'" + words[0] + "' " + (shouldSucceed ? "failed" : "should have failed"));
    }

    private void scene(String title) {
        say((scene == 0 ? "" : "\n") + "== " + ++scene + ". " + title);
    }

    private static void say(String line) {
        Terminal.out().println(line);
        Terminal.out().flush();
    }
}
