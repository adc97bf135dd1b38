package meridian.testkit.simulation.search;

import com.google.auto.service.AutoService;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import meridian.cli.CommandFailure;
import meridian.cli.Progress;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.csv.CsvOutput;
import meridian.testkit.simulation.census.CensusCommand;
import meridian.testkit.simulation.machine.Trace;
import meridian.testkit.simulation.search.Counts.Measure;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@AutoService(Subcommand.class)
@Command(
        name = "simulate",
        subcommands = CensusCommand.class,
        description = {
            "Run the production replica and gateway under simulated faults, checking every promise after every step.",
            "Each seed decides one consortium, its traffic and its faults. Prints CSV with what the seeds reached."
        })
public final class SimulateCommand implements Subcommand {
    @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run (default: 100).")
    long seeds = 100;

    @Option(
            names = "--from",
            paramLabel = "S",
            description = "The first seed, so that machines can share a range (default: 0).")
    long from;

    @Option(names = "--seed", paramLabel = "S", description = "Run only this seed, and show a failure's stack.")
    @Nullable
    Long only;

    @Option(
            names = "--plot",
            paramLabel = "PLOT",
            split = ",",
            description = "Which of a seed's plots to run: ${COMPLETION-CANDIDATES} (default: all).")
    List<Plot> plots = List.of(Plot.values());

    @Option(names = "--threads", paramLabel = "N", description = "Seeds at a time (default: one for each core).")
    int threads = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--max-failures",
            paramLabel = "N",
            description = "Stop after this many failed seeds (default: 10).")
    int maxFailures = 10;

    @Option(
            names = "--trace",
            arity = "0..1",
            paramLabel = "REGEX",
            fallbackValue = " (fault|log) ",
            description = "With --seed: print the matching faults, log lines and messages (default: no messages).")
    @Nullable
    String trace;

    private final Set<Long> shown = new HashSet<>();

    @Override
    public Integer call() throws InterruptedException {
        if (seeds < 1 || threads < 1 || maxFailures < 1) {
            throw new CommandFailure("--seeds, --threads and --max-failures must be at least 1");
        }
        if (trace != null && only == null) throw new CommandFailure("--trace needs --seed");
        if (trace != null) System.setProperty(Trace.PROPERTY, trace);
        var progress = new Progress();
        var sweep = only == null ? new Sweep(plots, from, seeds, maxFailures) : new Sweep(plots, only, 1, 1);
        Sweep.Result result = sweep.run(threads, soFar -> {
            showNewFailures(soFar);
            progress.report(() -> summary(soFar));
        });
        showNewFailures(result);
        var table = new CsvOutput(Terminal.out(), "measure", "value");
        table.row("failed_seeds", result.failures().size());
        for (Measure measure : Measure.values()) {
            long value = result.passed().get(measure);
            table.row(measure.label(), measure == Measure.FINGERPRINT ? Long.toHexString(value) : value);
        }
        if (!result.failures().isEmpty())
            throw new CommandFailure("these seeds failed: " + result.failures().keySet());
        return 0;
    }

    private void showNewFailures(Sweep.Result soFar) {
        soFar.failures().forEach((seed, failure) -> {
            if (!shown.add(seed)) return;
            if (only == null) Terminal.note(String.valueOf(failure.getMessage()));
            else failure.printStackTrace(System.err);
        });
    }

    private static String summary(Sweep.Result soFar) {
        return soFar.passed().get(Measure.SEEDS) + " seeds passed, "
                + soFar.failures().size() + " failed";
    }
}
