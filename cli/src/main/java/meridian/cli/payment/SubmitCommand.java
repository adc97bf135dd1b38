package meridian.cli.payment;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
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
        List<Line> lines = xml != null ? xml.lines() : TransferCsv.read(file, Spellings.of(cluster.genesis(), roster));
        if (reportFile != null) {
            if (xml == null || dryRun) throw new CommandFailure("--report needs a pacs.008 file, and no --dry-run");
            OutputFiles.requireWritable(reportFile);
        }
        var submission = new Submission(lines, Duration.ofSeconds(timeoutSeconds));
        List<Answer> answers = dryRun ? submission.rehearse() : send(submission, cluster);
        print(lines, answers);
        if (xml != null && reportFile != null) xml.writeReport(reportFile, answers);
        if (dryRun || answers.stream().allMatch(answer -> answer.status().isCertified())) {
            Terminal.note(summary(answers) + (dryRun ? "; nothing was sent" : ""));
            return 0;
        }
        boolean isOpen = answers.stream().anyMatch(answer -> answer.status().isOpen());
        throw new CommandFailure(summary(answers) + (isOpen ? "; submit the file again to finish it" : ""));
    }

    private static List<Answer> send(Submission submission, Cluster cluster) throws IOException, InterruptedException {
        try (var http = new ClusterHttp(cluster)) {
            return submission.run(bank -> new BankGateway(cluster, http, bank));
        }
    }

    private void print(List<Line> lines, List<Answer> answers) {
        var table = new AnswerTable("id", "from", "to", "amount");
        for (int i = 0; i < lines.size(); i++) {
            Order order = lines.get(i).order();
            Answer answer = answers.get(i);
            if (isValid(answer)) table.rehearsed(order.id(), order.from(), order.to(), order.amount());
            else table.row(answer, order.id(), order.from(), order.to(), order.amount());
        }
    }

    private boolean isValid(Answer answer) {
        return dryRun && answer.equals(Submission.NOT_SENT);
    }

    private String summary(List<Answer> answers) {
        if (answers.isEmpty()) return "The file has no transfers";
        Function<Answer, String> kind = answer -> isValid(answer) ? AnswerTable.VALID : answer.describe();
        return answers.stream().collect(groupingBy(kind, TreeMap::new, counting())).entrySet().stream()
                .map(group -> group.getValue() + " " + group.getKey())
                .collect(joining(", "));
    }
}
