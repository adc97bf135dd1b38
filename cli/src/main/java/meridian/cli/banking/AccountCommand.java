package meridian.cli.banking;

import static java.util.Objects.requireNonNull;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.CommandGroup;
import meridian.cli.Subcommand;
import meridian.cli.banking.Sending.Request;
import meridian.cli.consortium.BankNames;
import meridian.cli.csv.Spellings;
import meridian.gateway.csv.Columns;
import meridian.gateway.csv.CsvInput;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@AutoService(Subcommand.class)
@Command(name = "account", description = "Open, freeze, unfreeze or close accounts.")
public final class AccountCommand extends CommandGroup {
    /// Which accounts, as a picocli `@Mixin`.
    static final class Accounts {
        @Parameters(paramLabel = "ACCOUNT", description = "Such as B01-900001.")
        List<String> written = List.of();

        @Option(names = "--count", paramLabel = "N", description = "This many consecutive numbers from each ACCOUNT.")
        long count = 1;

        @Option(names = "--file", paramLabel = "F", description = "CSV with the column account, in place of ACCOUNT.")
        @Nullable
        Path file;

        /// The whole file is read first, so that a malformed one changes nothing.
        List<String> firsts(BankNames names) throws IOException {
            if (written.isEmpty() == (file == null)) throw new CommandFailure("give either ACCOUNT or --file");
            if (file == null) return written.stream().map(names::account).toList();
            var listed = new ArrayList<String>();
            CsvInput.read(file, Columns.needing("account"), row -> listed.add(row.get("account", names::account)));
            if (listed.isEmpty()) throw new CommandFailure(file + " lists no accounts");
            return listed;
        }
    }

    @Command(name = "open", description = "Open accounts with nothing in them. A number is never used twice.")
    void open(@Mixin Sending sending, @Mixin Accounts accounts) throws IOException, InterruptedException {
        change(Kind.OPEN, sending, accounts);
    }

    @Command(name = "freeze", description = "Stop accounts from paying and from being paid.")
    void freeze(@Mixin Sending sending, @Mixin Accounts accounts) throws IOException, InterruptedException {
        change(Kind.FREEZE, sending, accounts);
    }

    @Command(name = "unfreeze", description = "Undo a freeze.")
    void unfreeze(@Mixin Sending sending, @Mixin Accounts accounts) throws IOException, InterruptedException {
        change(Kind.UNFREEZE, sending, accounts);
    }

    @Command(name = "close", description = "Close accounts whose balance is zero, for good.")
    void close(@Mixin Sending sending, @Mixin Accounts accounts) throws IOException, InterruptedException {
        change(Kind.CLOSE, sending, accounts);
    }

    private static void change(Kind kind, Sending sending, Accounts accounts) throws IOException, InterruptedException {
        if (accounts.count < 1) throw new CommandFailure("--count must be at least 1");
        boolean single = accounts.written.size() == 1 && accounts.count == 1;
        List<String> firsts = accounts.firsts(sending.names());
        for (String first : firsts) {
            if (accounts.count - 1 > AccountId.MAX_NUMBER - numberOf(first)) {
                throw new CommandFailure("account numbers end at " + AccountId.MAX_NUMBER);
            }
        }
        // Ids belong to banks, so each bank's first account has the command's.
        var leads = new LinkedHashMap<String, Request>();
        for (String first : firsts) {
            String bank = Spellings.bankOf(first);
            if (!leads.containsKey(bank))
                leads.put(
                        bank,
                        request(first, single ? sending.operation(kind) : sending.firstOperation(kind, bank, first)));
        }
        var banksBegun = new HashSet<String>();
        sending.sendMany(
                List.copyOf(leads.values()),
                firsts.stream()
                        .flatMap(first -> range(first, accounts.count))
                        .filter(account -> !banksBegun.add(Spellings.bankOf(account)))
                        .map(account -> {
                            Request lead = requireNonNull(leads.get(Spellings.bankOf(account)));
                            return account.equals(lead.subject())
                                    ? lead
                                    : request(account, sending.operation(kind, account));
                        }));
    }

    private static Request request(String account, ObjectNode operation) {
        return new Request(Spellings.bankOf(account), account, operation.put("account", account));
    }

    private static Stream<String> range(String first, long count) {
        long start = numberOf(first);
        return LongStream.range(start, start + count).mapToObj(number -> Spellings.bankOf(first) + "-" + number);
    }

    private static long numberOf(String account) {
        return AccountId.parse(account, _ -> 0).number();
    }
}
