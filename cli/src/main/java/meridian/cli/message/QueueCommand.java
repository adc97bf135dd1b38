package meridian.cli.message;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import meridian.cli.CommandFailure;
import meridian.cli.CommandGroup;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.csv.CsvOutput;
import meridian.cli.csv.Spellings;
import meridian.cli.message.MessageCommand.Side;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.sdk.Sent;
import meridian.gateway.sdk.WaitingPayments;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(name = "queue", description = "Queue payments that may wait, list them, and cancel or release them.")
public final class QueueCommand extends CommandGroup {
    @Command(name = "add", description = "Send a pacs.008 or 009, and wait only until each payment is queued or paid.")
    void add(
            @Mixin Side side,
            @Parameters(index = "1", paramLabel = "FILE", description = "The XML. Sending it again pays nothing twice.")
                    Path file)
            throws IOException, InterruptedException {
        byte[] xml = MessageCommand.read(file);
        Kind kind = Pacs008.readAndKeep(xml, null, Integer.MAX_VALUE).kind();
        if (kind != Kind.PAYMENT && kind != Kind.BANK_TRANSFER)
            throw new CommandFailure("only a pacs.008 or a pacs.009 can wait, so nothing was sent");
        Sent sent = MessageCommand.print(side.call(messages -> messages.queue().add(xml, side.timeout())));
        MessageCommand.requireDone(new Sent(
                sent.statuses().stream().filter(each -> !each.isQueued()).toList(), ""));
    }

    @Command(name = "list", description = "List the payments that wait, and what each waits for.")
    void list(
            @Mixin Side side,
            @Option(names = "--to", paramLabel = "BANK", description = "Only those to this bank.") @Nullable String to)
            throws IOException, InterruptedException {
        WaitingPayments.Listed last = side.call(messages -> {
            WaitingPayments.Listed page = messages.queue().list(to, null);
            var table = new CsvOutput(
                    Terminal.out(),
                    "id",
                    "type",
                    "to",
                    "account",
                    "amount",
                    "reason",
                    "due",
                    "deadline",
                    "message_id",
                    "end_to_end_id");
            for (; ; page = messages.queue().list(to, page.next())) {
                page.payments().forEach(each -> print(table, each));
                if (page.next() == null) return page;
            }
        });
        if (last.isHeld()) Terminal.note("A restart ceremony holds the queue until 'queue release'");
        if (!last.isWhole()) Terminal.note("The gateway has just started, and may not have all payments yet");
    }

    private static void print(CsvOutput table, WaitingPayments.Waiting each) {
        table.row(
                each.id(),
                each.type(),
                each.to(),
                each.account(),
                each.amount(),
                each.reason(),
                each.due(),
                each.deadline(),
                each.messageId(),
                each.endToEndId());
    }

    @Command(
            name = "cancel",
            description =
                    "Make sure that these ids never pay. It fails if any has. Send a payment again before you refund it,"
                            + " since a copy with another id may pay.")
    void cancel(
            @Mixin Side side,
            @Parameters(index = "1..*", arity = "1..*", paramLabel = "ID", description = "As 'queue list' shows it.")
                    List<String> given)
            throws IOException, InterruptedException {
        List<UUID> ids = given.stream().map(Spellings::id).toList();
        int paid = side.call(messages -> {
            var table = new CsvOutput(Terminal.out(), "id", "status");
            int late = 0;
            for (UUID id : ids) {
                boolean isUnpaid = messages.queue().cancel(id);
                table.row(id, isUnpaid ? "cancelled" : "applied");
                if (!isUnpaid) late++;
            }
            return late;
        });
        if (paid > 0) throw new CommandFailure(paid + " had been paid already; a camt.056 asks for a payment back");
    }

    @Command(
            name = "release",
            description = "After a restart ceremony, let the queue go on. First cancel what you have heard end unpaid.")
    void release(@Mixin Side side) throws IOException, InterruptedException {
        Terminal.note(side.call(messages -> {
            messages.queue().release();
            return "The queue of " + side.bank + " goes on";
        }));
    }
}
