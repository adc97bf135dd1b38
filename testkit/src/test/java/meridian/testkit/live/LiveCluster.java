package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import meridian.cli.cluster.BankTokens;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.Processes;
import meridian.gateway.access.Scope;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Kind;
import meridian.testkit.PatientReads;
import meridian.testkit.TestPorts;
import meridian.testkit.live.Launcher.Result;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Seven core nodes and a gateway as real processes, for eight banks with 100 accounts each.
public final class LiveCluster implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final Cluster cluster;
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private final Map<String, String> environment;

    public record Reply(int code, JsonNode json) {
        public String text(String field) {
            return json.path(field).asString("");
        }
    }

    public LiveCluster(Path dir) throws IOException, InterruptedException {
        this(
                dir,
                "up --banks 8 --accounts 800 --standbys 0 --watchers 0 --gateways 1 --base-port "
                        + TestPorts.freeBase());
    }

    private LiveCluster(Path dir, String up) throws IOException, InterruptedException {
        this(dir, up, Map.of());
    }

    /// Every command on it, and so every process, has these variables.
    LiveCluster(Path dir, String up, Map<String, String> environment) throws IOException, InterruptedException {
        this.environment = environment;
        run(dir, up).succeeded();
        cluster = Cluster.open(dir);
    }

    /// The smallest that tolerates a fault: four members, each of its own bank.
    static LiveCluster ofFour(Path dir) throws IOException, InterruptedException {
        return ofFour(dir, 0, 0);
    }

    /// Each standby is of one more bank.
    static LiveCluster ofFour(Path dir, int standbys, int watchers) throws IOException, InterruptedException {
        int banks = 4 + standbys;
        return new LiveCluster(
                dir,
                "up --cores 4 --banks %d --accounts %d --standbys %d --watchers %d --gateways 1 --base-port %d"
                        .formatted(banks, 100 * banks, standbys, watchers, TestPorts.freeBase()));
    }

    /// Starts the stopped cluster in `dir`, whatever its size.
    static LiveCluster reopen(Path dir) throws IOException, InterruptedException {
        return new LiveCluster(dir, "up --no-drill");
    }

    public Cluster files() {
        return cluster;
    }

    /// Runs a command on this cluster. `words` is split at spaces, and `more` is not.
    public Result run(String words, Object... more) throws IOException, InterruptedException {
        return run(cluster.dir(), words, more);
    }

    private Result run(Path dir, String words, Object... more) throws IOException, InterruptedException {
        var arguments = new ArrayList<Object>(List.of(words.split(" ", -1)));
        arguments.addAll(List.of(more));
        arguments.addAll(List.of("--dir", dir));
        return Launcher.runWith(environment, arguments.toArray());
    }

    public void kill(String... names) throws InterruptedException {
        for (String name : names) new Processes(cluster).kill(cluster.process(name));
    }

    public static String transfer(Object id, String from, String to, String amount) {
        return "{\"id\":\"%s\",\"from\":\"%s\",\"to\":\"%s\",\"amount\":\"%s\"}".formatted(id, from, to, amount);
    }

    public Reply post(String bank, String path, String body) throws IOException, InterruptedException {
        return send(request(bank, path).POST(BodyPublishers.ofString(body)));
    }

    Reply post(ClusterFile.Entry gateway, String path, String body) throws IOException, InterruptedException {
        return send(ClusterHttp.request(gateway, path, PATIENCE).POST(BodyPublishers.ofString(body)));
    }

    /// The same, for an answer that is no JSON.
    String postForText(String bank, String path, String body) throws IOException, InterruptedException {
        var request = request(bank, path).POST(BodyPublishers.ofString(body));
        return http.send(request.build(), BodyHandlers.ofString()).body();
    }

    /// Sends one operation, with the token that its kind needs.
    public Reply operate(String bank, JsonNode operation) throws IOException, InterruptedException {
        Scope scope = Scope.of(Json.oneOf(operation, "kind", Kind.values()));
        var gateway = BankTokens.forScope(cluster, cluster.gatewayOf(bank).orElseThrow(), scope);
        return send(ClusterHttp.request(gateway, "/v1/operations", PATIENCE)
                .POST(BodyPublishers.ofString(operation.toString())));
    }

    public Reply get(String bank, String path) throws IOException, InterruptedException {
        return send(request(bank, PatientReads.of(path)));
    }

    String metricsOf(String process) throws IOException, InterruptedException {
        var request = ClusterHttp.request(cluster.process(process), "/metrics", PATIENCE);
        return http.send(request.build(), BodyHandlers.ofString()).body();
    }

    public String balance(String account) throws IOException, InterruptedException {
        return get(account.substring(0, 3), "/v1/accounts/" + account).text("balance");
    }

    private HttpRequest.Builder request(String bank, String path) {
        return ClusterHttp.request(cluster.gatewayOf(bank).orElseThrow(), path, PATIENCE);
    }

    private Reply send(HttpRequest.Builder request) throws IOException, InterruptedException {
        HttpResponse<String> response = http.send(request.build(), BodyHandlers.ofString());
        return new Reply(response.statusCode(), JsonMapper.shared().readTree(response.body()));
    }

    public static void eventually(String what, Callable<Boolean> condition) throws Exception {
        Instant deadline = Instant.now().plus(PATIENCE);
        while (!condition.call()) {
            assertTrue(Instant.now().isBefore(deadline), "not within " + PATIENCE + ": " + what);
            Thread.sleep(100);
        }
    }

    /// Returns once no process holds a port or writes to the folder.
    @Override
    public void close() {
        http.shutdownNow();
        var processes = new Processes(cluster);
        cluster.processes().forEach(process -> processes.find(process).ifPresent(ProcessHandle::destroyForcibly));
        try {
            for (var process : cluster.processes()) processes.kill(process);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
