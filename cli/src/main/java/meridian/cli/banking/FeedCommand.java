package meridian.cli.banking;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.OutputFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.csv.CsvOutput;
import meridian.cli.payment.BankGateway;
import meridian.cli.payment.OutputFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

@AutoService(Subcommand.class)
@Command(name = "feed", description = "Print a bank's debits and credits as CSV, proven to have nothing left out.")
public final class FeedCommand implements Subcommand {
    private static final List<String> COLUMNS = List.of(
            "height",
            "index",
            "event",
            "id",
            "side",
            "account",
            "counterparty",
            "amount",
            "change",
            "balance",
            "expires_ms",
            "reference",
            "day",
            "time_ms");

    private static final long PAUSE_MILLIS = 100;
    private static final long LONGEST_PAUSE_MILLIS = 1000;

    @Mixin
    ClusterOption dir = new ClusterOption();

    @Parameters(paramLabel = "BANK", description = "Such as B01.")
    String bank = "";

    @Option(names = "--height", paramLabel = "H", description = "Begin at this height (default: ${DEFAULT-VALUE}).")
    long height = 1;

    @Option(names = "--index", paramLabel = "I", description = "And at this index within it.")
    int index;

    @Option(
            names = "--restarts",
            paramLabel = "N",
            description = "How many restart ceremonies the ledger had had when you read up to H (default: 0).")
    int restarts;

    @Option(names = "--follow", description = "Keep printing as more arrive, through any outage.")
    boolean follow;

    @Option(names = "--receipt", paramLabel = "FILE", description = "Only write the receipt of the entry at H and I.")
    @Nullable
    Path receiptFile;

    /// The call for the next page then fails too, which is no outage.
    private volatile boolean hasStopped;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        try (var http = new ClusterHttp(cluster)) {
            var gateway = new BankGateway(cluster, http, bank);
            if (receiptFile == null) {
                print(gateway, http);
            } else {
                OutputFiles.requireWritable(receiptFile);
                OutputFiles.write(receiptFile, gateway.get("/v1/feed/" + height + "/" + index + "/receipt"));
            }
        }
        return 0;
    }

    /// Without `--follow`, it ends at the height that was certified when it began.
    private void print(BankGateway gateway, ClusterHttp http) throws InterruptedException {
        byte[] page = page(gateway, height, restarts);
        long last = follow ? Long.MAX_VALUE : number(page, "as_of");
        var out = new CsvOutput(Terminal.out(), COLUMNS.toArray(String[]::new));
        for (long from = height; ; ) {
            http.raiseFloor(number(page, "as_of"));
            long next = number(page, "next_height");
            long known = number(page, "restarts");
            var coming = new FutureTask<>(() -> page(gateway, next, known));
            if (next <= last) Thread.ofPlatform().daemon().start(coming);
            try {
                printEntries(page, out);
                Terminal.out().flush();
            } catch (OutputFailure e) {
                hasStopped = true;
                throw e.advising("drop any rows from height " + from + " on, and go on with --height " + from
                        + (from == height && index > 0 ? " --index " + index : "")
                        + (known > 0 ? " --restarts " + known : ""));
            }
            if (next > last) return;
            from = next;
            try {
                page = coming.get();
            } catch (ExecutionException e) {
                throw new CommandFailure(Causes.describe(e.getCause() == null ? e : e.getCause()), e);
            }
        }
    }

    /// With `--follow`, it waits through any outage. It fails if a restart may have replaced what it has read.
    private byte[] page(BankGateway gateway, long fromHeight, long known) throws InterruptedException {
        int fromIndex = fromHeight == height ? index : 0;
        String path = "/v1/feed?timeout_ms=8000&from_height=" + fromHeight + "&from_index=" + fromIndex
                + (known == 0 ? "" : "&restarts=" + known);
        for (int failures = 0; ; failures++) {
            try {
                return gateway.get(path);
            } catch (ClusterHttp.Unanswered | ClusterHttp.NotNow e) {
                if (!follow || hasStopped) throw e;
                if (failures == 0) Terminal.note(Causes.describe(e) + "; waiting at height " + fromHeight);
                Thread.sleep(Math.min(PAUSE_MILLIS * (failures + 1L), LONGEST_PAUSE_MILLIS));
            }
        }
    }

    private static long number(byte[] page, String field) {
        try (JsonParser json = valueOf(page, field)) {
            return json.getLongValue();
        }
    }

    private static void printEntries(byte[] page, CsvOutput out) {
        var cells = new Object[COLUMNS.size()];
        try (JsonParser json = valueOf(page, "entries")) {
            while (json.nextToken() == JsonToken.START_OBJECT) {
                Arrays.fill(cells, "");
                for (String field; (field = json.nextName()) != null; json.skipChildren()) {
                    json.nextToken();
                    int column = COLUMNS.indexOf(field);
                    if (column < 0) continue;
                    String text = json.getValueAsString("");
                    // As a number, so that its minus sign is not taken for the start of a formula.
                    cells[column] = field.equals("change") ? new BigDecimal(text) : text;
                }
                out.row(cells);
            }
        }
    }

    /// A parser that stands at the value of one of the page's fields.
    private static JsonParser valueOf(byte[] page, String field) {
        JsonParser json = JsonMapper.shared().createParser(page);
        json.nextToken();
        for (String name; (name = json.nextName()) != null; json.skipChildren()) {
            json.nextToken();
            if (name.equals(field)) return json;
        }
        throw new CommandFailure("the gateway's page has no " + field);
    }
}
