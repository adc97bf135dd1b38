package meridian.cli.banking;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.Download;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.csv.CsvOutput;
import meridian.protocol.json.Json;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// Fetches the reports of a closed day from the banks' gateways.
record DayReports(Cluster cluster, ClusterHttp http, long day) {
    /// A gateway answers once it has proven the whole day, and gives up by itself when the nodes stop serving it.
    private static final Duration LONGEST_READ = Duration.ofHours(12);

    /// `subject` is a bank, or one of its accounts.
    void printStatement(String subject, String format, @Nullable LocalDate date) throws InterruptedException {
        String bank = subject.split("-", -1)[0];
        String query = "?format=" + URLEncoder.encode(format, UTF_8) + (date == null ? "" : "&date=" + date)
                + (bank.equals(subject) ? "" : "&account=" + URLEncoder.encode(subject, UTF_8));
        Download.print(await(bank, start(() -> open(bank, "statement" + query))), "the statement");
    }

    /// Each bank proves only its own position, so the sum is checked when all that traded with each other were asked.
    ///
    /// @param chosen empty for all that the folder has
    void printPositions(List<String> chosen, boolean byPair) throws InterruptedException {
        List<String> banks =
                chosen.isEmpty() ? cluster.gateways().stream().map(Entry::bank).toList() : chosen;
        var asked = banks.stream().map(bank -> start(() -> positionsOf(bank))).toList();
        var positions = new ArrayList<JsonNode>();
        for (int i = 0; i < banks.size(); i++) positions.add(await(banks.get(i), asked.get(i)));
        if (byPair) printPairs(positions);
        else printBanks(positions);
        if (!banks.containsAll(counterparties(positions))) return;
        BigDecimal sum = positions.stream().map(DayReports::net).reduce(BigDecimal.ZERO, BigDecimal::add);
        if (sum.signum() != 0)
            throw new CommandFailure("the positions sum to " + sum.toPlainString() + ", not to zero");
        Terminal.note("The positions of " + banks.size() + " banks sum to zero");
    }

    private static List<String> counterparties(List<JsonNode> positions) {
        return positions.stream()
                .flatMap(bank -> bank.path("pairs").valueStream())
                .map(pair -> Json.text(pair, "counterparty"))
                .toList();
    }

    private static void printBanks(List<JsonNode> positions) {
        var csv = new CsvOutput(Terminal.out(), "bank", "paid", "received", "net", "issued", "redeemed");
        for (JsonNode bank : positions) {
            csv.row(
                    Json.text(bank, "bank"),
                    Json.text(bank, "paid"),
                    Json.text(bank, "received"),
                    net(bank),
                    Json.text(bank, "issued"),
                    Json.text(bank, "redeemed"));
        }
    }

    private static void printPairs(List<JsonNode> positions) {
        var csv = new CsvOutput(Terminal.out(), "bank", "counterparty", "paid", "received", "net");
        for (JsonNode bank : positions) {
            for (JsonNode pair : bank.path("pairs")) {
                csv.row(
                        Json.text(bank, "bank"),
                        Json.text(pair, "counterparty"),
                        Json.text(pair, "paid"),
                        Json.text(pair, "received"),
                        net(pair));
            }
        }
    }

    /// As a number, so that its minus sign is not taken for the start of a formula.
    private static BigDecimal net(JsonNode flow) {
        return new BigDecimal(Json.text(flow, "net"));
    }

    private JsonNode positionsOf(String bank) throws IOException, InterruptedException {
        try (InputStream body = open(bank, "positions")) {
            return Json.parse(body.readAllBytes());
        }
    }

    private InputStream open(String bank, String report) throws InterruptedException {
        Entry gateway = cluster.gatewayOf(bank).orElseThrow(() -> new CommandFailure("unknown bank " + bank));
        return http.open(gateway, ClusterHttp.request(gateway, "/v1/days/" + day + "/" + report, LONGEST_READ))
                .body();
    }

    private static <T> FutureTask<T> start(Callable<T> request) {
        var task = new FutureTask<>(request);
        Thread.startVirtualThread(task);
        return task;
    }

    private <T> T await(String bank, FutureTask<T> answer) throws InterruptedException {
        while (true) {
            try {
                return answer.get(5, TimeUnit.SECONDS);
            } catch (TimeoutException _) {
                Terminal.note("Waiting for the gateway of " + bank + " to read day " + day);
            } catch (ExecutionException e) {
                throw new CommandFailure(Causes.describe(e.getCause() == null ? e : e.getCause()), e);
            }
        }
    }
}
