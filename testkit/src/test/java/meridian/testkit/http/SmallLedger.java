package meridian.testkit.http;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import meridian.client.ClientSettings;
import meridian.client.core.Gateway;
import meridian.gateway.GatewayProcess;
import meridian.gateway.GatewaySettings;
import meridian.gateway.GatewaySettings.HostedBank;
import meridian.gateway.access.Grant;
import meridian.gateway.iso.SaltFile;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.store.SandboxFile;
import meridian.node.NodeProcess;
import meridian.node.NodeSettings;
import meridian.node.Ports;
import meridian.node.platform.FileDisk;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Signer;
import meridian.protocol.flow.Budget;
import meridian.protocol.genesis.BankSecrets;
import meridian.protocol.genesis.BankSecrets.NodePlan;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.genesis.SignedDescription;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Role;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.signing.SigningRecord;
import meridian.server.http.HttpSettings;
import meridian.server.http.Token;
import meridian.server.process.Resources;
import meridian.testkit.PatientReads;
import meridian.testkit.TestPorts;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.KeyFile;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/// Four core nodes, a watcher and a gateway for `B01` to `B03`, in this JVM but on real sockets and disks. Each bank
/// has the accounts 1 to 100, with 1,000.00 each.
final class SmallLedger implements AutoCloseable {
    static final String GATEWAY = "gateway";
    static final String WATCHER = "watcher-1";

    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final List<String> NODES = List.of("core-1", "core-2", "core-3", "core-4", WATCHER);

    record Answer(int status, String text, HttpHeaders headers) {
        JsonNode json() {
            return JsonMapper.shared().readTree(text);
        }

        String field(String name) {
            return json().path(name).asString("");
        }
    }

    private final Path dir;
    private final ClientSettings tuning;
    private final Genesis genesis;
    private final Map<String, Address> http = new HashMap<>();
    private final Map<String, String> tokens = new HashMap<>();
    private final Map<String, Signer> governors = new HashMap<>();
    private final Map<String, AutoCloseable> running = new HashMap<>();
    private final Map<String, Duration> syncDelays = new ConcurrentHashMap<>();
    private int nextPort = TestPorts.freeBase();
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    SmallLedger(Path dir) throws Exception {
        this(dir, ClientSettings.DEFAULT);
    }

    SmallLedger(Path dir, ClientSettings tuning) throws Exception {
        this(dir, tuning, Genesis.LATEST_RULES);
    }

    SmallLedger(Path dir, ClientSettings tuning, int rules) throws Exception {
        this.dir = dir;
        this.tuning = tuning;
        var banks = new ArrayList<SignedDescription>();
        for (int i = 0; i < NODES.size(); i++) banks.add(createBank("B0" + (i + 1), NODES.get(i)));
        var opening = OpeningBalances.generated(banks.size(), 100L * banks.size(), 100_000);
        Genesis latest = Genesis.found("EUR", 2, opening.state(), Parameters.defaults(), banks, Ed25519.SCHEME);
        genesis = new Genesis(rules, "EUR", 2, opening.state(), Parameters.defaults(), latest.founders());
        Files.write(dir.resolve("genesis.json"), genesis.toJson());
        Files.write(dir.resolve("opening"), opening.toBytes());
        writeGateway();
        SandboxFile.write(dir, NODES.stream().map(this::settingsOf).toList());
        for (String node : NODES) start(node);
        start(GATEWAY);
        awaitServing(GATEWAY);
    }

    private SignedDescription createBank(String bank, String node) throws IOException {
        var random = new SecureRandom();
        var plan = new NodePlan(node, node.equals(WATCHER) ? Role.WATCHER : Role.CORE, freeAddress());
        var secrets = BankSecrets.create(
                bank,
                null,
                List.of(plan),
                _ -> SigningRecord.create(FileDisk.at(dir.resolve(node)), Ed25519.SCHEME, random),
                Ed25519.SCHEME,
                random);
        governors.put(bank, Ed25519.SCHEME.signer(secrets.governanceSeed()));
        KeyFile.write(dir.resolve(bank + ".payment"), secrets.paymentSeed());
        KeyFile.write(dir.resolve(bank + ".gateway"), secrets.gatewaySeed());
        KeyFile.write(
                dir.resolve(node + ".key"),
                requireNonNull(secrets.identitySeeds().get(node)));
        var settings = new NodeSettings(
                node,
                Path.of("genesis.json"),
                Path.of("opening"),
                Path.of(node + ".key"),
                Path.of(node),
                null,
                httpOf(node),
                tokenOf(node),
                tokenOf(node + "-read"));
        Files.write(settingsOf(node), settings.toJson());
        return secrets.description();
    }

    private void writeGateway() throws IOException {
        var hosted = new ArrayList<HostedBank>();
        for (String bank : List.of("B01", "B02", "B03")) {
            hosted.add(new HostedBank(
                    bank,
                    Path.of(bank + ".payment"),
                    Path.of(bank + ".gateway"),
                    tokenOf(bank),
                    grantsOf(bank),
                    false));
        }
        var settings = new GatewaySettings(
                GATEWAY, Path.of("genesis.json"), Path.of(GATEWAY), httpOf(GATEWAY), hosted, Duration.ZERO);
        Files.write(settingsOf(GATEWAY), settings.toJson());
    }

    Address freeAddress() {
        return new Address("127.0.0.1", nextPort++);
    }

    private HttpSettings httpOf(String process) {
        Address address = freeAddress();
        http.put(process, address);
        return new HttpSettings(address, null);
    }

    private Path tokenOf(String holder) {
        tokens.put(holder, Token.create(dir.resolve(holder + ".token")));
        return Path.of(holder + ".token");
    }

    /// They are known as `B01/treasury` and so on.
    private List<Grant> grantsOf(String bank) throws IOException {
        List<Grant> grants = Grant.standard(Files.createDirectory(dir.resolve(bank)));
        for (Grant grant : grants) tokens.put(bank + "/" + grant.name(), Token.create(grant.file()));
        return grants;
    }

    Genesis genesis() {
        return genesis;
    }

    Gateway gatewayOf(String bank) {
        return ((GatewayProcess) requireNonNull(running.get(GATEWAY))).gateway(bank);
    }

    /// All that the gateway does on SIGTERM.
    void askGatewayToStop() {
        ((GatewayProcess) requireNonNull(running.get(GATEWAY))).leave();
    }

    SaltKeys saltKeysOf(String bank) {
        return SaltFile.open(bank, dir.resolve(bank + ".payment"));
    }

    /// To the latest version.
    void switchRules() throws Exception {
        long height = gatewayOf("B01").certifiedHeight(0, PATIENCE).get() + 30;
        var proposal = new Proposal(
                1,
                System.currentTimeMillis() + PATIENCE.toMillis(),
                new Change.SwitchRules(Genesis.LATEST_RULES, height));
        var approvals = genesis.roster().banks().stream()
                .map(Bank::name)
                .map(bank -> Approval.of(
                        proposal, bank, requireNonNull(governors.get(bank)), genesis.domain(Ed25519.SCHEME)))
                .toList();
        var request = HttpRequest.newBuilder(URI.create(url("core-1") + "/v1/acts"))
                .header("Authorization", "Bearer " + tokens.get("core-1"))
                .POST(HttpRequest.BodyPublishers.ofByteArray(
                        new Act.Governance(proposal, approvals).toBytes().array()));
        var response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        assertEquals(200, response.statusCode(), response.body());
        for (String bank : List.of("B01", "B02", "B03")) {
            await(bank + " knows of the switch", () -> {
                var _ = asBank(bank, "/v1/agents", null);
                return gatewayOf(bank).agents().fourth() != null;
            });
        }
    }

    Budget budget() {
        return ((GatewayProcess) requireNonNull(running.get(GATEWAY))).budget();
    }

    Path settingsOf(String process) {
        return dir.resolve(process + ".json");
    }

    void editGateway(Consumer<ObjectNode> change) throws IOException {
        ObjectNode settings =
                Json.parse(Files.readAllBytes(settingsOf(GATEWAY))).asObject();
        change.accept(settings);
        DurableFiles.replace(settingsOf(GATEWAY), Json.toBytes(settings));
    }

    String url(String process) {
        return "http://" + http.get(process);
    }

    void start(String process) {
        running.put(
                process,
                process.equals(GATEWAY)
                        ? GatewayProcess.start(settingsOf(process), tuning)
                        : NodeProcess.start(
                                NodeSettings.read(settingsOf(process)), genesis, portsOf(process), cause -> {
                                    throw new AssertionError(process + " stopped: " + cause);
                                }));
    }

    /// Adds this much to each of the node's syncs, also to one that is under way.
    void delaySyncs(String node, Duration delay) {
        syncDelays.put(node, delay);
    }

    private Ports portsOf(String node) {
        return new Ports() {
            @Override
            public void beforeSync() {
                long startNanos = System.nanoTime();
                while (System.nanoTime() - startNanos
                        < syncDelays.getOrDefault(node, Duration.ZERO).toNanos()) LockSupport.parkNanos(5_000_000);
            }
        };
    }

    void stop(String process) throws Exception {
        requireNonNull(running.remove(process)).close();
    }

    /// Restarts a node with an empty data folder.
    void wipe(String node) throws Exception {
        stop(node);
        Files.move(dir.resolve(node), dir.resolve(node + ".lost"));
        start(node);
    }

    /// Calls the gateway with a bank's token: `B01` for payments, or one such as `B01/operate`. A body makes it a POST.
    Answer asBank(String bank, String path, @Nullable String body) throws Exception {
        return call(GATEWAY, tokens.getOrDefault(bank, bank), body == null ? PatientReads.of(path) : path, body);
    }

    Answer asOperator(String node, String path) throws Exception {
        return call(node, tokens.get(node), path, null);
    }

    Answer asReader(String node, String path, @Nullable String body) throws Exception {
        return call(node, tokens.get(node + "-read"), path, body);
    }

    Answer call(String process, @Nullable String token, String path, @Nullable String body) throws Exception {
        var request = HttpRequest.newBuilder(URI.create(url(process) + path)).timeout(PATIENCE);
        if (token != null) request.header("Authorization", "Bearer " + token);
        if (body != null) request.POST(HttpRequest.BodyPublishers.ofString(body));
        var response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        return new Answer(response.statusCode(), response.body(), response.headers());
    }

    void awaitServing(String process) throws Exception {
        await(process + " serves", () -> call(process, null, "/health", null).status() == 200);
    }

    static void await(String what, Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.call()) {
            assertTrue(System.nanoTime() < deadline, "gave up waiting until " + what);
            Thread.sleep(50);
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
        try (var all = new Resources()) {
            running.values().forEach(all::add);
            running.clear();
        }
    }
}
