package meridian.testkit.load;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import meridian.cli.Causes;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterOption;
import meridian.server.process.OwnClasses;
import meridian.testkit.load.message.MessageSummary;
import meridian.testkit.load.report.Report;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

@AutoService(Subcommand.class)
@Command(
        name = "bench",
        sortOptions = false,
        description = {
            "Offer open-loop load, time each transfer from when it was due to its verified certificate, and check every"
                    + " outcome and balance against a model. Exits with 0 if none was wrong or unfinished.",
            "A payment by message is timed until both banks have heard, less the time that the payee thought.",
            "With gateways on several hosts, run the same command on each. The first bank's host prints the result."
        })
public final class BenchCommand implements Subcommand {
    @Mixin
    ClusterOption dir = new ClusterOption();

    @Mixin
    BenchOptions options = new BenchOptions();

    @Option(names = "--json", description = "Print JSON, also on failure, with the banks and the timeline.")
    boolean json;

    @Option(names = "--tables", description = "Print the waits of each bank, and over time.")
    boolean tables;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        OwnClasses.initializeProtocol();
        ObjectNode report = Report.empty();
        try {
            var benchmark = new Benchmark(dir.open(), options, report, () -> Terminal.note("measuring"));
            benchmark.run();
            if (benchmark.reportsHere()) print(report);
            else Terminal.note("done; the first bank's host has the result");
            return 0;
        } catch (IOException | ExecutionException | RuntimeException e) {
            print(report.put("error", Causes.describe(e)));
            throw e;
        }
    }

    private void print(ObjectNode report) {
        if (json) {
            Terminal.out().println(report);
        } else if (report.has("banks")) {
            if (tables) Report.printTable(report.path("banks"), "bank", Terminal.out());
            if (tables) Report.printTable(report.path("timeline"), "at_s", Terminal.out());
            if (options.via == BenchOptions.Via.MESSAGES) MessageSummary.print(report, Terminal.out());
            else Report.printSummary(report, Terminal.out());
        }
    }
}
