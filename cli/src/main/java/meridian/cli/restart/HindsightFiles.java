package meridian.cli.restart;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.PublicFiles;
import meridian.cli.Terminal;
import meridian.cli.consortium.OwnBank;
import meridian.cli.consortium.OwnNodes;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Approval;
import meridian.replica.restart.Doubt;
import meridian.replica.restart.Hindsight;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Report;

/// Each [Hindsight] is a file of its own beside the reports, which release 5.0.0 never opens. One that is missing or
/// false only leaves its bank in doubt.
record HindsightFiles(Party party) {
    static final String SUFFIX = ".hindsight.json";

    /// @param approvals under each governance key that the bank keeps
    record Signed(Hindsight word, List<Approval> approvals) {}

    /// Names the reports in the folder that may be a voter's. The bank's gateways must be held.
    void publish(List<OwnBank> banks, Path folder) throws IOException {
        RestartFiles format = party.files();
        var voters = new ArrayList<Report>();
        var roster = OwnNodes.bestKnownRoster(party.dir.open());
        try (var files = Files.newDirectoryStream(folder, "*.report.json")) {
            for (Path file : files)
                ifSound(() -> format.readReport(file).report()).forEach(voters::add);
        }
        // This bank's roster may be older than the plan's, so it leaves out only plain participants.
        voters.removeIf(report -> report.offers().isEmpty()
                && roster.bankNamed(report.bank()) != null
                && !roster.requireBank(report.bank()).governs());
        for (OwnBank bank : banks) {
            Hindsight word = Hindsight.of(Withdrawal.reportOf(bank).report(), voters);
            PublicFiles.publish(
                    folder.resolve(bank.name() + SUFFIX),
                    Json.toBytes(format.toJson(new Signed(word, bank.approveWithEveryKey(word)))));
        }
    }

    /// Those of the plan's banks with no vote that lie in a folder with one of these files, and are truly theirs.
    List<Hindsight> beside(List<Path> files, Plan plan) throws IOException {
        RestartFiles format = party.files();
        LaterKeys keys = party.keysSince(plan);
        List<Path> folders = files.stream()
                .map(file -> file.toAbsolutePath().resolveSibling(""))
                .distinct()
                .toList();
        return plan.reports().stream()
                .map(Report.Signed::report)
                .filter(report -> !Doubt.hasVote(keys.roster().requireBank(report.bank())))
                .flatMap(report -> folders.stream()
                        .map(folder -> folder.resolve(report.bank() + SUFFIX))
                        .filter(Files::exists)
                        .flatMap(file -> ifSound(() -> format.readHindsight(file)))
                        .filter(each -> each.word().isOf(report) && isSignedBy(report.bank(), each, keys)))
                .map(Signed::word)
                .toList();
    }

    private static boolean isSignedBy(String bank, Signed signed, LaterKeys keys) {
        var key = keys.roster().requireBank(bank).governanceKey();
        return signed.approvals().stream().anyMatch(each -> keys.domain().verify(key, signed.word(), each.signature()))
                && keys.trusts(bank, signed.word(), signed.approvals());
    }

    private static <T> Stream<T> ifSound(Supplier<T> reading) {
        try {
            return Stream.of(reading.get());
        } catch (CommandFailure | UncheckedIOException e) {
            Terminal.note("Passed over: " + e.getMessage());
            return Stream.empty();
        }
    }
}
