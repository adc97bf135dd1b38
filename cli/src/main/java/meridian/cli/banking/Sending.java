package meridian.cli.banking;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.OutputFailure;
import meridian.cli.Overlap;
import meridian.cli.Progress;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.consortium.BankNames;
import meridian.cli.csv.Spellings;
import meridian.cli.payment.AnswerTable;
import meridian.cli.payment.AwaitOption;
import meridian.cli.payment.BankGateway;
import meridian.cli.payment.Deadline;
import meridian.cli.payment.OutputFiles;
import meridian.cli.payment.Series;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Amount;
import meridian.protocol.operation.Kind;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The options and the sending that every command here shares, as a picocli `@Mixin`. It prints a CSV row for each
/// operation, and fails unless all of them applied.
final class Sending {
    /// One operation, for one bank's gateway.
    ///
    /// @param subject what it is about, for the output
    record Request(String bank, String subject, ObjectNode json) {}

    private final String freshId = UUID.randomUUID().toString();

    @Mixin
    ClusterOption dir = new ClusterOption();

    @Mixin
    AwaitOption certificate = new AwaitOption();

    @Option(
            names = "--id",
            paramLabel = "UUID",
            description = "Repeating the command with the same id does nothing twice.")
    String id = freshId;

    @Option(names = "--receipt", paramLabel = "FILE", description = "Write the last operation's receipt, for 'verify'.")
    @Nullable
    Path receiptFile;

    @Option(
            names = "--timeout",
            paramLabel = "S",
            description = "Seconds to wait without progress (default: ${DEFAULT-VALUE}).")
    int timeoutSeconds = 15;

    private @Nullable Spellings spellings;
    private @Nullable BankNames names;
    private @Nullable Deadline deadline;
    private @Nullable UUID parsedId;
    private @Nullable AnswerTable out;
    private volatile @Nullable Answer leftOpen;

    String account(String text) throws IOException {
        return names().account(text);
    }

    BankNames names() throws IOException {
        if (names == null) names = new BankNames(dir.open(), deadline()::confirmedRoster);
        return names;
    }

    String amount(String text) throws IOException {
        return spellings().format(Amount.parse(text, spellings().decimals()));
    }

    /// An operation whose id is the command's.
    ObjectNode operation(Kind kind) {
        return operation(kind, parsedId());
    }

    /// The first of several: see [CommandIds].
    ObjectNode firstOperation(Kind kind, String bank, String name) throws IOException, InterruptedException {
        if (id.equals(freshId)) return operation(kind);
        UUID first = ask(bank, gateway -> CommandIds.ofFirst(gateway, parsedId(), name));
        return operation(kind, first);
    }

    /// The receipt of what an earlier run did under the command's id.
    Optional<JsonNode> earlierReceipt(String bank) throws IOException, InterruptedException {
        if (id.equals(freshId)) return Optional.empty();
        return ask(
                bank,
                gateway -> gateway.outcome(parsedId()).isEmpty()
                        ? Optional.empty()
                        : Optional.of(Json.parse(gateway.receipt(parsedId()))));
    }

    private interface Question<T> {
        T at(BankGateway gateway) throws InterruptedException;
    }

    /// Asks about an earlier run. With no answer, that run's fate is open.
    private <T> T ask(String bank, Question<T> question) throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        try (var http = new ClusterHttp(cluster)) {
            return question.at(gatewayOf(cluster, http, bank));
        } catch (ClusterHttp.Unanswered | ClusterHttp.NotNow e) {
            throw new CommandFailure("pending (" + Causes.describe(e) + "); " + howToGoOn(), e);
        }
    }

    /// One of the others, whose id follows from the command's and from a name that tells it from the rest.
    ObjectNode operation(Kind kind, String name) {
        return operation(kind, CommandIds.derived(parsedId(), name));
    }

    private String howToGoOn() {
        return "to go on, repeat the command with --id " + id;
    }

    private UUID parsedId() {
        if (parsedId == null) parsedId = Spellings.id(id);
        return parsedId;
    }

    private static ObjectNode operation(Kind kind, UUID operationId) {
        return Json.object().put("kind", kind.label()).put("id", operationId.toString());
    }

    void send(String bank, String subject, ObjectNode json) throws IOException, InterruptedException {
        send(Stream.of(new Request(bank, subject, json)));
    }

    /// Sends in order, and goes on past declines, but not past an operation that is left open.
    void send(Stream<Request> requests) throws IOException, InterruptedException {
        send(requests, Answer::isApplied);
    }

    void send(Stream<Request> requests, Predicate<Answer> isSuccess) throws IOException, InterruptedException {
        send(List.of(), requests, 1, new Tally(isSuccess));
    }

    /// The same with several requests under way, so that only each bank's operations keep their order.
    ///
    /// @param firsts go one at a time. If one's id is cancelled or another operation's, its bank sends no more
    void sendMany(List<Request> firsts, Stream<Request> rest) throws IOException, InterruptedException {
        send(firsts, rest, Series.MOST_UNDER_WAY, new Tally(Answer::isApplied));
    }

    private void send(List<Request> firsts, Stream<Request> requests, int underWay, Tally tally)
            throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        if (receiptFile != null) OutputFiles.requireWritable(receiptFile);
        var progress = new Progress();
        var seriesByBank = new HashMap<String, Series>();
        try (var http = new ClusterHttp(cluster)) {
            var calledOff = new HashSet<String>();
            for (int i = 0; i < firsts.size() && leftOpen == null; i++) {
                Answered first = exchange(cluster, http, Parcel.in(new Series(), List.of(firsts.get(i))));
                print(first, tally);
                if (first.answers.stream()
                        .anyMatch(answer -> !answer.isApplied() && answer.status() != Status.DECLINED))
                    calledOff.add(firsts.get(i).bank);
            }
            requests.filter(request -> !calledOff.contains(request.bank))
                    .gather(Gatherers.windowFixed(BankGateway.MAX_PER_REQUEST))
                    .flatMap(window -> byBank(window).stream())
                    .takeWhile(_ -> leftOpen == null)
                    .map(ofBank ->
                            Parcel.in(seriesByBank.computeIfAbsent(ofBank.getFirst().bank, _ -> new Series()), ofBank))
                    .gather(Overlap.map(underWay, parcel -> exchange(cluster, http, parcel)))
                    .forEach(answered -> {
                        print(answered, tally);
                        progress.report(() -> tally.sent + " operations sent");
                    });
            if (leftOpen != null) throw new CommandFailure(leftOpen.describe() + "; " + howToGoOn());
            if (receiptFile != null) saveReceipt(cluster, http, tally, receiptFile);
        } catch (OutputFailure e) {
            throw e.advising("operations may have applied; " + howToGoOn());
        }
        if (tally.firstFailure == null) return;
        String share = tally.sent == 1 ? "" : tally.failed + " of " + tally.sent + " did not apply; the first was ";
        throw new CommandFailure(share + tally.firstFailure.describe());
    }

    private static final class Tally {
        final Predicate<Answer> isSuccess;
        long sent;
        long failed;

        @Nullable
        Answer firstFailure;

        @Nullable
        Request lastCertified;

        Tally(Predicate<Answer> isSuccess) {
            this.isSuccess = isSuccess;
        }
    }

    private record Parcel(Series series, int number, List<Request> requests) {
        static Parcel in(Series series, List<Request> requests) {
            return new Parcel(series, series.next(), requests);
        }
    }

    /// @param answers none if the requests were not sent
    private record Answered(List<Request> requests, List<Answer> answers) {}

    /// Each bank's keep their order.
    private static Collection<List<Request>> byBank(List<Request> requests) {
        return requests.stream()
                .collect(groupingBy(Request::bank, LinkedHashMap::new, toList()))
                .values();
    }

    private void print(Answered answered, Tally tally) {
        if (out == null) out = new AnswerTable(certificate, "id", "kind", "subject");
        for (int i = 0; i < answered.answers.size(); i++) {
            Request request = answered.requests.get(i);
            Answer answer = answered.answers.get(i);
            out.row(answer, Json.text(request.json, "id"), Json.text(request.json, "kind"), request.subject);
            tally.sent++;
            if (answer.status().isCertified()) tally.lastCertified = request;
            if (!tally.isSuccess.test(answer) && tally.failed++ == 0) tally.firstFailure = answer;
        }
        Terminal.out().flush();
    }

    private Answered exchange(Cluster cluster, ClusterHttp http, Parcel parcel) {
        if (leftOpen != null) return new Answered(parcel.requests, List.of());
        var gateway = gatewayOf(cluster, http, parcel.requests.getFirst().bank);
        var body = BankGateway.Body.ofOperations(
                parcel.requests.stream().map(Request::json).toList());
        List<Answer> answers;
        try {
            answers = gateway.send(body, parcel.series.turnOf(parcel.number), Duration.ofSeconds(timeoutSeconds));
        } catch (ClusterHttp.Unanswered | ClusterHttp.NotNow | InterruptedException e) {
            answers =
                    Collections.nCopies(parcel.requests.size(), Answer.uncertified(Status.PENDING, Causes.describe(e)));
        }
        // An id that was given may be that of an earlier run.
        if (!id.equals(freshId))
            answers = answers.stream().map(Answer::besideOpenAttempt).toList();
        Optional<Answer> open =
                answers.stream().filter(answer -> answer.status().isOpen()).findFirst();
        if (open.isPresent()) {
            leftOpen = open.get();
        } else {
            parcel.series.settle(parcel.number);
            deadline().progressed();
        }
        return new Answered(parcel.requests, answers);
    }

    private BankGateway gatewayOf(Cluster cluster, ClusterHttp http, String bank) {
        return new BankGateway(cluster, http, bank, certificate.await(), deadline());
    }

    private synchronized Deadline deadline() {
        if (deadline == null) deadline = new Deadline(Duration.ofSeconds(timeoutSeconds));
        return deadline;
    }

    /// A failure here must not read as if nothing had happened.
    private void saveReceipt(Cluster cluster, ClusterHttp http, Tally tally, Path file) throws InterruptedException {
        Request last = tally.lastCertified;
        if (last == null) return;
        try {
            OutputFiles.write(file, gatewayOf(cluster, http, last.bank).receipt(idOf(last)));
        } catch (RuntimeException e) {
            String remedy = "; to get it, repeat the command with --id " + id;
            throw new CommandFailure("certified, but without a receipt: " + Causes.describe(e) + remedy, e);
        }
    }

    private static UUID idOf(Request request) {
        return UUID.fromString(Json.text(request.json, "id"));
    }

    Spellings spellings() throws IOException {
        if (spellings == null) spellings = Spellings.of(dir.open().genesis());
        return spellings;
    }
}
