package meridian.cli.restart;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.PublicFiles;
import meridian.cli.consortium.OwnBank;
import meridian.protocol.roster.Names;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.restart.Doubt;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Report;
import meridian.replica.restart.Reports;
import meridian.transport.process.DurableFiles;

/// The word of a bank with no vote must follow the governors' reports, and its date shows that only if its clock is
/// right. So each governor notes the reports that were in the shared folder before its own, and bear a later date.
record EarlierReports(OwnBank bank) {
    static final String FILE = "restart.earlier";

    private record Stamp(String bank, long timeMillis) {
        static Stamp of(Report report) {
            return new Stamp(report.bank(), report.timeMillis());
        }
    }

    /// The banks with no vote whose reports in this plan are known here to be older than they say.
    static List<String> misdatedIn(Plan plan, List<OwnBank> banks) {
        long latestMillis = System.currentTimeMillis() + Reports.CLOCK_SLACK_MILLIS;
        var noted = banks.stream()
                .flatMap(own -> new EarlierReports(own).stamps().stream().skip(1))
                .toList();
        return plan.reports().stream()
                .map(Report.Signed::report)
                .filter(report -> !Doubt.hasVote(plan.banks().roster().requireBank(report.bank())))
                .filter(report -> report.timeMillis() > latestMillis || noted.contains(Stamp.of(report)))
                .map(Report::bank)
                .toList();
    }

    /// Does nothing for a report that is only published again.
    void note(Report own, Path folder) throws IOException {
        if (stamps().indexOf(Stamp.of(own)) == 0) return;
        var stamps = new ArrayList<>(List.of(Stamp.of(own)));
        try (var files = Files.newDirectoryStream(folder, "*.report.json")) {
            for (Path file : files) {
                try {
                    Report other = new RestartFiles(bank.domain().ledger())
                            .readReport(file)
                            .report();
                    if (other.timeMillis() >= own.timeMillis()) stamps.add(Stamp.of(other));
                } catch (CommandFailure | UncheckedIOException _) {
                    // No plan can be made of it either.
                }
            }
        }
        DurableFiles.replace(
                file(),
                new Writer()
                        .list(stamps, (out, each) -> out.text(each.bank).u64(each.timeMillis))
                        .toBytes());
    }

    /// That of the bank's own report comes first.
    private List<Stamp> stamps() {
        if (!Files.exists(file())) return List.of();
        return PublicFiles.read(
                file(),
                bytes -> Reader.decode(
                        bytes, all -> all.list(Integer.MAX_VALUE, in -> new Stamp(Names.read(in), in.u64()))));
    }

    private Path file() {
        return bank.folder().resolve(FILE);
    }
}
