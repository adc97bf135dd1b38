package meridian.cli.banking;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.Progress;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.csv.CsvOutput;
import meridian.cli.csv.Spellings;
import meridian.cli.payment.Answer;
import meridian.cli.payment.BankGateway;
import meridian.cli.payment.OutputFiles;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Amount;
import meridian.protocol.operation.Kind;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/// The options and the sending that every command here shares, as a picocli `@Mixin`. It prints a CSV row for each
/// operation, and fails unless all of them applied.
final class Sending {
    /// One operation, for one bank's gateway.
    ///
    /// @param subject what it is about, for the output
    record Request(String bank, String subject, ObjectNode json) {}

    @Mixin
    ClusterOption dir = new ClusterOption();

    @Option(
            names = "--id",
            paramLabel = "UUID",
            description = "Repeating the command with the same id does nothing twice.")
    String id = UUID.randomUUID().toString();

    @Option(names = "--receipt", paramLabel = "FILE", description = "Write the last operation's receipt, for 'verify'.")
    @Nullable
    Path receiptFile;

    @Option(names = "--timeout", paramLabel = "S", description = "Seconds to wait (default: ${DEFAULT-VALUE}).")
    int timeoutSeconds = 15;

    private @Nullable Spellings spellings;
    private @Nullable UUID parsedId;
    private @Nullable CsvOutput out;

    String account(String text) throws IOException {
        return spellings().accountText(text);
    }

    String amount(String text) throws IOException {
        return spellings().format(Amount.parse(text, spellings().decimals()));
    }

    /// An operation whose id is the command's.
    ObjectNode operation(Kind kind) {
        return operation(kind, parsedId());
    }

    /// One of several, whose id follows from the command's and from a name that tells it from the others.
    ObjectNode operation(Kind kind, String name) {
        return operation(kind, UUID.nameUUIDFromBytes((parsedId() + "/" + name).getBytes(UTF_8)));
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
        Cluster cluster = dir.open();
        if (receiptFile != null) OutputFiles.requireWritable(receiptFile);
        var tally = new Tally(isSuccess);
        var progress = new Progress();
        try (var http = new ClusterHttp(cluster)) {
            var parcels = requests.gather(Gatherers.windowFixed(BankGateway.MAX_PER_REQUEST))
                    .flatMap(window -> byBank(window).stream())
                    .gather(Gatherers.mapConcurrent(2, Parcel::of))
                    .iterator();
            while (parcels.hasNext()) {
                Parcel parcel = parcels.next();
                sendToOneBank(new BankGateway(cluster, http, parcel.requests.getFirst().bank), parcel, tally);
                progress.report(() -> tally.sent + " operations sent");
            }
            if (receiptFile != null) saveReceipt(cluster, http, tally, receiptFile);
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

    private record Parcel(List<Request> requests, BankGateway.Body body) {
        static Parcel of(List<Request> requests) {
            return new Parcel(
                    requests,
                    BankGateway.Body.ofOperations(
                            requests.stream().map(Request::json).toList()));
        }
    }

    /// Each bank's keep their order.
    private static Collection<List<Request>> byBank(List<Request> requests) {
        return requests.stream()
                .collect(groupingBy(Request::bank, LinkedHashMap::new, toList()))
                .values();
    }

    private void sendToOneBank(BankGateway gateway, Parcel parcel, Tally tally) throws InterruptedException {
        List<Request> requests = parcel.requests;
        List<Answer> answers = exchange(gateway, parcel);
        if (out == null)
            out = new CsvOutput(Terminal.out(), "id", "kind", "subject", "status", "reason", "height", "index");
        for (int i = 0; i < requests.size(); i++) {
            Request request = requests.get(i);
            Answer answer = answers.get(i);
            String kind = Json.text(request.json, "kind");
            out.row(
                    Json.text(request.json, "id"),
                    kind,
                    request.subject,
                    answer.status(),
                    answer.reason(),
                    answer.height(),
                    answer.index());
            tally.sent++;
            if (answer.isCertified()) tally.lastCertified = request;
            if (!tally.isSuccess.test(answer) && tally.failed++ == 0) tally.firstFailure = answer;
        }
        for (Answer answer : answers) {
            if (answer.isOpen())
                throw new CommandFailure(answer.describe() + "; to go on, repeat the command with --id " + id);
        }
    }

    private List<Answer> exchange(BankGateway gateway, Parcel parcel) throws InterruptedException {
        try {
            return gateway.send(parcel.body, Duration.ofSeconds(timeoutSeconds));
        } catch (ClusterHttp.Unanswered e) {
            return Collections.nCopies(parcel.requests.size(), Answer.uncertified("pending", Causes.describe(e)));
        }
    }

    /// A failure here must not read as if nothing had happened.
    private void saveReceipt(Cluster cluster, ClusterHttp http, Tally tally, Path file) throws InterruptedException {
        Request last = tally.lastCertified;
        if (last == null) return;
        try {
            Files.write(file, new BankGateway(cluster, http, last.bank).receipt(idOf(last)));
        } catch (IOException | RuntimeException e) {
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
