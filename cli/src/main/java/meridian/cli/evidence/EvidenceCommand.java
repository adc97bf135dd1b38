package meridian.cli.evidence;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.cluster.ProcessKind;
import meridian.cli.csv.CsvOutput;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.evidence.MisbehaviourFile;
import meridian.protocol.json.Json;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.wire.MalformedException;
import meridian.transport.process.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@AutoService(Subcommand.class)
@Command(
        name = "evidence",
        description = {
            "Collect the proofs of cheating that the watchers hold, check them, and write each to a file for 'verify'.",
            "If no watcher answers, the other nodes' proofs are taken."
        })
public final class EvidenceCommand implements Subcommand {
    private static final int MAX_WAIT_MILLIS = 600_000;
    private static final int MAX_PROOFS = 1 << 16;

    @Mixin
    ClusterOption dir = new ClusterOption();

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "Where to write the proofs.")
    Path out = Path.of("");

    @Option(names = "--wait-ms", paramLabel = "N", description = "How long each node has to answer (default: 1200).")
    int waitMillis = 1200;

    @Override
    public Integer call() throws IOException {
        if (waitMillis < 1 || waitMillis > MAX_WAIT_MILLIS)
            throw new CommandFailure("--wait-ms must be from 1 to " + MAX_WAIT_MILLIS);
        Cluster cluster = dir.open();
        Map<Entry, byte[]> answers = ask(cluster, Duration.ofMillis(waitMillis));
        if (answers.isEmpty()) throw new CommandFailure("no node answers, so nothing is known of any proof");
        List<Entry> silent = cluster.nodes().stream()
                .filter(node -> !answers.containsKey(node))
                .toList();
        if (!silent.isEmpty()) Terminal.note("No answer from " + silent + "; --wait-ms gives slow nodes longer");
        if (answers.keySet().stream().anyMatch(EvidenceCommand::isWatcher)) {
            answers.keySet().removeIf(node -> !isWatcher(node));
        }
        EpochChain genesis = EpochChain.of(cluster.genesis(), Ed25519.SCHEME);
        var byName = new TreeMap<String, MisbehaviourFile>();
        var seen = new HashSet<JsonNode>();
        answers.forEach((node, answer) -> {
            try {
                for (JsonNode json : Json.list(Json.parse(answer), "proofs", MAX_PROOFS, proof -> proof)) {
                    if (!seen.add(json)) continue;
                    MisbehaviourFile file = MisbehaviourFile.verify(json, genesis);
                    byName.putIfAbsent(nameOf(file), file);
                }
            } catch (MalformedException e) {
                Terminal.note(node + " offered something that is no proof: " + e.getMessage());
            }
        });
        write(byName);
        return 0;
    }

    private void write(Map<String, MisbehaviourFile> byName) throws IOException {
        if (Files.exists(out) && !Files.isDirectory(out)) throw new CommandFailure(out + " is not a folder");
        DurableFiles.createFolder(out);
        var table = new CsvOutput(Terminal.out(), "culprit", "offence", "file");
        for (var named : byName.entrySet()) {
            MisbehaviourFile file = named.getValue();
            Path path = out.resolve(named.getKey());
            DurableFiles.replace(path, Json.toBytes(file.toJson()));
            table.row(file.culprit().name(), file.proof().offence().code(), path);
        }
    }

    /// Asks every node at once, so that those that are paused cost one wait in all.
    private static Map<Entry, byte[]> ask(Cluster cluster, Duration patience) throws IOException {
        try (var http = new ClusterHttp(cluster)) {
            var pending = new LinkedHashMap<Entry, CompletableFuture<Optional<HttpResponse<byte[]>>>>();
            cluster.nodes().forEach(node -> pending.put(node, http.probe(node, "/v1/evidence", patience)));
            var answers = new LinkedHashMap<Entry, byte[]>();
            pending.forEach((node, answer) -> answer.join()
                    .filter(response -> response.statusCode() == 200)
                    .ifPresent(response -> answers.put(node, response.body())));
            return answers;
        }
    }

    private static boolean isWatcher(Entry node) {
        return node.kind() == ProcessKind.WATCHER;
    }

    /// A corrupt quorum could certify any name for a member, so only harmless characters reach the path.
    private static String nameOf(MisbehaviourFile file) {
        Misbehaviour proof = file.proof();
        String culprit = file.culprit().name().replaceAll("[^A-Za-z0-9_-]", "_");
        return culprit + "-epoch-" + proof.epoch() + "-" + proof.offence().code() + ".json";
    }
}
