package meridian.cli.banking;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Instant;
import meridian.cli.CommandGroup;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.consortium.BankNames;
import meridian.cli.csv.CsvOutput;
import meridian.cli.csv.Spellings;
import meridian.cli.payment.BankGateway;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@AutoService(Subcommand.class)
@Command(name = "hold", description = "Reserve money until the payee's bank decides, or the hold expires.")
public final class HoldCommand extends CommandGroup {
    /// A hold's terms, which a decision repeats, as a picocli `@Mixin`.
    static final class Terms {
        @Parameters(index = "0", paramLabel = "FROM", description = "The payer's account.")
        String from = "";

        @Parameters(index = "1", paramLabel = "TO", description = "The payee's account.")
        String to = "";

        @Parameters(index = "2", paramLabel = "AMOUNT", description = "Such as 1250.00.")
        String amount = "";

        ObjectNode addTo(ObjectNode json, Sending sending) throws IOException {
            return json.put("from", sending.account(from))
                    .put("to", sending.account(to))
                    .put("amount", sending.amount(amount));
        }
    }

    /// The options of a decision, as a picocli `@Mixin`.
    static final class Hold {
        @Option(names = "--hold", paramLabel = "UUID", required = true, description = "The id that placed the hold.")
        String id = "";

        @Option(
                names = "--reference",
                paramLabel = "HEX",
                description = "The hold's, so that the receipt shows it too.")
        String reference = "";
    }

    @Command(name = "place", description = "Reserve money in one of your accounts.")
    void place(
            @Mixin Sending sending,
            @Mixin Terms terms,
            @Option(
                            names = "--until",
                            paramLabel = "TIME",
                            required = true,
                            description = "Such as 2027-01-05T17:00:00Z, by default within 31 days.")
                    Instant until,
            @Option(names = "--reference", paramLabel = "HEX", defaultValue = "", description = "Up to 32 bytes.")
                    String reference)
            throws IOException, InterruptedException {
        ObjectNode json = terms.addTo(sending.operation(Kind.HOLD), sending)
                .put("expires_ms", until.toEpochMilli())
                .put("reference", Reference.plain(reference).hex());
        String payer = sending.account(terms.from);
        sending.send(Spellings.bankOf(payer), payer, json);
    }

    @Command(name = "post", description = "As the payee's bank, take the reserved money.")
    void post(@Mixin Sending sending, @Mixin Terms terms, @Mixin Hold hold) throws IOException, InterruptedException {
        decide(Kind.POST_HOLD, sending, terms, hold);
    }

    @Command(name = "void", description = "As the payee's bank, release the reserved money.")
    void release(@Mixin Sending sending, @Mixin Terms terms, @Mixin Hold hold)
            throws IOException, InterruptedException {
        decide(Kind.VOID_HOLD, sending, terms, hold);
    }

    @Command(name = "show", description = "Print whether a hold is open, posted, voided or expired.")
    void show(
            @Mixin ClusterOption dir,
            @Parameters(paramLabel = "PAYER_BANK", description = "The bank that placed it, such as B01.") String payer,
            @Parameters(paramLabel = "UUID", description = "The id that placed it.") String id,
            @Option(names = "--bank", paramLabel = "BANK", description = "Ask as the payee's bank.") @Nullable
                    String bank)
            throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        String path = "/v1/holds/" + Spellings.id(id) + "?payer_bank="
                + URLEncoder.encode(bank == null ? cluster.ownBank(payer) : new BankNames(cluster).bank(payer), UTF_8);
        try (var http = new ClusterHttp(cluster)) {
            JsonNode hold = Json.parse(new BankGateway(cluster, http, bank == null ? payer : bank).get(path));
            new CsvOutput(
                            Terminal.out(),
                            "id",
                            "state",
                            "from",
                            "to",
                            "amount",
                            "expires",
                            "reference",
                            "placed_height",
                            "ended_height",
                            "as_of")
                    .row(
                            Json.text(hold, "id"),
                            Json.text(hold, "state"),
                            Json.text(hold, "from"),
                            Json.text(hold, "to"),
                            Json.text(hold, "amount"),
                            Instant.ofEpochMilli(Json.integer(hold, "expires_ms")),
                            hold.path("reference").asString(""),
                            hold.at("/placed/height").asString(""),
                            hold.at("/ended/height").asString(""),
                            Json.integer(hold, "as_of"));
        }
    }

    private static void decide(Kind kind, Sending sending, Terms terms, Hold hold)
            throws IOException, InterruptedException {
        ObjectNode json = terms.addTo(sending.operation(kind), sending)
                .put("hold", Spellings.id(hold.id).toString())
                .put("reference", Reference.plain(hold.reference).hex());
        String payee = sending.account(terms.to);
        sending.send(Spellings.bankOf(payee), payee, json);
    }
}
