package meridian.cli.cluster;

import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.protocol.json.Json;
import meridian.protocol.wire.MalformedException;
import meridian.server.metrics.Build;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// What a cluster's processes say about themselves, all asked at once. It is their word, and proves nothing.
public final class Survey {
    /// A survey ends once no answer has come for this long. So paused processes cost little, and the time that a cold
    /// JVM needs to get through many answers is not held against the last of them.
    private static final Duration SILENCE = Duration.ofMillis(700);

    private static final Duration FIRST_ANSWER = Duration.ofMillis(1200);
    private static final Duration FIRST_ANSWER_OVER_TLS = Duration.ofSeconds(3);
    private static final Duration TIMEOUT = Duration.ofSeconds(8);
    private static final long POLL_NANOS = 5_000_000;
    private static final int CURRENT_WITHIN_BLOCKS = 100;
    static final String NO_NODE = "no_node_answers";

    private final Cluster cluster;
    private final Map<Entry, JsonNode> reports = new LinkedHashMap<>();
    private final Map<Entry, JsonNode> gatewayReports = new LinkedHashMap<>();
    private final Map<Entry, HttpResponse<byte[]>> gatewayHealth = new LinkedHashMap<>();

    /// The report of the node that is furthest ahead, or an empty object.
    private final JsonNode freshest;

    public Survey(Cluster cluster, ClusterHttp http) {
        this(cluster, http, false);
    }

    /// For a decision, which must not take a busy process for one that is down.
    public static Survey patient(Cluster cluster, ClusterHttp http) {
        return new Survey(cluster, http, true);
    }

    private Survey(Cluster cluster, ClusterHttp http, boolean waitsForAll) {
        this.cluster = cluster;
        var asked = new LinkedHashMap<Entry, CompletableFuture<Optional<HttpResponse<byte[]>>>>();
        var health = new LinkedHashMap<Entry, CompletableFuture<Optional<HttpResponse<byte[]>>>>();
        cluster.processes().forEach(process -> asked.put(process, http.probe(process, "/v1/status", TIMEOUT)));
        cluster.gatewayProcesses().forEach(gateway -> health.put(gateway, http.probe(gateway, "/health", TIMEOUT)));
        boolean hasTls =
                asked.keySet().stream().anyMatch(process -> process.url().startsWith("https:"));
        awaitAnswers(
                Stream.concat(asked.values().stream(), health.values().stream()).toList(),
                hasTls ? FIRST_ANSWER_OVER_TLS : FIRST_ANSWER);
        if (waitsForAll) asked.values().forEach(CompletableFuture::join);
        asked.forEach(
                (process, answer) -> answer.getNow(Optional.empty()).ifPresent(response -> record(process, response)));
        health.forEach((gateway, answer) ->
                answer.getNow(Optional.empty()).ifPresent(response -> gatewayHealth.put(gateway, response)));
        freshest = reports.values().stream()
                .max(Comparator.comparingLong(report -> report.path("height").asLong(0)))
                .orElseGet(Json::object);
    }

    private static <T> void awaitAnswers(Collection<CompletableFuture<Optional<T>>> probes, Duration forFirst) {
        var all = CompletableFuture.allOf(probes.toArray(CompletableFuture[]::new));
        var deadlineNanos = new AtomicLong(System.nanoTime() + forFirst.toNanos());
        for (CompletableFuture<Optional<T>> probe : probes) {
            var _ = probe.thenAccept(
                    answer -> answer.ifPresent(_ -> deadlineNanos.set(System.nanoTime() + SILENCE.toNanos())));
        }
        while (!all.isDone() && System.nanoTime() - deadlineNanos.get() < 0) LockSupport.parkNanos(POLL_NANOS);
    }

    private void record(Entry process, HttpResponse<byte[]> response) {
        if (response.statusCode() != 200) return;
        (process.kind() == ProcessKind.GATEWAY ? gatewayReports : reports).put(process, Json.parse(response.body()));
    }

    public long height() {
        return freshest.path("height").asLong(0);
    }

    public long epoch() {
        return freshest.path("epoch").asLong(0);
    }

    public List<String> committee() {
        return freshest.path("committee").valueStream().map(JsonNode::asString).toList();
    }

    /// The member that leads, as the members that are furthest ahead see it.
    public String leader() {
        return reports.values().stream()
                .filter(report -> committee().contains(report.path("leader").asString("")))
                .max(Comparator.comparingLong(report -> report.path("height").asLong(0)))
                .map(report -> report.path("leader").asString())
                .orElseThrow(() -> new CommandFailure("no member names a leader"));
    }

    /// A node's own `/v1/status`, if it answered.
    public Optional<JsonNode> reportOf(Entry node) {
        return Optional.ofNullable(reports.get(node));
    }

    /// That of a node or gateway, if it answered.
    public Optional<Build> buildOf(Entry process) {
        return Optional.ofNullable(reports.getOrDefault(process, gatewayReports.get(process)))
                .map(Build::reportedIn);
    }

    /// The report of a gateway that sees the ledger go on, where every node here is down or has been left behind.
    private Optional<JsonNode> pastTheNodes() {
        if (!reports.isEmpty() && !freshest.hasNonNull("stalled")) return Optional.empty();
        return gatewayReports.values().stream()
                .filter(report -> report.path("quorum").asBoolean(false))
                .filter(report -> report.path("height").asLong(0) > height())
                .max(Comparator.comparingLong(report -> report.path("height").asLong(0)));
    }

    /// Whether it answered, and is within a moment of the top.
    public boolean isCurrent(Entry node) {
        return reportOf(node)
                .filter(report -> !report.hasNonNull("stalled"))
                .filter(report -> height() - report.path("height").asLong(0) <= CURRENT_WITHIN_BLOCKS)
                .isPresent();
    }

    /// By the freshest roster, since the node itself may be down or behind.
    public String roleOf(Entry node) {
        JsonNode listed = freshest.path("roles").path(node.name());
        if (listed.isString()) return listed.asString();
        if (committee().isEmpty() || node.kind() == ProcessKind.WATCHER) return Json.nameOf(node.kind());
        return committee().contains(node.name()) ? "core" : "standby";
    }

    /// Why progress has stopped, or a null node. Members know best, and one that is cut off or starting must not be
    /// taken for the ledger, so it has stopped only if none of the nodes at the top sees progress.
    private JsonNode stall() {
        if (pastTheNodes().isPresent()) return Json.object().nullNode();
        if (reports.isEmpty())
            return Json.object().put("reason", NO_NODE).put("detail", "no node is running or within reach");
        if (!freshest.hasNonNull("stalled")) return Json.object().nullNode();
        return reports.entrySet().stream()
                .filter(report -> roleOf(report.getKey()).equals("core"))
                .filter(report -> report.getValue().path("height").asLong(0) == height())
                .map(report -> report.getValue().path("stalled"))
                .filter(JsonNode::isObject)
                .findFirst()
                .orElse(freshest.path("stalled"));
    }

    /// Every node's alarms, each once, and then each gateway that is up and cannot pay.
    private List<JsonNode> alarms() {
        var ofNodes = reports.values().stream()
                .flatMap(report -> report.path("alarms").valueStream());
        var ofGateways = gatewayHealth.entrySet().stream()
                .filter(health -> health.getValue().statusCode() != 200)
                .map(health -> Json.object()
                        .put("code", "cannot_pay")
                        .put("detail", health.getKey().name() + ": " + errorIn(health.getValue(), "message")));
        var ofFolder = pastTheNodes().stream()
                .filter(_ -> !cluster.nodes().isEmpty())
                .map(_ -> Json.object()
                        .put("code", "no_node_follows")
                        .put("detail", "a gateway here sees the ledger run, but no node here follows it"));
        return Stream.<JsonNode>concat(ofNodes, Stream.concat(ofGateways, ofFolder))
                .distinct()
                .toList();
    }

    /// The report of the member that is furthest ahead. It has the others' vitals too, and other nodes have none.
    private JsonNode speed() {
        return reports.values().stream()
                .filter(report -> report.path("voting").asBoolean(false))
                .max(Comparator.comparingLong(report -> report.path("height").asLong(0)))
                .orElse(freshest);
    }

    /// A proxy in front of a gateway may answer for it, and not in JSON.
    static String errorIn(HttpResponse<byte[]> response, String field) {
        try {
            return Json.text(Json.parse(response.body()), field);
        } catch (MalformedException _) {
            return "HTTP " + response.statusCode();
        }
    }

    /// What `status --json` prints.
    public ObjectNode toJson() {
        JsonNode top = pastTheNodes().orElse(freshest);
        ObjectNode json = Json.object()
                .put("height", top.path("height").asLong(0))
                .put("epoch", top.path("epoch").asLong(0));
        committee().forEach(json.putArray("committee")::add);
        for (String count : List.of("banks", "governors")) json.set(count, freshest.get(count));
        json.set("stalled", stall());
        json.putArray("alarms").addAll(alarms());
        JsonNode speed = speed();
        json.putArray("slow").addAll(speed.path("slow").valueStream().toList());
        for (String field : List.of("stages_ms", "members", "view_changes"))
            speed.path(field).forEachEntry(json.putObject(field)::set);
        json.putArray("nodes").addAll(cluster.nodes().stream().map(this::node).toList());
        json.putArray("gateways")
                .addAll(cluster.gatewayProcesses().stream().map(this::gateway).toList());
        return json;
    }

    private ObjectNode node(Entry node) {
        JsonNode report = reports.get(node);
        ObjectNode json = Json.object().put("name", node.name()).put("bank", node.bank());
        json.put("up", report != null).put("role", roleOf(node));
        json.putNull("height").putNull("lag").putNull("state_root");
        putBuild(node, json);
        if (report == null) return withWhyItStopped(node, json);
        json.put(
                "lag",
                pastTheNodes().orElse(freshest).path("height").asLong(0)
                        - report.path("height").asLong(0));
        for (Map.Entry<String, JsonNode> field : report.properties()) {
            if (!List.of("name", "role", "roles", "committee", "banks", "governors")
                    .contains(field.getKey())) {
                json.set(field.getKey(), field.getValue());
            }
        }
        return json;
    }

    private ObjectNode gateway(Entry gateway) {
        HttpResponse<byte[]> health = gatewayHealth.get(gateway);
        ObjectNode json = Json.object()
                .put("name", gateway.name())
                .put("up", health != null)
                .put("serving", health != null && health.statusCode() == 200);
        putBuild(gateway, json);
        if (health == null) return withWhyItStopped(gateway, json);
        return health.statusCode() == 200 ? json : json.put("problem", errorIn(health, "error"));
    }

    private void putBuild(Entry process, ObjectNode json) {
        json.putNull("build").putNull("rules_known");
        buildOf(process).ifPresent(build -> build.addTo(json));
    }

    private ObjectNode withWhyItStopped(Entry process, ObjectNode json) {
        new Processes(cluster).whyItStopped(process).ifPresent(reason -> json.put("stopped", reason));
        return json;
    }
}
