package meridian.testkit.chaos.fault;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ProcessKind;
import meridian.cli.cluster.Survey;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.evidence.MisbehaviourFile;
import meridian.protocol.json.Json;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.wire.MalformedException;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Promise;
import meridian.testkit.chaos.history.Recorder;
import meridian.testkit.chaos.traffic.Crew;
import tools.jackson.databind.JsonNode;

/// Records what `status` and `evidence` would show, about once a second.
public final class Lookout {
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration RECOVERY = Duration.ofSeconds(90);
    private static final Duration CATCHING = Duration.ofSeconds(62);
    private static final Duration POLL = Duration.ofMillis(300);

    private final Cluster cluster;
    private final ClusterHttp http;
    private final Recorder recorder;
    private final EpochChain genesis;
    private final Set<String> seen = ConcurrentHashMap.newKeySet();
    private final Set<String> caught = ConcurrentHashMap.newKeySet();
    private final Set<String> provedByWatchers = ConcurrentHashMap.newKeySet();

    public Lookout(Cluster cluster, ClusterHttp http, Recorder recorder) throws IOException {
        this.cluster = cluster;
        this.http = http;
        this.recorder = recorder;
        genesis = EpochChain.of(cluster.genesis(), Ed25519.SCHEME);
    }

    public void start(Crew crew) {
        crew.repeat(PAUSE, this::look);
        for (Entry node : cluster.nodes()) crew.repeat(PAUSE, () -> collectProofs(node));
    }

    public Survey look() {
        var survey = new Survey(cluster, http);
        var tips = new TreeMap<String, Event.Tip>();
        var convicted = new ArrayList<String>();
        for (Entry node : cluster.nodes()) {
            if (survey.roleOf(node).equals("convicted")) convicted.add(node.name());
            survey.reportOf(node)
                    .filter(report -> report.hasNonNull("state_root"))
                    .ifPresent(report -> tips.put(node.name(), tipIn(report)));
        }
        recorder.add(at -> new Event.Sighting(at, survey.committee(), convicted, tips));
        convicted.stream().filter(name -> !survey.committee().contains(name)).forEach(caught::add);
        return survey;
    }

    /// Records, and says, whether every process is soon current and on duty.
    public boolean awaitCalm() throws InterruptedException {
        boolean isCalm = await(RECOVERY, () -> laggards().isEmpty());
        recorder.expect(Promise.RECOVERS, "behind or stalled after healing", "[]", isCalm ? "[]" : "" + laggards());
        return isCalm;
    }

    /// Returns when it has been recorded as proved by a watcher, convicted and out of the committee, or is overdue.
    void awaitCaught(Entry node) throws InterruptedException {
        await(CATCHING, () -> caught.contains(node.name()) && provedByWatchers.contains(node.name()));
    }

    void awaitProved(Entry node) throws InterruptedException {
        await(CATCHING, () -> provedByWatchers.contains(node.name()));
    }

    private List<Entry> laggards() {
        Survey survey = look();
        var laggards = new ArrayList<>(cluster.nodes());
        laggards.removeIf(node -> survey.isCurrent(node) && isOnDuty(survey, node));
        survey.toJson().path("gateways").forEach(gateway -> {
            if (!gateway.path("serving").asBoolean()) {
                laggards.add(cluster.process(gateway.path("name").asString()));
            }
        });
        return laggards;
    }

    private static boolean isOnDuty(Survey survey, Entry node) {
        JsonNode report = survey.reportOf(node).orElseThrow();
        boolean isMember = survey.committee().contains(node.name());
        return !isMember
                || (report.path("voting").asBoolean() && !report.path("fenced").asBoolean());
    }

    private static boolean await(Duration patience, BooleanSupplier condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) return false;
            Thread.sleep(POLL);
        }
        return true;
    }

    private static Event.Tip tipIn(JsonNode report) {
        return new Event.Tip(
                report.path("height").asLong(), report.path("state_root").asString());
    }

    private void collectProofs(Entry node) {
        Optional<HttpResponse<byte[]>> answer =
                http.probe(node, "/v1/evidence", PAUSE).join();
        if (answer.isEmpty() || answer.get().statusCode() != 200) return;
        for (JsonNode proof : Json.parse(answer.get().body()).path("proofs")) {
            if (seen.add(node.kind() + " " + proof)) record(node, proof);
        }
    }

    private void record(Entry holder, JsonNode proof) {
        try {
            MisbehaviourFile file = MisbehaviourFile.verify(proof, genesis);
            String culprit = file.culprit().name();
            String offence = file.proof().offence().code();
            boolean isWatcher = holder.kind() == ProcessKind.WATCHER;
            recorder.add(at -> new Event.Proof(at, holder.name(), isWatcher, culprit, offence));
            if (isWatcher) provedByWatchers.add(culprit);
        } catch (MalformedException e) {
            recorder.note(holder + " offers something that is no proof: " + e.getMessage());
        }
    }
}
