package meridian.cli.payment;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.consortium.OwnNodes;
import meridian.cli.csv.Spellings;
import meridian.client.Answer;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(
        name = "submit",
        description = {
            "Send a file of transfers, and print CSV with the outcome of each.",
            "Each paying bank's transfers apply in the file's order. Submitting a file again pays nothing twice, and"
                    + " a malformed file pays nothing. Exits with 0 if every outcome is certified, declines included."
        })
public final class SubmitCommand implements Subcommand {
    @Mixin
    ClusterOption dir = new ClusterOption();

    @Parameters(paramLabel = "FILE", description = "CSV with the columns id,from,to,amount, or ISO 20022 pacs.008.")
    Path file = Path.of("");

    @Option(names = "--dry-run", description = "Send nothing, and print the rows as they were read.")
    boolean dryRun;

    @Option(
            names = "--report",
            paramLabel = "FILE",
            description = "For pacs.008, also write the pacs.002 status report.")
    @Nullable
    Path reportFile;

    @Option(
            names = "--timeout",
            paramLabel = "S",
            description = "Give up after this many seconds without progress (default: ${DEFAULT-VALUE}).")
    int timeoutSeconds = 15;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        Roster roster = OwnNodes.bestKnownRoster(cluster);
        TransferXml xml = TransferXml.isXml(file) ? TransferXml.read(file, cluster, roster) : null;
        Transfers transfers =
                xml != null ? xml.transfers() : TransferCsv.read(file, Spellings.of(cluster.genesis(), roster));
        if (reportFile != null) {
            if (xml == null || dryRun) throw new CommandFailure("--report needs a pacs.008 file, and no --dry-run");
            OutputFiles.requireWritable(reportFile);
        }
        var table = new TransferTable(transfers, dryRun);
        var reported = new ArrayList<Answer>();
        var submission = new Submission(transfers, Duration.ofSeconds(timeoutSeconds), (answer, row) -> {
            table.print(answer, row);
            if (reportFile != null) reported.add(answer);
        });
        if (dryRun) submission.rehearse();
        else send(submission, cluster);
        if (xml != null && reportFile != null) xml.writeReport(reportFile, reported);
        if (dryRun || table.isAllCertified()) {
            Terminal.note(table.summary() + (dryRun ? "; nothing was sent" : ""));
            return 0;
        }
        throw new CommandFailure(table.summary() + (table.isAnyOpen() ? "; submit the file again to finish it" : ""));
    }

    private static void send(Submission submission, Cluster cluster) throws IOException, InterruptedException {
        try (var http = new ClusterHttp(cluster)) {
            submission.run(bank -> new BankGateway(cluster, http, bank));
        }
    }
}
