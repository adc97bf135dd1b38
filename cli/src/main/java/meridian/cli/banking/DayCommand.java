package meridian.cli.banking;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import meridian.cli.CommandFailure;
import meridian.cli.CommandGroup;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.banking.Sending.Request;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.csv.CsvOutput;
import meridian.cli.payment.BankGateway;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Outcome;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@AutoService(Subcommand.class)
@Command(name = "day", description = "Show the business day, vote to close it, or report on it.")
public final class DayCommand extends CommandGroup {
    @Command(
            name = "show",
            description = "Print the open day, the supply, ledger time, and the day's date and close, all proven.")
    void show(
            @Mixin ClusterOption dir,
            @Option(names = "--bank", paramLabel = "BANK", description = "Whose gateway to ask.") @Nullable String bank)
            throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        JsonNode facts = facts(
                cluster, bank != null ? bank : cluster.gateways().getFirst().bank(), "");
        new CsvOutput(Terminal.out(), "day", "supply", "time", "height", "date", "closes")
                .row(
                        Json.integer(facts, "day"),
                        Json.text(facts, "supply"),
                        Instant.ofEpochMilli(Json.integer(facts, "time_ms")),
                        Json.integer(facts, "as_of"),
                        facts.hasNonNull("date") ? Json.text(facts, "date") : "",
                        facts.hasNonNull("closes_ms") ? Instant.ofEpochMilli(Json.integer(facts, "closes_ms")) : "");
    }

    private static JsonNode facts(Cluster cluster, String bank, String query) throws IOException, InterruptedException {
        try (var http = new ClusterHttp(cluster)) {
            return Json.parse(new BankGateway(cluster, http, bank).get("/v1/ledger" + query));
        }
    }

    @Command(
            name = "close",
            description = "Vote to close a day. It ends with the block in which enough banks have voted.")
    void close(
            @Mixin Sending sending,
            @Parameters(paramLabel = "DAY", description = "The open day's number, so that a late vote closes no other.")
                    long day,
            @Option(names = "--bank", paramLabel = "BANK", required = true, split = ",", description = "Who votes.")
                    List<String> banks)
            throws IOException, InterruptedException {
        ObjectNode json = sending.operation(Kind.CLOSE_DAY).put("day", day);
        Cluster cluster = sending.dir.open();
        var declinedAt = new AtomicLong();
        sending.send(banks.stream().map(cluster::ownBank).map(bank -> new Request(bank, bank, json)), answer -> {
            boolean isWrongDay = answer.reason().equals(Outcome.WRONG_DAY.reason());
            if (isWrongDay) declinedAt.accumulateAndGet(answer.height(), Math::max);
            return answer.isApplied() || (isWrongDay && day >= 1);
        });
        if (declinedAt.get() == 0) return;
        // Every bank votes at closing time, and for most the others have been quicker.
        long open = Json.integer(facts(cluster, banks.getFirst(), "?min_height=" + declinedAt), "day");
        if (day >= open) {
            throw new CommandFailure(
                    "declined (wrong_day): the vote came before day %d, and day %d is open; a new vote needs a new id"
                            .formatted(day, open));
        }
    }

    @Command(name = "statement", description = "Print a closed day's balances, debits and credits, by account.")
    void statement(
            @Mixin ClusterOption dir,
            @Parameters(paramLabel = "DAY", description = "A closed day's number.") long day,
            @Parameters(paramLabel = "BANK|ACCOUNT", description = "B01 for all its accounts that moved, or B01-7.")
                    String subject,
            @Option(
                            names = "--format",
                            paramLabel = "F",
                            defaultValue = "csv",
                            description = "csv (the default) or camt.053.")
                    String format,
            @Option(
                            names = "--date",
                            paramLabel = "DATE",
                            description = "The booking date in a camt.053, if not the day's own or that of its close.")
                    @Nullable
                    LocalDate date)
            throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        try (var http = new ClusterHttp(cluster)) {
            new DayReports(cluster, http, day).printStatement(subject, format, date == null ? "" : "&date=" + date);
        }
    }

    @Command(name = "report", description = "Print the open day's balances, debits and credits so far, by account.")
    void report(
            @Mixin ClusterOption dir,
            @Parameters(paramLabel = "BANK|ACCOUNT", description = "B01 for all its accounts that moved, or B01-7.")
                    String subject,
            @Option(
                            names = "--format",
                            paramLabel = "F",
                            defaultValue = "csv",
                            description = "csv (the default), camt.052, or camt.054, which has no balances.")
                    String format,
            @Option(names = "--height", paramLabel = "H", description = "Begin at this height, and not with the day.")
                    @Nullable
                    Long height,
            @Option(
                            names = "--restarts",
                            paramLabel = "N",
                            description =
                                    "How many restart ceremonies the ledger had had when you read up to H (default: 0).")
                    int restarts)
            throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        try (var http = new ClusterHttp(cluster)) {
            new DayReports(cluster, http, null)
                    .printStatement(
                            subject, format, height == null ? "" : "&from_height=" + height + "&restarts=" + restarts);
        }
    }

    @Command(name = "positions", description = "Print a closed day's net positions, and check that they sum to zero.")
    void positions(
            @Mixin ClusterOption dir,
            @Parameters(paramLabel = "DAY", description = "A closed day's number.") long day,
            @Option(names = "--bank", paramLabel = "BANK", split = ",", description = "Only these banks.") @Nullable
                    List<String> banks,
            @Option(names = "--pairs", description = "A row for each pair of banks.") boolean byPair)
            throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        try (var http = new ClusterHttp(cluster)) {
            new DayReports(cluster, http, day).printPositions(banks == null ? List.of() : banks, byPair);
        }
    }
}
