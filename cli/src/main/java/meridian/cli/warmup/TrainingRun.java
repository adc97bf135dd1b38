package meridian.cli.warmup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.Main;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.Ports;
import meridian.cli.cluster.Startup;
import meridian.cli.payment.BankGateway;
import meridian.cli.payment.Order;
import meridian.client.ClientSettings;
import meridian.gateway.GatewayProcess;
import meridian.node.NodeProcess;
import meridian.node.NodeSettings;
import meridian.server.process.JsonLog;
import meridian.server.process.OwnClasses;
import meridian.server.process.Preload;
import meridian.transport.process.Fatal;

/// A throwaway ledger inside one JVM, on loopback, that does what real processes do just after they start: take load,
/// lose the leader, replay a log, swap a member and answer commands. The JVM lists the classes that it needed.
public final class TrainingRun {
    private static final int BANKS = 5;
    private static final int ACCOUNTS_PER_BANK = 1000;
    private static final int MAX_ORDERS_PER_CALL = 100;
    private static final Duration LOAD = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final int PORTS_NEEDED = 25;
    private static final int LOWEST_PORT = 5000;
    private static final int PORT_RANGES = 100;

    private final Cluster cluster;
    private final Map<Entry, NodeProcess> nodes = new HashMap<>();

    private TrainingRun(Cluster cluster) {
        this.cluster = cluster;
    }

    /// The one argument is a folder to create.
    public static void main(String[] arguments) throws Exception {
        JsonLog.install("training");
        Thread.setDefaultUncaughtExceptionHandler(Fatal::stop);
        Path dir = Preload.during(() -> Path.of(arguments[0]));
        new TrainingRun(layOut(dir)).run();
        // Rare paths, such as a conviction or a state transfer, then need not read a jar when time is short.
        OwnClasses.loadAll();
        System.exit(0);
    }

    /// A second loopback address makes it a ledger of several hosts, whose HTTP has TLS.
    private static Cluster layOut(Path dir) throws IOException {
        int from = LOWEST_PORT + ThreadLocalRandom.current().nextInt(PORT_RANGES) * PORTS_NEEDED;
        command(
                "layout --cores 4 --standbys 1 --watchers 1 --hosts 127.0.0.1 --watcher-hosts 127.0.0.2"
                        + " --banks %d --accounts %d --base-port %d --dir"
                                .formatted(BANKS, BANKS * ACCOUNTS_PER_BANK, Ports.firstFreeRange(from, PORTS_NEEDED)),
                dir);
        return Cluster.open(dir);
    }

    private void run() throws IOException, InterruptedException, ExecutionException {
        for (Entry node : cluster.nodes()) start(node);
        GatewayProcess gateway =
                GatewayProcess.start(cluster.settingsOf(cluster.gateways().getFirst()), ClientSettings.DEFAULT);
        new Startup(cluster).awaitServing(cluster.processes());
        try (var http = new ClusterHttp(cluster)) {
            load(http);
            Entry firstLeader = cluster.nodes().getFirst();
            requireNonNull(nodes.remove(firstLeader)).close();
            load(http);
            start(firstLeader);
            load(http);
            command("bank hand-over", firstLeader.name(), "--dir", cluster.dir());
            load(http);
        }
        askCommands();
        gateway.close();
        nodes.values().parallelStream().forEach(NodeProcess::close);
    }

    private void start(Entry node) throws IOException {
        var settings = NodeSettings.read(cluster.settingsOf(node));
        nodes.put(node, NodeProcess.start(settings, cluster.genesis(), new meridian.node.Ports() {}, Fatal::stop));
    }

    private void load(ClusterHttp http) throws InterruptedException, ExecutionException {
        Instant end = Instant.now().plus(LOAD);
        List<Callable<Boolean>> banks = cluster.gateways().stream()
                .<Callable<Boolean>>map(entry -> () -> pay(new BankGateway(cluster, http, entry.bank()), entry, end))
                .toList();
        try (var threads = Executors.newCachedThreadPool()) {
            for (Future<Boolean> bank : threads.invokeAll(banks)) bank.get();
        }
    }

    private boolean pay(BankGateway gateway, Entry payer, Instant end) throws InterruptedException {
        var random = ThreadLocalRandom.current();
        while (Instant.now().isBefore(end)) {
            List<Order> orders = Stream.generate(() -> new Order(
                            UUID.randomUUID(),
                            anyAccountOf(payer),
                            anyAccountOf(cluster.gateways().get(random.nextInt(BANKS))),
                            random.nextInt(100) == 0 ? "9000000.00" : "12.50"))
                    .limit(1 + random.nextInt(MAX_ORDERS_PER_CALL))
                    .toList();
            var _ = gateway.send(orders, PATIENCE);
        }
        return true;
    }

    private static String anyAccountOf(Entry bank) {
        return bank.bank() + "-" + (1 + ThreadLocalRandom.current().nextInt(ACCOUNTS_PER_BANK));
    }

    private void askCommands() {
        Path receipt = cluster.dir().resolve("receipt.json");
        command("pay B01-1 B02-1 1.00 --receipt", receipt, "--dir", cluster.dir());
        command("verify", receipt, "--genesis", cluster.genesisFile());
        command("balance B01-1 --dir", cluster.dir());
        command("status --dir", cluster.dir());
        command("status --json --dir", cluster.dir());
        command("--help");
    }

    private static void command(String words, Object... more) {
        var arguments = new ArrayList<>(List.of(words.split(" ", -1)));
        for (Object argument : more) arguments.add(argument.toString());
        if (Main.run(arguments.toArray(String[]::new)) != 0) throw new CommandFailure("'" + words + "' failed");
    }
}
