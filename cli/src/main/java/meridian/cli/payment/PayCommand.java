package meridian.cli.payment;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.consortium.BankNames;
import meridian.cli.csv.Spellings;
import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.protocol.operation.Amount;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(name = "pay", description = "Make one transfer. Exits with 0 only if it was applied.")
public final class PayCommand implements Subcommand {
    private final String freshId = UUID.randomUUID().toString();

    @Mixin
    ClusterOption dir = new ClusterOption();

    @Mixin
    AwaitOption certificate = new AwaitOption();

    @Parameters(index = "0", paramLabel = "FROM", description = "The account to debit, such as B01-1.")
    String from = "";

    @Parameters(index = "1", paramLabel = "TO", description = "The account to credit.")
    String to = "";

    @Parameters(index = "2", paramLabel = "AMOUNT", description = "Such as 1250.00.")
    String amount = "";

    @Option(names = "--id", paramLabel = "UUID", description = "Paying again with the same id pays nothing twice.")
    String id = freshId;

    @Option(
            names = "--deadline",
            paramLabel = "TIME",
            description = "Decline it after this, such as 2027-01-05T17:00:00Z.")
    @Nullable
    Instant deadline;

    @Option(names = "--reference", paramLabel = "HEX", description = "Up to 32 bytes, which every member can see.")
    @Nullable
    String reference;

    @Option(names = "--receipt", paramLabel = "FILE", description = "Write the receipt that 'verify' checks.")
    @Nullable
    Path receiptFile;

    @Option(names = "--timeout", paramLabel = "S", description = "Seconds to wait (default: ${DEFAULT-VALUE}).")
    int timeoutSeconds = 15;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        Spellings spellings = Spellings.of(cluster.genesis());
        var timeout = new Deadline(Duration.ofSeconds(timeoutSeconds));
        var names = new BankNames(cluster, timeout::confirmedRoster);
        var order = new Order(
                Spellings.id(id),
                names.account(from),
                names.account(to),
                spellings.format(Amount.parse(amount, spellings.decimals())),
                deadline == null ? null : deadline.toEpochMilli(),
                reference == null ? null : Reference.plain(reference).hex(),
                false);
        if (receiptFile != null) OutputFiles.requireWritable(receiptFile);
        try (var http = new ClusterHttp(cluster)) {
            var gateway = new BankGateway(cluster, http, Spellings.bankOf(order.from()), certificate.await(), timeout);
            Answer answer = send(gateway, order);
            if (answer.status().isCertified()) Terminal.out().println(describe(order, answer, spellings.currency()));
            if (answer.status().isCertified() && receiptFile != null) saveReceipt(gateway, order, answer, receiptFile);
            if (answer.isApplied()) return 0;
            throw new CommandFailure(answer.describe() + ": " + advice(order, answer)
                    + answer.appliedAt()
                            .map(place -> ". That id was applied at " + place)
                            .orElse(""));
        }
    }

    private Answer send(BankGateway gateway, Order order) throws InterruptedException {
        try {
            Answer answer = gateway.send(List.of(order), Duration.ofSeconds(timeoutSeconds))
                    .getFirst();
            // An id that was given may be that of an earlier run.
            return id.equals(freshId) ? answer : answer.besideOpenAttempt();
        } catch (ClusterHttp.Unanswered | ClusterHttp.NotNow e) {
            return Answer.uncertified(Status.PENDING, Causes.describe(e));
        }
    }

    /// A failure here must not read as if nothing had been paid.
    private static void saveReceipt(BankGateway gateway, Order order, Answer answer, Path file)
            throws InterruptedException {
        try {
            OutputFiles.write(file, gateway.receipt(order.id()));
        } catch (RuntimeException e) {
            String remedy = "; to get it, repeat the command with --id " + order.id();
            throw new CommandFailure(answer.describe() + ", but without a receipt: " + Causes.describe(e) + remedy, e);
        }
    }

    private String describe(Order order, Answer answer, String currency) {
        return "%s: %s %s from %s to %s, id %s, height %d, index %d%s%s"
                .formatted(
                        answer.describe(),
                        order.amount(),
                        currency,
                        order.from(),
                        order.to(),
                        order.id(),
                        answer.height(),
                        answer.index(),
                        certificate.namesCertificates()
                                ? ", certificate " + answer.basis().label()
                                : "",
                        answer.replayed() ? ", replayed" : "");
    }

    private static String advice(Order order, Answer answer) {
        if (answer.status() == Status.PENDING)
            return "it may still apply; to find out, repeat the command with --id " + order.id();
        if (answer.status() == Status.UNKNOWN)
            return "this attempt sent nothing, but an earlier one may have paid; try again with --id " + order.id();
        if (answer.status() == Status.EXPIRED)
            return "this attempt sent nothing, but the id may have paid before; look for it in the bank's feed";
        if (Reasons.isLimit(answer.reason())) return "this attempt sent nothing; see 'gateway limits'";
        if (answer.status().isOpen()) return "this attempt sent nothing; try again with --id " + order.id();
        return answer.status() == Status.CONFLICT ? "this id was used for another transfer" : "no money moved";
    }
}
