package meridian.cli.payment;

import com.google.auto.service.AutoService;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import meridian.cli.CommandFailure;
import meridian.cli.OutputFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.consortium.KnownRoster;
import meridian.cli.csv.Spellings;
import meridian.client.Answer;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Document;
import meridian.gateway.iso.Document.Unhandled;
import meridian.gateway.iso.IsoSettings;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Translator;
import meridian.protocol.agent.AgentView;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Roster;
import meridian.server.process.SettingsFile;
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
                    + " a malformed file pays nothing. Exits with 0 if every outcome is certified, declines included,"
                    + " and the file holds no ISO 20022 message of another type."
        })
public final class SubmitCommand implements Subcommand {
    @Mixin
    ClusterOption dir = new ClusterOption();

    @Mixin
    AwaitOption certificate = new AwaitOption();

    @Parameters(
            paramLabel = "FILE",
            description =
                    "CSV with the columns id,from,to,amount and optionally deadline_ms,reference,linked; or ISO 20022 pacs.008.")
    Path file = Path.of("");

    @Option(names = "--dry-run", description = "Send nothing, and print the rows as they were read.")
    boolean dryRun;

    @Option(
            names = "--report",
            paramLabel = "FILE",
            description = "For pacs.008, also write the pacs.002 status report.")
    @Nullable
    Path reportFile;

    @Option(names = "--count", paramLabel = "N", description = "Send nothing unless the file has this many transfers.")
    @Nullable
    Integer count;

    @Option(names = "--total", paramLabel = "AMOUNT", description = "Send nothing unless its amounts add up to this.")
    @Nullable
    String total;

    @Option(
            names = "--timeout",
            paramLabel = "S",
            description = "Give up after this many seconds without progress (default: ${DEFAULT-VALUE}).")
    int timeoutSeconds = 15;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        var deadline = new Deadline(Duration.ofSeconds(timeoutSeconds));
        KnownRoster known = KnownRoster.within(deadline.forAnswer(), cluster);
        if (known.isCurrent()) deadline.progressed();
        Deadline patience = deadline.rest();
        Roster roster = known.roster();
        Spellings spellings = Spellings.of(cluster.genesis(), roster);
        PaymentFile transfers = read(cluster, known, spellings);
        TransferXml xml = transfers instanceof TransferXml messages ? messages : null;
        requireControlTotals(transfers, spellings);
        if (!known.isCurrent() && !dryRun) requireAllNamed(transfers);
        if (reportFile != null) {
            if (xml == null || dryRun) throw new CommandFailure("--report needs a pacs.008 file, and no --dry-run");
            OutputFiles.requireWritable(reportFile);
            xml.keepForReport();
        }
        var table = new TransferTable(transfers, dryRun, certificate);
        var reported = new ArrayList<Answer>();
        var submission = new Submission(transfers, patience, (answer, row) -> {
            table.print(answer, row);
            if (xml != null) xml.finish(answer, row);
            if (reportFile != null) reported.add(answer);
        });
        try {
            if (dryRun) submission.rehearse();
            else send(submission, cluster);
            Terminal.out().flush();
        } catch (OutputFailure e) {
            throw dryRun ? e : e.advising("rows may have been paid, so submit the file again for their outcomes");
        }
        if (xml != null && reportFile != null) xml.writeReport(reportFile, reported);
        String summary = table.summary() + (xml == null ? "" : describe(xml.unhandled()));
        if (dryRun || (table.isAllCertified() && (xml == null || xml.unhandled().isEmpty()))) {
            Terminal.note(summary + (dryRun ? "; nothing was sent" : ""));
            return 0;
        }
        throw new CommandFailure(summary + (table.isAnyOpen() ? "; submit the file again to finish it" : ""));
    }

    /// The one that the folder's gateways use, so that a message pays the same accounts either way.
    private static Path directoryOf(Cluster cluster) throws IOException {
        List<Path> used = cluster.besideGenesis(cluster.gatewayProcesses(), Directory.NAME);
        if (used.size() > 1)
            throw new CommandFailure("the gateways read different directories, " + used + ": give them one 'genesis'");
        return used.isEmpty() ? cluster.genesisFile().resolveSibling(Directory.NAME) : used.getFirst();
    }

    /// The shortest limit that any of the folder's gateways has, so that a file settles no later than its message
    /// would, and the zone if they agree on one.
    private static IsoSettings settingsOf(Cluster cluster) {
        return cluster.gatewayProcesses().stream()
                .map(cluster::settingsOf)
                .filter(Files::exists)
                .map(file -> SettingsFile.parse(file, "bad_settings", bytes -> IsoSettings.fromJson(Json.parse(bytes))))
                .reduce((one, other) -> new IsoSettings(
                        Collections.min(List.of(one.instantLimit(), other.instantLimit())),
                        Objects.equals(one.stampZone(), other.stampZone()) ? one.stampZone() : null))
                .orElse(IsoSettings.DEFAULT);
    }

    private PaymentFile read(Cluster cluster, KnownRoster known, Spellings spellings) throws IOException {
        if (Files.isDirectory(file)) throw new CommandFailure(file + " is a folder, not a file");
        try (var in = new BufferedInputStream(Files.newInputStream(file))) {
            if (!TransferXml.isXml(in)) return TransferCsv.read(file.toString(), in, spellings, total != null);
            Document document = TransferXml.parse(file, in);
            // Gateways that could not confirm the roster are not waited for again.
            Duration limit = known.isCurrent() ? Duration.ofSeconds(timeoutSeconds) : Duration.ZERO;
            Directory directory = Directory.read(directoryOf(cluster), known.roster());
            AgentView agents = KnownAgents.within(limit, cluster, !dryRun && directory.listsAgents());
            IsoSettings settings = settingsOf(cluster);
            var translator = new Translator(
                    directory,
                    new Payers(cluster.genesis(), known.roster(), agents),
                    settings.instantLimit(),
                    System.currentTimeMillis());
            return new TransferXml(document, translator, settings.stampZone(), spellings);
        }
    }

    /// A bank that an old roster lacks may have joined since, and an earlier run may have paid it.
    private void requireAllNamed(PaymentFile transfers) {
        for (int row = 0; row < transfers.size(); row++) {
            String why = transfers.whyInvalid(row);
            if (why == null || !why.startsWith("unknown_")) continue;
            throw new CommandFailure(
                    "transfer " + (row + 1) + " of " + file
                            + " may name a bank that has joined, and no gateway here sees a quorum to confirm which banks there are; nothing was sent, so submit the file again");
        }
    }

    private void requireControlTotals(PaymentFile transfers, Spellings spellings) {
        if (count != null && count != transfers.size()) {
            throw new CommandFailure(file + " has " + transfers.size() + " transfers, but --count is " + count);
        }
        if (total == null) return;
        BigDecimal expected;
        try {
            expected = BigDecimal.valueOf(spellings.balance(total), spellings.decimals());
        } catch (IllegalArgumentException e) {
            throw new CommandFailure("--total '" + total + "': " + e.getMessage());
        }
        if (expected.compareTo(transfers.total()) != 0) {
            throw new CommandFailure("the amounts in %s add up to %s, but --total is %s"
                    .formatted(file, transfers.total().toPlainString(), expected.toPlainString()));
        }
    }

    private static String describe(List<Unhandled> messages) {
        if (messages.isEmpty()) return "";
        String others = messages.size() == 1 ? "" : " and " + (messages.size() - 1) + " more";
        return "; not handled: the " + messages.getFirst().type() + " "
                + messages.getFirst().id() + others;
    }

    private void send(Submission submission, Cluster cluster) throws IOException, InterruptedException {
        try (var http = new ClusterHttp(cluster)) {
            submission.run((bank, deadline) -> new BankGateway(cluster, http, bank, certificate.await(), deadline));
        }
    }
}
