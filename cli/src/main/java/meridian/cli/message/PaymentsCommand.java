package meridian.cli.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import meridian.cli.CommandFailure;
import meridian.cli.CommandGroup;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.csv.CsvOutput;
import meridian.cli.payment.OutputFiles;
import meridian.gateway.sdk.Messages;
import meridian.gateway.sdk.PaymentRow;
import meridian.transport.process.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@AutoService(Subcommand.class)
@Command(name = "payments", description = "Search a bank's record of payments, or list their final outcomes.")
public final class PaymentsCommand extends CommandGroup {
    private static final List<String> COLUMNS = List.of(
            "time",
            "direction",
            "counterparty",
            "amount",
            "status",
            "code",
            "reason",
            "next",
            "id",
            "ref",
            "type",
            "message_id",
            "end_to_end_id",
            "transaction_id",
            "debtor_account",
            "creditor_account",
            "original_id",
            "height",
            "index");
    private static final int PAGE = 500;

    /// A row must fit all that is given.
    static final class Filters {
        final Map<String, String> given = new LinkedHashMap<>();

        @Option(names = "--id", paramLabel = "TEXT", description = "Any identifier, such as a UETR or an EndToEndId.")
        void id(String text) {
            given.put("id", text);
        }

        @Option(names = "--iban", paramLabel = "IBAN", description = "Of the debtor or the creditor.")
        void iban(String text) {
            given.put("iban", text);
        }

        @Option(names = "--account", paramLabel = "ACCOUNT", description = "Your own on the ledger, such as B01-1.")
        void account(String text) {
            given.put("account", text);
        }

        @Option(names = "--amount", paramLabel = "AMOUNT", description = "Such as 12.50.")
        void amount(String text) {
            given.put("amount", text);
        }

        @Option(names = "--counterparty", paramLabel = "BANK", description = "The other bank.")
        void counterparty(String text) {
            given.put("counterparty", text);
        }

        @Option(names = "--direction", paramLabel = "WAY", description = "sent or received.")
        void direction(String text) {
            given.put("direction", text);
        }

        @Option(names = "--status", paramLabel = "STATUS", description = "ACSC, RJCT, PDNG or queued.")
        void status(String text) {
            given.put("status", text);
        }

        @Option(names = "--code", paramLabel = "CODE", description = "Of a rejection, such as AM04.")
        void code(String text) {
            given.put("code", text);
        }

        @Option(names = "--type", paramLabel = "TYPE", description = "pacs.008, pacs.009 or pacs.004.")
        void type(String text) {
            given.put("type", text);
        }

        @Option(names = "--date", paramLabel = "DAY", description = "In UTC, such as 2027-01-31.")
        void date(String text) {
            given.put("date", text);
        }

        @Option(names = "--from", paramLabel = "TIME", description = "Such as 2027-01-31T09:00:00Z.")
        void from(String text) {
            given.put("from", text);
        }

        @Option(names = "--until", paramLabel = "TIME", description = "The first that is left out.")
        void until(String text) {
            given.put("until", text);
        }
    }

    @Command(name = "find", description = "List the payments that fit all that is given, the newest first.")
    void find(
            @Mixin MessageCommand.Side side,
            @Mixin Filters filters,
            @Option(
                            names = "--limit",
                            paramLabel = "N",
                            defaultValue = "50",
                            description = "At most so many (default: 50).")
                    int limit)
            throws IOException, InterruptedException {
        if (limit < 1) throw new CommandFailure("--limit is at least 1");
        boolean isComplete = side.call(messages -> {
            var query = new LinkedHashMap<>(filters.given);
            CsvOutput table = null;
            boolean hasAll = true;
            for (int left = limit; ; ) {
                query.put("limit", String.valueOf(Math.min(left, PAGE)));
                Messages.Found found = messages.find(query, hasAll ? side.timeout() : Duration.ZERO);
                hasAll &= found.isComplete();
                if (table == null) table = table();
                print(table, found.payments());
                left -= found.payments().size();
                if (found.nextPage().isEmpty()) return hasAll;
                if (left == 0) {
                    Terminal.note("There are more; raise --limit or give more filters");
                    return hasAll;
                }
                query.put("page", found.nextPage());
            }
        });
        if (!isComplete)
            throw new CommandFailure("rows may be missing: a gateway of the bank is down, cut off or still starting");
    }

    @Command(name = "outcomes", description = "List the final outcomes since the last call, both sent and received.")
    void outcomes(
            @Mixin MessageCommand.Side side,
            @Option(
                            names = "--cursor",
                            required = true,
                            paramLabel = "FILE",
                            description = "Keeps how far it has listed. With no such file it begins at the oldest.")
                    Path file)
            throws IOException, InterruptedException {
        OutputFiles.requireWritable(file);
        var _ = side.call(messages -> {
            String cursor = Files.exists(file) ? Files.readString(file).strip() : null;
            CsvOutput table = table();
            for (Duration wait = side.timeout(); ; wait = Duration.ZERO) {
                Messages.Outcomes page = messages.outcomes(cursor, wait);
                if (page.voidFromHeight() > 0)
                    Terminal.note("The ledger was restarted: outcomes from height " + page.voidFromHeight()
                            + " on are void, unless they are listed again");
                print(table, page.outcomes());
                if (Terminal.out().checkError()) throw new CommandFailure("the list could not be written whole");
                cursor = page.cursor();
                DurableFiles.replaceAmongOthers(file, (cursor + "\n").getBytes(UTF_8));
                if (page.outcomes().isEmpty() && page.voidFromHeight() == 0) return cursor;
            }
        });
    }

    private static CsvOutput table() {
        return new CsvOutput(Terminal.out(), COLUMNS.toArray(String[]::new));
    }

    private static void print(CsvOutput table, List<PaymentRow> rows) {
        rows.forEach(row -> table.row(COLUMNS.stream().map(row::text).toArray()));
    }
}
