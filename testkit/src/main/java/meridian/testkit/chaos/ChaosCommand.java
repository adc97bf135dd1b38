package meridian.testkit.chaos;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterOption;
import meridian.testkit.chaos.check.Verdict;
import meridian.testkit.chaos.fault.Episode;
import meridian.testkit.chaos.history.RecordFolder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@AutoService(Subcommand.class)
@Command(
        name = "chaos",
        description = {
            "Record what the banks send and get back under faults, and check the record against each promise.",
            "It kills, wipes and corrupts the nodes of a running cluster that was started with 'up --drill'."
        })
public final class ChaosCommand implements Subcommand {
    private static final int MAX_RATE = 200_000;
    private static final int MAX_SECONDS = 3600;

    @Mixin
    ClusterOption dir = new ClusterOption();

    @Option(names = "--seed", paramLabel = "N", description = "Draws the faults and the transfers (default: 1).")
    long seed = 1;

    @Option(names = "--seconds", paramLabel = "S", description = "No fault begins after this long (default: 180).")
    int seconds = 180;

    @Option(names = "--rate", paramLabel = "R", description = "Transfers a second, in all (default: 2000).")
    int rate = 2000;

    @Option(
            names = "--episodes",
            split = ",",
            paramLabel = "E",
            description = "Only these of: ${COMPLETION-CANDIDATES}.")
    List<Episode> episodes = List.of(Episode.values());

    @Option(
            names = "--outside-faults",
            description = "Inject nothing, as on several hosts. In the record's folder, the file 'faults.jsonl' tells"
                    + " the check of the faults, and creating 'stop' ends the traffic early.")
    boolean outsideFaults;

    @Option(
            names = "--from-listening",
            description =
                    "Count the 10 s to resume from when restarted processes listen, not from their start, and give every refusal 5 s.")
    boolean fromListening;

    @Option(names = "--compare", paramLabel = "N", description = "Compare only N nodes' exports (default: all).")
    int nodesCompared = Integer.MAX_VALUE;

    @Option(names = "--out", paramLabel = "DIR", description = "A new folder for the record (default: D/chaos-SEED).")
    @Nullable
    Path out;

    @Option(names = "--check", paramLabel = "DIR", description = "Only check the record in DIR. Needs no cluster.")
    @Nullable
    Path recorded;

    @Override
    public Integer call() throws IOException, InterruptedException {
        RecordFolder folder = recorded == null ? record() : new RecordFolder(recorded);
        Terminal.note("Checking the record in " + folder.dir());
        Verdict verdict = Verdict.on(folder, fromListening);
        verdict.report().forEach(Terminal.out()::println);
        if (verdict.broken().isEmpty()) return 0;
        throw new CommandFailure("the record in " + folder.dir() + " breaks promises: " + verdict.broken());
    }

    private RecordFolder record() throws IOException, InterruptedException {
        if (rate < 1 || rate > MAX_RATE) throw new CommandFailure("--rate is from 1 to " + MAX_RATE);
        if (seconds < 1 || seconds > MAX_SECONDS) throw new CommandFailure("--seconds is from 1 to " + MAX_SECONDS);
        Cluster cluster = dir.open();
        if (!outsideFaults && (!cluster.file().drill() || cluster.hosts().size() > 1)) {
            throw new CommandFailure("faults need a local cluster from 'up --drill'; or pass --outside-faults");
        }
        Path path = out == null ? dir.dir().resolve("chaos-" + seed) : out;
        if (Files.exists(path)) throw new CommandFailure(path + " exists; choose another --out");
        var folder = new RecordFolder(Files.createDirectories(path));
        new ChaosRun(cluster, folder, seed, outsideFaults ? List.of() : episodes)
                .record(rate, Duration.ofSeconds(seconds), nodesCompared);
        return folder;
    }
}
