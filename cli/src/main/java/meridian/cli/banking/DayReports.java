package meridian.cli.banking;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.net.URLEncoder;
import java.net.http.HttpHeaders;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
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

/// Fetches the reports of a day from the banks' gateways.
///
/// @param day null for the open one
record DayReports(
        Cluster cluster, ClusterHttp http, @Nullable Long day) {
    /// `subject` is a bank, or one of its accounts.
    void printStatement(String subject, String format, String parameters) throws InterruptedException {
        String written = subject.split("-", -1)[0];
        String bank = cluster.ownBank(written);
        String account = bank + subject.substring(written.length());
        String query = "?format=" + URLEncoder.encode(format, UTF_8) + parameters
                + (bank.equals(account) ? "" : "&account=" + URLEncoder.encode(account, UTF_8));
        var hasBegun = new AtomicBoolean();
        await(
                bank,
                hasBegun,
                start(() -> report(bank, day == null ? "/v1/report" + query : "/v1/days/" + day + "/statement" + query)
                        .into((body, headers) -> {
                            hasBegun.set(true);
                            Download.print(body, "the statement");
                            if (day == null) noteWhereToGoOn(headers);
                            return true;
                        })));
    }

    private static void noteWhereToGoOn(HttpHeaders headers) {
        long restarts = headers.firstValueAsLong("meridian-restarts").orElse(0);
        headers.firstValueAsLong("meridian-last-height")
                .ifPresent(last -> Terminal.note("The next report begins with --height " + (last + 1)
                        + (restarts > 0 ? " --restarts " + restarts : "")));
    }

    /// Each bank proves only its own position, so the sum is checked when all that traded with each other were asked.
    ///
    /// @param chosen empty for all that the folder has
    void printPositions(List<String> chosen, boolean byPair) throws InterruptedException {
        List<String> banks = chosen.isEmpty()
                ? cluster.gateways().stream().map(Entry::bank).toList()
                : chosen.stream().map(cluster::ownBank).distinct().toList();
        var asked = banks.stream()
                .map(bank -> start(() -> positionsOf(bank, chosen.isEmpty())))
                .toList();
        var positions = new ArrayList<JsonNode>();
        for (int i = 0; i < banks.size(); i++) {
            await(banks.get(i), new AtomicBoolean(), asked.get(i)).ifPresent(positions::add);
        }
        if (positions.isEmpty()) throw new CommandFailure("every bank of this folder joined after day " + day);
        if (byPair) printPairs(positions);
        else printBanks(positions);
        if (!banks.containsAll(counterparties(positions))) return;
        BigDecimal sum = positions.stream().map(DayReports::net).reduce(BigDecimal.ZERO, BigDecimal::add);
        if (sum.signum() != 0)
            throw new CommandFailure("the positions sum to " + sum.toPlainString() + ", not to zero");
        Terminal.note("The positions of " + positions.size() + " banks sum to zero");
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

    /// @param mayLack whether a bank that joined after the day is left out
    private Optional<JsonNode> positionsOf(String bank, boolean mayLack) throws InterruptedException {
        try {
            return Optional.of(
                    report(bank, "/v1/days/" + day + "/positions").into((body, _) -> Json.parse(body.readAllBytes())));
        } catch (ClusterHttp.Absent e) {
            if (mayLack && e.error().equals("unknown_day")) return Optional.empty();
            throw e;
        }
    }

    private LongRead report(String bank, String path) {
        List<Entry> gateways = cluster.gatewaysOf(bank);
        if (gateways.isEmpty()) throw new CommandFailure("unknown bank " + bank);
        return new LongRead(http, gateways, path);
    }

    private static <T> FutureTask<T> start(Callable<T> request) {
        var task = new FutureTask<>(request);
        Thread.ofPlatform().daemon().start(task);
        return task;
    }

    private <T> T await(String bank, AtomicBoolean hasBegun, FutureTask<T> answer) throws InterruptedException {
        while (true) {
            try {
                return answer.get(5, TimeUnit.SECONDS);
            } catch (TimeoutException _) {
                if (!hasBegun.get())
                    Terminal.note("Waiting for the gateway of " + bank + " to read "
                            + (day == null ? "the open day" : "day " + day));
            } catch (ExecutionException e) {
                throw new CommandFailure(Causes.describe(e.getCause() == null ? e : e.getCause()), e);
            }
        }
    }
}
